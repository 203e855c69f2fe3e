package process

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"lodestar/internal/agent"
)

// The pace of health checks, in wall time.
const (
	quickestCheck = 5 * time.Millisecond
	retryCheck    = time.Second
	steadyCheck   = 10 * time.Second
	checkTimeout  = 5 * time.Second
	// mostMisses is how many checks in a row a proven instance may fail.
	mostMisses = 3
)

// watchHealth reports changes of health until ctx ends. Checks start quick and
// slow down with age, so a start is noticed within an eighth of the time that it took.
func (in *instance) watchHealth(ctx context.Context) {
	last, health := agent.Event{}, in.Instance.Spec.Health
	report := func(err error) {
		event := agent.Event{ID: in.Instance.ID, Healthy: err == nil, Port: in.Port}
		if err != nil {
			event.Problem = strings.ToValidUTF8(err.Error(), "?")
		}
		if event != last && ctx.Err() == nil {
			last = event
			in.runtime.emit(event)
		}
	}
	if health.HTTP == "" && len(health.Exec) == 0 {
		report(nil)
		return
	}
	trial := time.Duration(float64(in.Instance.Spec.Rollout.MinHealthy) / in.runtime.config.Loop.Speed())
	changed, misses := time.Now(), 0
	for wait := quickestCheck; sleep(ctx, wait); {
		err := in.check(ctx)
		proven := last.Healthy && time.Since(changed) > trial
		if misses++; err == nil {
			misses = 0
		}
		if err == nil || !proven || misses >= mostMisses {
			if last.Healthy != (err == nil) {
				changed = time.Now()
			}
			report(err)
		}
		switch {
		case proven && err == nil:
			wait = steadyCheck
		case proven:
			wait = retryCheck
		case last.Healthy:
			wait = min(max(trial/4, quickestCheck), retryCheck)
		default:
			wait = min(max(time.Since(changed)/8, quickestCheck), retryCheck)
		}
	}
}

var prober = &http.Client{
	Transport:     &http.Transport{DisableKeepAlives: true},
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

func (in *instance) check(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	health := in.Instance.Spec.Health
	if health.HTTP == "" {
		return in.checkCommand(ctx, health.Exec)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+loopback(in.Port)+health.HTTP, nil)
	if err != nil {
		return err
	}
	response, err := prober.Do(request)
	if errors.Is(err, unix.ECONNREFUSED) {
		return errors.New("nothing listens on its PORT")
	} else if failure, ok := errors.AsType[*url.Error](err); ok {
		return fmt.Errorf("GET %s: %w", health.HTTP, failure.Err)
	} else if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusBadRequest {
		return fmt.Errorf("GET %s answered %d", health.HTTP, response.StatusCode)
	}
	return nil
}

func (in *instance) checkCommand(ctx context.Context, argv []string) error {
	cmd, err := in.spawn(argv, nil)
	if err == nil {
		defer context.AfterFunc(ctx, func() { _ = unix.Kill(-cmd.Process.Pid, unix.SIGKILL) })()
		err = cmd.Wait()
	}
	if err != nil {
		return fmt.Errorf("the health command: %w", err)
	}
	return nil
}
