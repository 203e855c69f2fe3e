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

	"lodestar/internal/spec"
	"lodestar/internal/wait"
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

// hall holds the meetings, on the first host.
type hall struct {
	hosts int
	mu    struct {
		sync.Mutex
		meetings map[string]*meeting
		left     map[int]bool
	}
}

// attend notes an arrival at a meeting, or with no name a departure.
func (h *hall) attend(host int, name string) *meeting {
	h.mu.Lock()
	defer h.mu.Unlock()
	if name == "" {
		h.mu.left[host] = true
	} else {
		if h.mu.meetings[name] == nil {
			h.mu.meetings[name] = &meeting{arrived: map[int]bool{}, over: make(chan struct{})}
		}
		h.mu.meetings[name].arrived[host] = true
	}
	for _, m := range h.mu.meetings {
		if !m.outcome.At.IsZero() || len(m.arrived)+len(h.mu.left) < h.hosts {
			continue
		}
		if absent := h.absentLocked(m); !slices.ContainsFunc(absent, func(host int) bool { return !h.mu.left[host] }) {
			m.outcome = outcome{At: time.Now(), Absent: absent}
			close(m.over)
		}
	}
	return h.mu.meetings[name]
}

func (h *hall) absentLocked(m *meeting) (absent []int) {
	for host := range h.hosts {
		if !m.arrived[host] {
			absent = append(absent, host)
		}
	}
	return absent
}

func (h *hall) absent(name string) []int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.absentLocked(cmp.Or(h.mu.meetings[name], &meeting{}))
}

func (h *hall) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	host, err := strconv.Atoi(r.PathValue("host"))
	if err != nil || host < 0 || host >= h.hosts {
		http.NotFound(w, r)
		return
	}
	if m := h.attend(host, r.PathValue("name")); m != nil {
		select {
		case <-m.over:
			_ = json.NewEncoder(w).Encode(m.outcome) // a host that misses it asks again
		case <-r.Context().Done():
		}
	}
}

// Company is this host's part in the meetings.
type Company struct {
	hosts Hosts
	url   string
	// hall and server are the first host's.
	hall   *hall
	server *http.Server
	// met is whether the first host has ever answered.
	met bool
}

var meetingClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

// newCompany takes over claim. The password is the same for all hosts of one run.
func newCompany(hosts Hosts, claim net.Listener, password string) *Company {
	first := spec.Address{Host: hosts.Names[0], Port: hosts.Port}
	c := &Company{hosts: hosts, url: fmt.Sprintf("http://%s/%s/%d/", first, password, hosts.Self)}
	routes := http.NewServeMux()
	if hosts.Self == 0 {
		c.hall = &hall{hosts: len(hosts.Names)}
		c.hall.mu.meetings, c.hall.mu.left = map[string]*meeting{}, map[int]bool{}
		routes.Handle("POST /"+password+"/{host}/{name...}", c.hall)
	}
	c.server = &http.Server{Handler: routes, ReadHeaderTimeout: time.Minute}
	go c.server.Serve(claim) //nolint:errcheck // It ends at leave.
	return c
}

// Meet waits until every host has called it with this name, however late, and
// returns the same time to all: when the last one did. It fails if one has left.
func (c *Company) Meet(ctx context.Context, name string) (time.Time, error) {
	for {
		var ended outcome
		status, err := c.call(ctx, name, &ended)
		switch {
		case err == nil && len(ended.Absent) > 0:
			return ended.At, fmt.Errorf("%s left the run early", c.names(ended.Absent))
		case err == nil:
			c.met = true
			return ended.At, nil
		case status == http.StatusNotFound:
			return time.Time{}, fmt.Errorf("%s is in another run; give every host the same secret and options", c.hosts.Names[0])
		case c.met && errors.Is(err, syscall.ECONNREFUSED):
			return time.Time{}, fmt.Errorf("%s left the run early", c.hosts.Names[0])
		case !wait.For(ctx, retryMeeting):
			return time.Time{}, fmt.Errorf("waiting for %s: %w", c.awaited(name), context.Cause(ctx))
		}
	}
}

func (c *Company) call(ctx context.Context, name string, ended *outcome) (status int, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.url+name, nil)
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
func (c *Company) awaited(name string) string {
	if c.hall == nil {
		return "the other hosts, which " + c.hosts.Names[0] + " lists"
	}
	return c.names(c.hall.absent(name))
}

func (c *Company) names(hosts []int) string {
	const most = 10
	var names []string
	for _, host := range hosts[:min(most, len(hosts))] {
		names = append(names, c.hosts.Names[host])
	}
	return fmt.Sprintf("%d of %d hosts %v", len(hosts), len(c.hosts.Names), names)
}

// leave lets nobody wait for this host any longer, and frees its claim.
func (c *Company) leave() {
	ctx, cancel := context.WithTimeout(context.Background(), farewell)
	defer cancel()
	_, _ = c.call(ctx, "", new(outcome)) // the first host may have gone already
	// Answers that are on their way are finished first.
	if c.server.Shutdown(ctx) != nil {
		c.server.Close()
	}
}
