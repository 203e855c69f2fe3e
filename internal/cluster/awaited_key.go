package cluster

import (
	"errors"
	"time"

	"lodestar/internal/protocol/spec"
)

// A controller that has joined since a secret was sealed is handed that key by the others, who may be down.
// The generation is not to blame, so it neither fails nor displaces anything until then.

const awaitedKeyNote = "its secrets are sealed to a key that this controller has not been handed; start a controller that was there before, or deploy it again with its secrets"

// awaitedKeyGap is the time between two tries of such a secret.
const awaitedKeyGap = 30 * time.Second

func awaitsKey(c *Controller, a *tracked) bool {
	if !a.Record.Phase.Undecided() || a.Record.Version == nil {
		return false
	}
	_, err := a.Record.Version.Spec.Unseal(a.Name, c.config.Unseal)
	return errors.Is(err, spec.ErrKeyAwaited)
}

func (s *stepping) awaitKey() (stop bool) {
	c, a := s.c, s.a
	if !awaitsKey(c, a) {
		return false
	}
	c.permitRestarts(a, s.slots)
	c.wakeAt(c.loop.Elapsed() + awaitedKeyGap)
	return true
}
