package place

import (
	"cmp"
	"slices"
	"time"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/known"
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
	// Permitted and HookPermitted are the last asks that were answered.
	Permitted, HookPermitted uint64
	Unbegun                  Unbegun
	// Refused is set if one was refused for the state of the machine, which may pass.
	Refused bool
	// Purged is the last purge that was ordered.
	Purged uint64
	// Withdrawn is the last generation for which it was told to clear Kubernetes.
	Withdrawn uint64
	// Ordered is when the slot was last given a release to get.
	Ordered      time.Duration
	ShunnedUntil time.Duration
	// Newcomer is set from when this leader gives it a version, not merely as a restart, until that has started.
	Newcomer bool
	// Rebinding is set from when this leader gives it other Files, until an instance is healthy.
	Rebinding bool
	// HealthySince is when this leader last saw its instance become healthy.
	HealthySince time.Duration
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
	// EndedHook is one more than the ID of the hook that was told to stop, at EndedHookAt.
	EndedHook   uint64
	EndedHookAt time.Duration
	// Warned is set once it has been told that its turn to run what it has fetched comes next.
	Warned bool
	// Judged is the last order.Order.Judge that was sent.
	Judged uint64
	// Abandoned and CallOff are the last order.Order.Abandon and CallOff that were sent.
	Abandoned, CallOff uint64
}

// Amend makes the slot show what an order will bring about.
func (s *Slot) Amend(o order.Order, now time.Duration) {
	s.Sent = o.Seq
	if o.Run != nil || o.Stop {
		s.Generation, s.OrderedBy = o.Generation, o.Generation
	}
	if s.ChangedBy(o) {
		s.Outgoing = s.outgoingAfter(o.Run)
		s.Rebinding = !order.SameFiles(s.Detail, o.Run)
		s.Newcomer = o.Run != nil && (s.Detail == nil || known.Lineage(s.Detail) != known.Lineage(o.Run))
		s.Version, s.Detail, s.Phase, s.Ask, s.Failure, s.Stuck, s.Ran = 0, nil, order.Idle, 0, nil, "", false
	}
	if o.Stop {
		s.Stopped = now
	}
	if o.Run != nil || o.Fetch != nil {
		s.Ordered = now
	}
	if o.Run != nil {
		s.Version, s.Detail = o.Run.ID, o.Run
	}
	if o.Settled != nil {
		s.Settled = *o.Settled
	}
	if o.Stop || o.Settled != nil || o.Fetch != nil {
		s.Fetch, s.Fetched, s.FetchStuck, s.Warned = 0, false, "", false
	}
	if o.Fetch != nil {
		s.Fetch = o.Fetch.Key()
	}
	if o.Hook != nil {
		s.Hook = order.HookStatus{ID: o.Hook.ID, State: order.HookPending}
	}
	if o.Purge {
		s.DataSince, s.Busy = 0, true
	}
	s.Busy = s.Busy || o.SetAside
}

// outgoingAfter is what will go on serving once the slot has another version, or none.
func (s *Slot) outgoingAfter(next *order.Version) order.Outgoing {
	switch overlaps := order.Overlaps(s.Detail, next); {
	case s.HasStandIn() && (overlaps || s.Outgoing.Version == app.IDOf(next)):
		return s.Outgoing
	case overlaps && s.Up():
		return order.Outgoing{Version: s.Version, Port: s.Port}
	}
	return order.Outgoing{}
}

// serving reports whether the slot has any healthy instance.
func (s *Slot) serving() bool { return s.healthy() || s.HasStandIn() }

// ChangedBy reports whether an order stops the slot, or gives it another version.
func (s *Slot) ChangedBy(o order.Order) bool { return o.Stop || o.Run != nil && o.Run.ID != s.Version }

// Acknowledged reports whether the agent has seen every order for the slot.
func (s *Slot) Acknowledged() bool { return s.Ack >= s.Sent }

// Up reports whether the instance is healthy, or may only look unhealthy because its
// agent has just restarted and has yet to check it.
func (s *Slot) Up() bool {
	unchecked := s.Phase == order.Unhealthy && s.Unchecked && s.Failure == nil
	return s.Phase >= order.Healthy || unchecked
}

// PortAfter is the instance's port, given news of the slot. An agent that has restarted names none until its first check.
func (s *Slot) PortAfter(news order.Slot) int {
	if news.Unchecked && news.Version == s.Version && s.Up() {
		return cmp.Or(news.Port, s.Port)
	}
	return news.Port
}

func (s *Slot) healthy() bool { return s.Phase >= order.Healthy }

func (s *Slot) proven() bool { return s.Phase == order.Proven }

func (s *Slot) occupied() bool { return s.Version != 0 }

// inUse counts an instance that is still being stopped.
func (s *Slot) inUse() bool { return s.Version != 0 || s.Busy }

// version is the one that the slot has. Only its ID is known if another controller gave it.
func (s *Slot) version() *order.Version {
	if s.Detail == nil {
		return &order.Version{ID: s.Version}
	}
	return s.Detail
}

// has reports whether a version's release was fetched ahead, and is ready.
func (s *Slot) has(version *order.Version) bool {
	return s.Fetched && s.Fetch == version.Fetch().Key()
}

func (s *Slot) proves(version *order.Version) bool {
	return s.Version == version.ID && s.Phase == order.Proven
}

func (s *Slot) fails(version *order.Version) bool {
	return s.Version == version.ID && s.Failure != nil
}

// problem says why the machine cannot get a release, or finish a removal.
func (s *Slot) problem() string { return cmp.Or(s.Stuck, s.FetchStuck) }

// Failing is the first slot in which a version has failed, or nil.
func Failing(slots []*Slot, version *order.Version) *Slot {
	if at := slices.IndexFunc(slots, func(s *Slot) bool { return s.fails(version) }); at >= 0 {
		return slots[at]
	}
	return nil
}
