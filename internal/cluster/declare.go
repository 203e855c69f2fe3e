package cluster

import (
	"slices"
	"time"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/keeper"
	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// When too many keepers have lost their disks or stay silent, nothing may start
// until someone declares a new roster: the ground, here, or the crew (override.go).

const (
	// requestEpochAfter is how long silent nodes have to return, before the ground is told.
	requestEpochAfter = 10 * time.Minute
	// requestEpochSoon, in wall time, takes its place when none is silent.
	requestEpochSoon = 30 * time.Second
)

// patience is how long trouble lasts before an epoch request. The answer bars the hook of
// all that was saved until the epoch request arrived, so none waits for nothing.
func (r *recovery) patience() time.Duration {
	c := r.c
	if read, _ := c.keeper.Quorums(); !read && len(c.keeper.InReach()) >= c.config.Member.config.Count+c.size {
		return min(requestEpochAfter, c.wall(requestEpochSoon))
	}
	return requestEpochAfter
}

// epochRequest is a controller's request for a declaration. It is never stored, so a
// replayed answer does nothing.
type epochRequest struct {
	// nonce is 0 unless this controller requests an epoch.
	nonce uint64
	// moment is the keeper's when the epoch request was made. A node that has restarted since
	// may have forgotten something newer than the answer covers.
	moment uint64
	// partners are the controllers that have been recovering, and in reach, ever since.
	partners []int
	answer   *message.Epoch
	// answering is set while the answer is being acted on.
	answering bool
}

func (r *recovery) hearAnswer(epoch message.Epoch, done func()) {
	// The ground may answer one epoch request again, and its answers may cross.
	if p := &r.epochRequest; p.nonce != 0 && epoch.Nonce == p.nonce && (p.answer == nil || epoch.Epoch >= p.answer.Epoch) {
		p.answer = &epoch
		r.soon()
	}
	r.c.resolveDoubt(epoch, done)
}

// reviewEpochRequest makes the first of the recovering controllers ask the ground. It asks
// afresh once those in reach could use an answer, and those of its request could not.
func (r *recovery) reviewEpochRequest() {
	c, p, own := r.c, &r.epochRequest, r.c.holdings.own
	own.Leaderless, own.Recovering = c.role == order.Leaderless, r.troubled && (own.Recovering || r.passed(r.since+r.patience()))
	c.holdings.announce(own)
	var recovering []int
	for index, peer := range c.holdings.peers {
		if peer != nil && peer.Recovering {
			recovering = append(recovering, index)
		}
	}
	p.partners = slices.DeleteFunc(p.partners, func(index int) bool { return !slices.Contains(recovering, index) })
	requestsEpoch := own.Recovering && (len(recovering) == 0 || recovering[0] > c.place)
	_, write := c.keeper.Quorums()
	if p.nonce != 0 && (!requestsEpoch || !write && !p.answering && !r.fences(p.moment, p.partners) && r.fences(c.keeper.Moment(), recovering)) {
		r.endEpochRequest()
	}
	if requestsEpoch && p.nonce == 0 {
		c.loop.Log().Warn("the cluster cannot recover by itself; asking the ground", "problems", c.problems())
		*p = epochRequest{nonce: c.loop.Rand().Uint64() | 1, moment: c.keeper.Moment(), partners: recovering}
		if !c.established { // the lowest stamp displaces nothing, in case these controllers are only a copy
			c.node.Activate(0, 0)
		}
		c.reporter.changed(true)
	}
	if nonce := p.nonce; !p.answering && r.needsAnswer() {
		// A controller that is cut off from the others may know an old roster, and
		// take a sound cluster for one that cannot record.
		// The new epoch is a write, which shows whose disk is full. The floors cannot be taken
		// back, so a declaration must not bring them only to find too few that can store it.
		p.answering = true
		c.keeper.Survey(known.Value{Site: &known.Site{Rosters: p.groundsRosters(), Log: known.Position{Epoch: p.answer.Epoch}}}, func() {
			if p.nonce != nonce {
				return
			}
			if p.answering = r.needsAnswer(); p.answering {
				c.loop.Post(func() { r.obey(nonce) })
			}
			r.soon()
		})
	}
}

// needsAnswer reports whether the ground has answered, and the cluster can go on only by that.
// Controllers that reach no machine may be only a copy, whose new epoch would
// displace the real cluster's reports. They could start nothing anyway.
func (r *recovery) needsAnswer() bool {
	_, write := r.c.keeper.Quorums()
	return r.epochRequest.answer != nil && !write && r.c.reachesMachine() && r.fences(r.epochRequest.moment, r.epochRequest.partners)
}

// groundsRosters holds the roster that the ground last heard of, if its answer has one.
func (p *epochRequest) groundsRosters() []known.Roster {
	if p.answer == nil || p.answer.Keepers.Number == 0 {
		return nil
	}
	told := p.answer.Keepers
	return []known.Roster{{Number: told.Number, Done: true, Controllers: told.Controllers.Members(), Machines: told.Machines.Members()}}
}

// declared is what the ground's answer says.
func (p *epochRequest) declared() known.Value {
	site := known.Site{Log: known.Position{Epoch: p.answer.Epoch}, Request: p.answer.Request, Controls: recalled(*p.answer)}
	news := known.Value{Site: &site, Apps: map[string]known.App{}}
	for _, floor := range p.answer.Floors {
		news.Apps[floor.App] = known.App{}.Extend(app.Declared(floor))
	}
	return news
}

// recalled is the controls in the ground's answer.
func recalled(answer message.Epoch) known.Controls {
	duties := map[int]known.Duty{}
	for _, machine := range answer.Drained.Members() {
		duties[machine] = known.Duty{Machine: machine, Action: message.Drain}
	}
	for _, machine := range answer.Retired.Members() {
		duties[machine] = known.Duty{Machine: machine, Action: message.Retire}
	}
	return known.Recall(answer.Controls, answer.Holds, duties)
}

// fences reports whether some nodes are enough to keep the rest from going on
// without them. Where there have never been keepers, two controllers are.
func (r *recovery) fences(moment uint64, partners []int) bool {
	if rosters := r.epochRequest.groundsRosters(); len(rosters)+len(r.c.keeper.Site().Rosters) > 0 {
		return r.c.keeper.Fences(moment, rosters...)
	}
	return len(partners) > 0
}

// obey acts on the ground's answer. If that comes to nothing, the epoch request is made afresh.
func (r *recovery) obey(nonce uint64) {
	if r.epochRequest.nonce != nonce {
		return
	}
	c, answer := r.c, *r.epochRequest.answer
	var lapse func()
	lapse = func() {
		switch {
		case r.epochRequest.nonce != nonce:
		case c.group.Status().Phase == replica.CatchingUp:
			c.loop.After(time.Minute, lapse)
		default:
			r.endEpochRequest()
			r.soon()
		}
	}
	c.loop.After(time.Minute+c.wall(2*reformRetry), lapse)
	if len(c.keeper.Site().Rosters) == 0 {
		if err := c.group.Reform(answer.Epoch, order.Encode(answer)); err != nil {
			c.loop.Log().Warn("cannot begin a new epoch", "error", err)
		}
		return
	}
	c.keeper.Declare(keeper.Declaration{Roster: c.membership.inReach(), News: r.epochRequest.declared(), Since: r.epochRequest.moment, Number: answer.Epoch}, func(made bool) {
		c.loop.Log().Warn("the ground has declared a new roster", "stored", made)
		r.soon()
	})
}

func (r *recovery) endEpochRequest() {
	switch c, nonce := r.c, r.epochRequest.nonce; {
	case nonce == 0:
	case c.established:
		c.node.Withdraw(message.KindEpochRequest, c.config.Ground, keyOf(nonce))
	default:
		c.node.Deactivate()
	}
	r.epochRequest = epochRequest{}
}

func (r *recovery) requestEpoch(post func(kind message.Kind, to contact.Node, key string, body []byte)) {
	c, site := r.c, r.c.keeper.Site()
	ask := func(nonce uint64) {
		epoch := max(c.group.Status().HighestEpoch, site.Log.Epoch, site.Declared)
		post(message.KindEpochRequest, c.config.Ground, keyOf(nonce), wire.Encode(message.EpochRequest{Nonce: nonce, Epoch: epoch, Report: c.report()}))
	}
	if nonce := r.epochRequest.nonce; nonce != 0 {
		ask(nonce)
	}
	if site.Doubt.Open() && c.established {
		ask(site.Doubt.Nonce)
	}
}
