package shim

import (
	"context"
	"errors"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestAnErrandHasTheTimeThatItsCommandLeft(t *testing.T) {
	const grace, stopAfter = 10 * time.Second, time.Hour
	for name, c := range map[string]struct {
		request Request
		problem string
		want    time.Duration
		fails   string
	}{
		"a hook":          {Request{IsWork: true}, "", stopAfter + grace, "undone"},
		"a scheduled job": {Request{IsWork: true, Timeout: time.Minute}, "", time.Minute, "undone"},
		"a failed job":    {Request{IsWork: true}, "exit status 1", leastFinish, "exit status 1"},
		"a service":       {Request{}, "", grace, ""},
	} {
		synctest.Test(t, func(t *testing.T) {
			c.request.Grace = grace
			ended, stops := &tree{Request: c.request, began: time.Now(), outcome: Outcome{Problem: c.problem}}, make(chan os.Signal, 1)
			defer time.AfterFunc(stopAfter, func() { stops <- syscall.SIGTERM }).Stop()
			ended.stop()
			ended.finishErrand(func(ctx context.Context) error {
				<-ctx.Done()
				return errors.New("undone")
			}, stops)
			if took := time.Since(ended.began); took != c.want || ended.outcome.Problem != c.fails {
				t.Errorf("%s ended after %v with %q", name, took, ended.outcome.Problem)
			}
		})
	}
}
