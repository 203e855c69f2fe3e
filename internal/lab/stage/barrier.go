package stage

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"lodestar/internal/platform/wait"
	"lodestar/internal/protocol/spec"
)

// The hosts of a shared run keep in step by meeting on the first host's claimed
// port. A host says only that it has arrived, or has left for good, and learns
// only when the last one did. Each meeting costs each host one request.

const (
	// farewell bounds what a host that is ending spends on the others.
	farewell = 5 * time.Second
	// retryMeeting spaces the calls to a first host that is not there yet.
	retryMeeting = 250 * time.Millisecond
)

// outcome is how a meeting ended.
type outcome struct {
	At time.Time
	// Absent are the hosts that left without coming.
	Absent []int
}

type meeting struct {
	arrived map[int]bool
	// over is closed once outcome is set.
	over    chan struct{}
	outcome outcome
}

// coordinator holds the meetings, on the first host.
type coordinator struct {
	hosts int
	mu    struct {
		sync.Mutex
		meetings map[string]*meeting
		left     map[int]bool
	}
}

// attend notes an arrival at a meeting, or with no name a departure.
func (c *coordinator) attend(host int, name string) *meeting {
	c.mu.Lock()
	defer c.mu.Unlock()
	if name == "" {
		c.mu.left[host] = true
	} else {
		if c.mu.meetings[name] == nil {
			c.mu.meetings[name] = &meeting{arrived: map[int]bool{}, over: make(chan struct{})}
		}
		c.mu.meetings[name].arrived[host] = true
	}
	for _, m := range c.mu.meetings {
		if !m.outcome.At.IsZero() || len(m.arrived)+len(c.mu.left) < c.hosts {
			continue
		}
		if absent := c.absentLocked(m); !slices.ContainsFunc(absent, func(host int) bool { return !c.mu.left[host] }) {
			m.outcome = outcome{At: time.Now(), Absent: absent}
			close(m.over)
		}
	}
	return c.mu.meetings[name]
}

func (c *coordinator) absentLocked(m *meeting) (absent []int) {
	for host := range c.hosts {
		if !m.arrived[host] {
			absent = append(absent, host)
		}
	}
	return absent
}

func (c *coordinator) absent(name string) []int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.absentLocked(cmp.Or(c.mu.meetings[name], &meeting{}))
}

func (c *coordinator) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	host, err := strconv.Atoi(r.PathValue("host"))
	if err != nil || host < 0 || host >= c.hosts {
		http.NotFound(w, r)
		return
	}
	if m := c.attend(host, r.PathValue("name")); m != nil {
		select {
		case <-m.over:
			_ = json.NewEncoder(w).Encode(m.outcome) // a host that misses it asks again
		case <-r.Context().Done():
		}
	}
}

// Barrier is this host's part in the meetings.
type Barrier struct {
	hosts Hosts
	url   string
	// coordinator and server are the first host's.
	coordinator *coordinator
	server      *http.Server
	// met is whether the first host has ever answered.
	met    bool
	offset offset
}

var meetingClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

// newBarrier takes over claim. The password is the same for all hosts of one run.
func newBarrier(hosts Hosts, claim net.Listener, password string) *Barrier {
	first := spec.Address{Host: hosts.Names[0], Port: hosts.Port}
	b := &Barrier{hosts: hosts, url: fmt.Sprintf("http://%s/%s/%d/", first, password, hosts.Self)}
	b.offset.url, b.offset.now = fmt.Sprintf("http://%s/%s/time", first, password), time.Now
	routes := http.NewServeMux()
	if hosts.Self == 0 {
		b.coordinator = &coordinator{hosts: len(hosts.Names)}
		b.coordinator.mu.meetings, b.coordinator.mu.left = map[string]*meeting{}, map[int]bool{}
		routes.Handle("POST /"+password+"/{host}/{name...}", b.coordinator)
		routes.HandleFunc("GET /"+password+"/time", serveTime)
	}
	b.server = &http.Server{Handler: routes, ReadHeaderTimeout: time.Minute}
	go b.server.Serve(claim) //nolint:errcheck // It ends at leave.
	return b
}

// Meet waits until every host has called it with this name, however late, and
// returns the same time to all: when the last one did. It fails if one has left.
func (b *Barrier) Meet(ctx context.Context, name string) (time.Time, error) {
	for {
		var ended outcome
		status, err := b.call(ctx, name, &ended)
		switch {
		case err == nil && len(ended.Absent) > 0:
			return ended.At, fmt.Errorf("%s left the run early", b.names(ended.Absent))
		case err == nil:
			b.met = true
			return ended.At, nil
		case status == http.StatusNotFound:
			return time.Time{}, fmt.Errorf("%s is in another run; give every host the same secret and options", b.hosts.Names[0])
		case b.met && errors.Is(err, syscall.ECONNREFUSED):
			return time.Time{}, fmt.Errorf("%s left the run early", b.hosts.Names[0])
		case !wait.For(ctx, retryMeeting):
			return time.Time{}, fmt.Errorf("waiting for %s: %w", b.awaited(name), context.Cause(ctx))
		}
	}
}

func (b *Barrier) call(ctx context.Context, name string, ended *outcome) (status int, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, b.url+name, nil)
	if err != nil {
		return 0, err
	}
	response, err := meetingClient.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	return response.StatusCode, json.NewDecoder(response.Body).Decode(ended)
}

// awaited says who has yet to come to a meeting. Only the first host knows.
func (b *Barrier) awaited(name string) string {
	if b.coordinator == nil {
		return "the other hosts, which " + b.hosts.Names[0] + " lists"
	}
	return b.names(b.coordinator.absent(name))
}

func (b *Barrier) names(hosts []int) string {
	const most = 10
	var names []string
	for _, host := range hosts[:min(most, len(hosts))] {
		names = append(names, b.hosts.Names[host])
	}
	return fmt.Sprintf("%d of %d hosts %v", len(hosts), len(b.hosts.Names), names)
}

// leave lets nobody wait for this host any longer, and frees its claim.
func (b *Barrier) leave() {
	ctx, cancel := context.WithTimeout(context.Background(), farewell)
	defer cancel()
	_, _ = b.call(ctx, "", new(outcome)) // the first host may have gone already
	// Answers that are on their way are finished first.
	if b.server.Shutdown(ctx) != nil {
		b.server.Close()
	}
}
