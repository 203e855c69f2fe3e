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

// unlessOutage makes a lack of an answer the release's fault, if the inventory can be read.
func (in *instance) unlessOutage(ctx context.Context, err error) error {
	if !isUnanswered(err) {
		return err
	}
	limited, cancel := context.WithTimeout(ctx, readWait)
	defer cancel()
	if _, probe := loadInventory(limited, in.client, in.App); probe != nil {
		return err
	}
	return kube.NotYet(fmt.Errorf("%s, though it answers for other objects", err.Error()))
}
