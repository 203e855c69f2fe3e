package stage

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"
	"time"
)

// companies returns a function that starts one host of so many. Only the first
// is ever called, so only it needs its name's address.
func companies(t *testing.T, count int) (join func(host int, password string) *Barrier) {
	listen := func() net.Listener {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { listener.Close() })
		return listener
	}
	first, names := listen(), []string{"127.0.0.1"}
	for i := 1; i < count; i++ {
		names = append(names, fmt.Sprint("host-", i))
	}
	return func(host int, password string) *Barrier {
		hosts := Hosts{Names: names, Self: host, Port: first.Addr().(*net.TCPAddr).Port}
		if host == 0 {
			return newBarrier(hosts, first, password)
		}
		return newBarrier(hosts, listen(), password)
	}
}

func TestHostsWaitForTheLastAndAgreeOnWhenItCame(t *testing.T) {
	const count = 200
	join, times := companies(t, count), make([]time.Time, count)
	var hosts sync.WaitGroup
	meet := func(host int) {
		company := join(host, "secret")
		hosts.Go(func() {
			var err error
			if times[host], err = company.Meet(t.Context(), "ready"); err != nil {
				t.Error(err)
			}
			if _, err = company.Meet(t.Context(), "done"); err != nil {
				t.Error(err)
			}
			if host == 0 { // with the others' answers on their way
				company.leave()
			}
		})
	}
	for host := range count - 1 {
		meet(count - 2 - host)
	}
	time.Sleep(100 * time.Millisecond)
	late := time.Now()
	meet(count - 1)
	hosts.Wait()
	for host, at := range times {
		if !at.Equal(times[0]) || at.Before(late) {
			t.Fatalf("host %d was told %v and host 0 %v; the last came at %v", host, at, times[0], late)
		}
	}
}

func TestAMeetingThatCannotBeHeldSaysWhy(t *testing.T) {
	join := companies(t, 3)
	first, second, third := join(0, "secret"), join(1, "secret"), join(2, "secret")
	fails := func(ctx context.Context, company *Barrier, name, want string) {
		t.Helper()
		if _, err := company.Meet(ctx, name); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, without %q", err, want)
		}
	}
	fails(t.Context(), join(1, "another secret"), "ready", "is in another run")

	impatient, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	fails(impatient, first, "ready", "host-1 host-2]")

	third.leave()
	var hosts sync.WaitGroup
	hosts.Go(func() { fails(t.Context(), first, "ready", "[host-2] left the run early") })
	fails(t.Context(), second, "ready", "[host-2] left the run early")
	hosts.Wait()
}

func TestAHostFollowsTheFirstHostsClockAsItsOwnDrifts(t *testing.T) {
	join := companies(t, 2)
	join(0, "secret")
	second := join(1, "secret")
	wrongBy := -time.Hour
	second.offset.now = func() time.Time { return time.Now().Add(wrongBy) }
	ctx, stop := context.WithCancel(t.Context())
	if err := second.KeepTime(ctx); err != nil {
		t.Fatal(err)
	}
	stop()
	for range 2 {
		if missed := (second.Offset() + wrongBy).Abs(); missed > second.offset.doubt+time.Millisecond || second.offset.doubt > time.Second {
			t.Fatalf("a clock that is out by %v was corrected by %v, give or take %v", wrongBy, second.Offset(), second.offset.doubt)
		}
		wrongBy += 3 * time.Hour
		if err := second.offset.measure(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
}
