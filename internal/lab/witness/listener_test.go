package witness

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lodestar/internal/lab/record"
	"lodestar/internal/platform/wait"
)

func TestTheRecordOpensWithWhatRunsAtTimeZero(t *testing.T) {
	var log record.Log
	var now atomic.Int64
	run := rand.Text()
	l, err := Listen(run, "mars", 7, &log, func() time.Duration { return time.Duration(now.Load()) })
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	await := func(done func() bool) {
		if err := wait.Until(t.Context(), done); err != nil {
			t.Fatal(err)
		}
	}
	start := func(intact bool) (end func(why string)) {
		conn, err := net.Dial("unix", socketName(run, "mars", "7"))
		if err != nil {
			t.Fatal(err)
		}
		before := len(log.Events())
		said, _ := json.Marshal(greeting{App: "web", Generation: 1})
		fmt.Fprintf(conn, "%s\n%v\n", said, intact)
		await(func() bool { return len(log.Events()) > before })
		return func(why string) {
			fmt.Fprint(conn, why)
			conn.Close()
			await(func() bool { return len(l.PIDs()) == 0 })
		}
	}

	now.Store(int64(-time.Hour))
	start(true)("its port was taken")
	start(false)("")
	end := start(true)
	now.Store(int64(5 * time.Second))
	end("")

	var got []string
	for _, event := range log.Events() {
		got = append(got, fmt.Sprint(event.Kind, " ", event.ID, " ", event.T))
	}
	// The first never ran during the scenario. The second stays, since it saw damaged files.
	if want := []string{"start mars/7/2 0", "stop mars/7/2 0", "start mars/7/3 0", "stop mars/7/3 5"}; !slices.Equal(got, want) {
		t.Errorf("the record has %q, not %q", got, want)
	}
	early := fmt.Sprint(l.EndedEarly())
	if !strings.Contains(early, "mars/7/1 of web ended during set-up: its port was taken") || !strings.Contains(early, "mars/7/2") || strings.Contains(early, "mars/7/3") {
		t.Errorf("the l reports: %s", early)
	}
}
