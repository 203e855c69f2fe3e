package site

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"lodestar/internal/cluster/keeper"
	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// When too many keepers have lost their disks or stay silent, nothing may start
// until someone declares a new roster: the ground, here, or the crew (override.go).

const (
	// RequestEpochAfter is how long silent nodes have to return, before the ground is told.
	RequestEpochAfter = 10 * time.Minute
	// requestEpochSoon, in wall time, takes its place when none is silent, or none could help.
	requestEpochSoon = 30 * time.Second
)

// patience is how long trouble lasts before an epoch request. The answer bars the hook of
// all that was saved until the epoch request arrived, so none waits for nothing.
func (o *Office) patience() time.Duration {
	if read, _ := o.keeper.Quorums(); !read && (o.alone() || len(o.keeper.InReach()) >= o.controllers()+o.config.Facts().Size) {
		return min(RequestEpochAfter, o.wall(requestEpochSoon))
	}
	return RequestEpochAfter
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

// HearAnswer takes the ground's answer to an epoch request.
func (o *Office) HearAnswer(epoch message.Epoch, done func()) {
	// The ground may answer one epoch request again, and its answers may cross.
	if p := &o.epochRequest; p.nonce != 0 && epoch.Nonce == p.nonce && (p.answer == nil || epoch.Epoch >= p.answer.Epoch) {
		p.answer = &epoch
		o.Review()
	}
	o.resolveDoubt(epoch, done)
}

// reviewEpochRequest makes the first of the recovering controllers ask the ground. It asks
// afresh once those in reach could use an answer, and those of its request could not.
func (o *Office) reviewEpochRequest() {
	p, own := &o.epochRequest, &o.own
	own.Leaderless, own.Recovering = o.Role == order.Leaderless, o.troubled && o.outOfStep() == "" && (own.Recovering || o.passed(o.since+o.patience()))
	o.config.Announce(*own)
	var recovering []int
	for index, peer := range o.peers {
		if peer != nil && peer.Recovering {
			recovering = append(recovering, index)
		}
	}
	p.partners = slices.DeleteFunc(p.partners, func(index int) bool { return !slices.Contains(recovering, index) })
	requestsEpoch := own.Recovering && (len(recovering) == 0 || recovering[0] > o.place())
	_, write := o.keeper.Quorums()
	if p.nonce != 0 && (!requestsEpoch || !write && !p.answering && !o.fences(p.moment, p.partners) && o.fences(o.keeper.Moment(), recovering)) {
		o.endEpochRequest()
	}
	if requestsEpoch && p.nonce == 0 {
		o.loop.Log().Warn("the cluster has not recovered yet; asking the ground, in case it cannot", "problems", o.Problems())
		o.endStalled()
		*p = epochRequest{nonce: o.loop.Rand().Uint64() | 1, moment: o.keeper.Moment(), partners: recovering}
		if !o.Established { // the lowest stamp displaces nothing, in case these controllers are only a copy
			o.config.Link.Activate(0, 0)
		}
		o.config.OnNews()
	}
	if nonce := p.nonce; !p.answering && o.needsAnswer() {
		// A controller that is cut off from the others may know an old roster, and
		// take a sound cluster for one that cannot record.
		// The new epoch is a write, which shows whose disk is full. The floors cannot be taken
		// back, so a declaration must not bring them only to find too few that can store it.
		p.answering = true
		o.keeper.Survey(known.Value{Site: &known.Site{Rosters: p.groundsRosters(), Log: known.Position{Epoch: p.answer.Epoch}}}, func() {
			if p.nonce != nonce {
				return
			}
			p.answering = o.needsAnswer()
			if p.answering {
				o.loop.Post(func() { o.obey(nonce) })
			}
			o.Review()
		})
	}
}

// needsAnswer reports whether the ground has answered, and the cluster can go on only by that.
// Controllers that reach no machine may be only a copy, whose new epoch would
// displace the real cluster's reports. They could start nothing anyway.
func (o *Office) needsAnswer() bool {
	_, write := o.keeper.Quorums()
	return o.epochRequest.answer != nil && !write && o.reachesMachine() && o.fences(o.epochRequest.moment, o.epochRequest.partners)
}

// groundsRosters holds the roster that the ground last heard of, if its answer has one.
func (p *epochRequest) groundsRosters() []known.Roster {
	if p.answer == nil || p.answer.Keepers.Number == 0 {
		return nil
	}
	told := p.answer.Keepers
	return []known.Roster{{Number: told.Number, Done: true, Controllers: told.Controllers.Members(), Machines: told.Machines.Members()}}
}

// fences reports whether some nodes are enough to keep the rest from going on
// without them. Where nobody knows of any keepers, the only controller is. Two are if no other two nodes
// are silent, which could be enough keepers to start apps by a roster that the ground never heard of.
func (o *Office) fences(moment uint64, partners []int) bool {
	if rosters := o.epochRequest.groundsRosters(); len(rosters)+len(o.keeper.Site().Rosters) > 0 {
		return o.keeper.Fences(moment, rosters...)
	}
	return len(partners) > 0 && len(o.unaccounted()) < 2 || o.alone()
}

// unaccounted names the nodes that are silent, and that nobody has given up.
func (o *Office) unaccounted() (names []string) {
	for number := range o.controllers() {
		if number != o.config.Member.config.Number && !o.reaches(number) {
			names = append(names, NameOf(lan.Replica(number)))
		}
	}
	facts, answer := o.config.Facts(), cmp.Or(o.epochRequest.answer, &message.Epoch{})
	for index := range facts.Size {
		if !facts.Machines[index].Up && !o.givenUp(index) && !answer.Retired.Has(index) {
			names = append(names, NameOf(lan.Machine(index)))
		}
	}
	return names
}

// obey acts on the ground's answer. If that comes to nothing, the epoch request is made afresh.
func (o *Office) obey(nonce uint64) {
	if o.epochRequest.nonce != nonce {
		return
	}
	answer, news := *o.epochRequest.answer, rebuilt(o.keeper, *o.epochRequest.answer)
	var lapse func()
	lapse = func() {
		switch {
		case o.epochRequest.nonce != nonce:
		case o.group.Status().Phase == replica.CatchingUp:
			o.loop.After(time.Minute, lapse)
		default:
			o.endEpochRequest()
			o.Review()
		}
	}
	o.loop.After(time.Minute+o.wall(2*reformRetry), lapse)
	if len(o.keeper.Site().Rosters) == 0 { // no keepers can record the floors, so the log has them too
		if err := o.group.Reform(answer.Epoch, order.Encode(forLog(o.keeper, answer))); err != nil {
			o.loop.Log().Warn("cannot begin a new epoch", "error", err)
		} else {
			o.keeper.Restate(answer.Epoch, news)
		}
		return
	}
	o.keeper.Declare(keeper.Declaration{Roster: o.census().Working(), News: news, Since: o.epochRequest.moment, Number: answer.Epoch}, func(made bool) {
		o.loop.Log().Warn("the ground has declared a new roster", "stored", made)
		o.Review()
	})
}

func (o *Office) endEpochRequest() {
	switch nonce := o.epochRequest.nonce; {
	case nonce == 0:
	case o.Established:
		o.config.Link.Withdraw(message.KindEpochRequest, o.config.Ground, keyOf(nonce))
	default:
		o.config.Link.Deactivate()
	}
	o.epochRequest = epochRequest{}
}

// RequestEpoch posts the requests that are open, if any.
func (o *Office) RequestEpoch(post func(kind message.Kind, to contact.Node, key string, body []byte), report func() message.Report) {
	site := o.keeper.Site()
	ask := func(nonce uint64) {
		epoch := max(o.group.Status().HighestEpoch, site.Log.Epoch, site.Declared, o.keeper.App(message.Rest).Owed())
		request := message.EpochRequest{Nonce: nonce, Epoch: epoch, Report: report(), Stalled: nonce == 0, Program: level.Top, Disk: diskOf(o, nonce)}
		request.Logless = request.Disk != 0 && o.group.Status().HighestEpoch == 0
		post(message.KindEpochRequest, o.config.Ground, keyOf(nonce), wire.Encode(request))
	}
	if nonce := o.epochRequest.nonce; nonce != 0 || o.stalled {
		ask(nonce)
	}
	// With no leader, only an epoch request gives a controller the links.
	asksAlone := site.Doubt.BarsStarts() && o.isUnledSinceOverride() && o.epochRequest.nonce != 0
	asksInOffice := site.Doubt.Open() && o.Established && !FinishesUpgrade(o.keeper)
	if asksInOffice || asksAlone {
		ask(site.Doubt.Nonce)
	}
}

func keyOf(id uint64) string { return strconv.FormatUint(id, 36) }
