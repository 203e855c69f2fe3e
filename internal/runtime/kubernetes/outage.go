package kubernetes

import (
	"context"
	"errors"
	"fmt"
	"time"

	"lodestar/internal/runtime/kube"
)

// An outage of the API server is not held against a release. But a release can also keep
// its own objects from being read, as with a conversion webhook that never answers.

// readWait is the time for one read that nothing should hold up.
const readWait = 5 * time.Second

func isUnanswered(err error) bool {
	return errors.Is(err, kube.ErrUnavailable) || errors.Is(err, context.DeadlineExceeded)
}

// probe fails if the server does not answer for the inventory.
func (in *instance) probe(ctx context.Context) error {
	limited, cancel := context.WithTimeout(ctx, readWait)
	defer cancel()
	_, err := loadInventory(limited, in.client, in.App)
	return err
}

// unlessOutage makes a request that ran out of time the release's fault, if the inventory can be read.
// A prompt refusal is the server's own, even if it answers some other requests.
func (in *instance) unlessOutage(ctx context.Context, err error) error {
	if !errors.Is(err, context.DeadlineExceeded) || in.probe(ctx) != nil {
		return err
	}
	return kube.NotYet(fmt.Errorf("%s, though it answers for other objects", err.Error()))
}

// look is examine, with the fence. The deadline runs until it returns, so a server that hangs is probed meanwhile.
func (in *instance) look(ctx, limited context.Context) (troubles []string, err error) {
	probed := make(chan error, 1)
	slow := time.AfterFunc(time.Second, func() { probed <- in.probe(ctx) })
	if troubles, err = in.examine(limited); !slow.Stop() && isUnanswered(err) && <-probed != nil {
		return troubles, err
	}
	err = in.unlessOutage(ctx, err)
	// What was read may be another version's.
	if fenced := in.mayFollow(ctx); fenced != nil && (err == nil || errors.Is(fenced, errOvertaken)) {
		return nil, fenced
	}
	return troubles, err
}
