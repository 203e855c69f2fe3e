package upgrade

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"lodestar/internal/lan"
	"lodestar/internal/wait"
)

// StatusPath is where a controller serves its Status to its site.
const StatusPath = "/program"

const pollGap = time.Second

// ServeHTTP answers with the node's Status.
func (k *Keeper) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	status := k.running()
	status.Ready = k.Ready()
	_ = json.NewEncoder(w).Encode(status) // the asker has gone
}

// Controllers reaches a cluster's three.
type Controllers struct {
	Client *http.Client
	URL    func(lan.Peer) string
}

func (c Controllers) ask(ctx context.Context, index int) (status Status, err error) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.URL(lan.Replica(index))+StatusPath, nil)
	if err != nil {
		return status, err
	}
	response, err := c.Client.Do(request)
	if err != nil {
		return status, fmt.Errorf("controller %d is out of reach", index)
	}
	defer response.Body.Close()
	err = json.NewDecoder(response.Body).Decode(&status)
	return status, err
}

// Follow keeps a controller on the program that its cluster's log names, until
// ctx ends. wanted is false while the log says nothing.
func (k *Keeper) Follow(ctx context.Context, index int, others Controllers, wanted func() (Want, bool)) {
	k.sweep()
	for wait.For(ctx, pollGap) {
		want, ok := wanted()
		status := k.running()
		if !ok || want.Release == status.Release || status.Failure.bars(want.Release, want.Generation) {
			continue
		}
		if k.guard != nil || others.allow(ctx, index, want) {
			if err := k.begin(want); err != nil {
				k.log.Warn("cannot begin an upgrade yet", "error", err)
			}
		}
	}
}

// allow reports whether it is one controller's turn. They go in order, and each
// only while the others are well, since it cannot start again without them.
func (c Controllers) allow(ctx context.Context, index int, want Want) bool {
	for other := range lan.Replicas {
		status, err := c.ask(ctx, other)
		if err != nil || !status.Ready || !status.Settled || (other < index && status.Release != want.Release) {
			return false
		}
	}
	return true
}

// progress says what the controllers have yet to do before they all run a
// program, or why they never will. One that is out of reach may be excused.
func (c Controllers) progress(ctx context.Context, want Want, excused int) (failure *Failure, waiting error) {
	for index := range lan.Replicas {
		status, err := c.ask(ctx, index)
		switch {
		case err != nil && excused > 0:
			excused--
		case err != nil:
			waiting = err
		case status.Settled && status.Release == want.Release:
		case status.Failure.bars(want.Release, want.Generation):
			status.Failure.Problem = fmt.Sprintf("controller %d went back: %s", index, status.Failure.Problem)
			return status.Failure, nil
		case waiting == nil:
			waiting = fmt.Errorf("controller %d has not yet proved the new program", index)
		}
	}
	return nil, waiting
}
