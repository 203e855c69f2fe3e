package cluster

import (
	"slices"
	"time"

	"lodestar/internal/cluster/order"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/loop"
	"lodestar/internal/message"
	"lodestar/internal/replica"
	"lodestar/internal/wire"
)

// How long a controller goes without a leader before it lets machines restart
// their apps, and then before it asks the ground for a new epoch.
const (
	careAfter  = 2 * time.Minute
	pleadAfter = 10 * time.Minute
)

// recovery looks after a cluster whose group cannot run.
type recovery struct {
	c     *Controller
	timer loop.Timer
	// nonce is set while this controller pleads. It is never stored, so an
	// answer counts only if the cluster has had no leader since the plea.
	nonce  uint64
	answer *message.Epoch
	// partners have been adrift, and in reach, ever since the plea. Without one,
	// the other two may have gone on past the answer's floor.
	partners []int
}

func newRecovery(c *Controller) *recovery {
	r := &recovery{c: c}
	handle(c, message.KindEpoch, func(epoch message.Epoch, done func()) {
		// The ground may answer one plea again, and its answers may cross.
		if r.nonce != 0 && epoch.Nonce == r.nonce && (r.answer == nil || epoch.Epoch >= r.answer.Epoch) {
			r.answer = &epoch
			r.review()
		}
		done()
	})
	return r
}

func (r *recovery) watch(status replica.Status) {
	c := r.c
	switch {
	case led(status) && r.timer != nil:
		r.timer.Stop()
		r.timer = nil
		r.setAdrift(false)
	case !led(status) && r.timer == nil:
		r.timer = c.loop.After(careAfter+c.wall(doubt), func() {
			c.become(order.Caretaker, order.Fence{})
			r.timer = c.loop.After(pleadAfter, func() { r.setAdrift(true) })
		})
	}
}

func (r *recovery) setAdrift(adrift bool) {
	own := r.c.holdings.own
	own.Adrift = adrift
	r.c.holdings.announce(own)
	r.review()
}

// hearOfEpoch takes word of an epoch that has had a leader. Old and empty disks
// together can revive an earlier one, which machines and the ground then ignore.
func (r *recovery) hearOfEpoch(epoch uint64) {
	c, own := r.c, r.c.holdings.own
	if status := c.group.Status(); epoch > max(own.Epoch, status.Epoch) {
		own.Epoch = epoch
		c.holdings.announce(own)
		c.watch(status)
	}
}

// discount counts a group of an epoch that has been passed as having no leader.
func (r *recovery) discount(status replica.Status) replica.Status {
	if newer := r.c.holdings.own.Epoch; status.Epoch < newer {
		status.Leading, status.Leader, status.HighestEpoch = false, replica.NoLeader, max(status.HighestEpoch, newer)
	}
	return status
}

// review makes the first of the controllers adrift plead. One alone may just be
// cut off from a sound group, so it pleads afresh once a second is adrift too.
func (r *recovery) review() {
	c := r.c
	var adrift []int
	for index, peer := range c.holdings.peers {
		if peer != nil && peer.Adrift {
			adrift = append(adrift, index)
		}
	}
	r.partners = slices.DeleteFunc(r.partners, func(index int) bool { return !slices.Contains(adrift, index) })
	pleads := c.holdings.own.Adrift && (len(adrift) == 0 || adrift[0] > c.config.Index)
	if r.nonce != 0 && (!pleads || len(r.partners) == 0 && len(adrift) > 0) {
		r.endPlea()
	}
	if pleads && r.nonce == 0 {
		c.loop.Log().Warn("the controllers cannot form a group; asking the ground for a new epoch")
		status := r.discount(c.group.Status())
		r.nonce, r.partners = c.loop.Rand().Uint64()|1, adrift
		c.node.Activate(status.HighestEpoch, status.Term)
		c.reporter.changed(true)
	}
	if r.answer != nil && len(r.partners) > 0 && c.group.Reform(r.answer.Epoch, order.Encode(r.answer)) == nil {
		r.awaitReform(r.nonce)
	}
}

// awaitReform pleads afresh if a reform comes to nothing, since one that is cut off
// may have used up its epoch's number.
func (r *recovery) awaitReform(nonce uint64) {
	c := r.c
	c.loop.After(time.Minute+c.wall(2*doubt), func() {
		switch {
		case r.nonce != nonce:
		case c.group.Status().Phase == replica.CatchingUp:
			r.awaitReform(nonce)
		default:
			r.endPlea()
			r.review()
		}
	})
}

func (r *recovery) endPlea() {
	r.nonce, r.answer, r.partners = 0, nil, nil
	r.c.node.Deactivate()
}

func (r *recovery) plead(post func(kind message.Kind, to contact.Node, key string, body []byte)) {
	if c := r.c; r.nonce != 0 {
		plea := message.Plea{Nonce: r.nonce, Epoch: r.discount(c.group.Status()).HighestEpoch, Report: c.report()}
		post(message.KindPlea, c.config.Ground, keyOf(r.nonce), wire.Encode(plea))
	}
}
