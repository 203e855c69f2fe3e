// Package place decides what runs on which machine. Nothing here does anything but compute.
package place

import (
	"time"

	"lodestar/internal/cluster/order"
	"lodestar/internal/content/digest"
)

// Slot is one app on one machine.
type Slot struct {
	order.Slot
	Machine int
	// Sent is the Seq of the last order. Until that is acknowledged, the slot
	// shows what the order will bring about, and the agent's news is stale.
	Sent uint64
	// Permitted and hookPermitted are the last asks that were answered.
	Permitted, HookPermitted uint64
	// Refused is set if one was refused for the state of the machine, which may pass.
	Refused bool
	// Purged is the last purge that was ordered.
	Purged uint64
	// Withdrawn is the last generation for which it was told to clear Kubernetes.
	Withdrawn uint64
	// Ordered is when the slot was last given a release to get.
	Ordered      time.Duration
	ShunnedUntil time.Duration
	// Asked is when it was last seen to wait for a permit.
	Asked time.Duration
	// Unfit is a good version that failed here while a revert needed it.
	Unfit digest.Short
	// Watched is set if the last version that it had only watches over objects in Kubernetes.
	Watched bool
	// Stopped is when its version was last taken away.
	Stopped time.Duration
	// Clearing is set while the keepers are asked whether its data may be set aside.
	Clearing bool
	// EndedHook is one more than the ID of the hook that was told to stop, at endedHookAt.
	EndedHook   uint64
	EndedHookAt time.Duration
	// Judged is the last order.Order.Judge that was sent.
	Judged uint64
}

// Acknowledged reports whether the agent has seen every order for the slot.
func (s *Slot) Acknowledged() bool { return s.Ack >= s.Sent }

// Serves reports whether an instance counts as available while the app moves to a version.
func (s *Slot) Serves(target *order.Version) bool {
	return s.Phase == order.Proven || s.Phase == order.Healthy && s.Version != target.ID
}
