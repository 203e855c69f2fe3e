package planner

import (
	"encoding/hex"
	"slices"
	"time"

	"lodestar/internal/depot"
	"lodestar/internal/digest"
	"lodestar/internal/message"
	"lodestar/internal/wire"
)

const (
	// retryGap is the time between attempts at a build that failed.
	retryGap = time.Minute
	// After so many failures, the base is taken to be lost from the ground.
	failuresBeforeFallback = 3
)

// build is an order that the depot is working on, or that failed.
type build struct {
	order    depot.Order
	running  bool
	failures int
}

// keyOf names what an order asks for. Orders that differ only in how soon they
// are needed share a patch.
func keyOf(order depot.Order) string {
	sum := digest.Of(wire.Encode(&struct {
		_            struct{} `cbor:",toarray"`
		Target, Base []byte
		Others       []digest.Sum
		Repair       []uint32
		Plain        bool
	}{Target: order.Target[:], Base: order.Base[:], Others: order.Others, Repair: order.Repair, Plain: order.Plain}))
	return hex.EncodeToString(sum[:16])
}

// hopeless reports whether an order has failed too often to wait for.
func (p *Planner) hopeless(key string) bool {
	return p.builds[key] != nil && p.builds[key].failures >= failuresBeforeFallback
}

// start has the leader build a patch, unless it is at work on it already.
func (p *Planner) start(one *pair, order depot.Order, born time.Time, merged bool) {
	key := keyOf(order)
	b := p.builds[key]
	if !p.leading || b != nil && b.running {
		return
	}
	if b == nil {
		b = &build{}
		p.builds[key] = b
	}
	now := p.node.Now()
	if route := p.node.Route(one.Cluster, now); len(route) > 0 {
		order.Within = route[0].Leaves.Sub(now)
	}
	b.order, b.running = order, true
	finish := func(err error) {
		if err == nil {
			delete(p.builds, key)
			return
		}
		p.loop.Log().Warn("a patch could not be built", "app", one.App, "release", order.Target.Short(), "error", err)
		b.failures++
		p.loop.After(retryGap<<min(b.failures-1, 5)/16, func() {
			b.running = false
			p.replanFor(order.Target.Short())
		})
		p.loop.After(patchLife, func() {
			if p.builds[key] == b && !b.running {
				delete(p.builds, key)
			}
		})
	}
	p.depot.Build(order, func(patch message.Patch, err error) {
		if err != nil {
			finish(err)
			return
		}
		e := &edge{Key: key, Patch: patch, Born: born.UnixMilli(), Repair: len(order.Repair) > 0, Merged: merged, Plain: order.Plain}
		// A patch of a rewrite may have had no use for its base.
		if !order.Base.IsZero() && slices.Contains(patch.Bases, order.Base.Short()) {
			e.From = order.Base.Short()
		}
		p.node.Restore(patch.ID)
		p.propose(command{Add: e}, finish)
	})
}

// installing reports whether a first install of a release is being built. Most
// turn out to suit every cluster, so the others wait to see.
func (p *Planner) installing(target digest.Sum) bool {
	for _, b := range p.builds {
		if b.running && b.failures == 0 && b.order.Target == target && b.order.Base.IsZero() && len(b.order.Repair) == 0 {
			return true
		}
	}
	return false
}
