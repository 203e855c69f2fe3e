package site

import (
	"slices"
	"time"

	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/message"
)

// How long, in wall time, a controller goes without a leader before it answers
// the machines itself, and before it begins a new epoch with a peer.
const (
	leaderlessAfter = 3 * time.Second
	reformAfter     = 10 * time.Second
	// reformRetry gives a new epoch time to begin, or to lapse.
	reformRetry, slowReformRetry = 20 * time.Second, time.Minute
)

// recovery gives the cluster a leader whose log is level with what the keepers know.
type recovery struct {
	alarm *loop.Alarm
	// troubled is set, with since, while there is no such leader, or it needs a declaration.
	troubled bool
	since    time.Duration
	// paired is set, with pairedSince, while a peer has no leader either and the keepers can record.
	paired      bool
	pairedSince time.Duration
	// busy is set while the keepers are being asked. Nothing is tried before restUntil.
	busy      bool
	restUntil time.Duration
	// marked is the last position of this controller's own that the keepers recorded.
	marked       known.Position
	epochRequest epochRequest
	// outspoken is a later epoch's report, which the partner may have made. A new epoch would
	// displace the partner's, so it is acted on only once that cannot be leading.
	outspoken known.Position
	// conceding is set while the keeper records that.
	conceding bool
	// checking counts the ground's words of a later position about which the keepers are being asked.
	checking int
	// stalled is set while the ground is told, with no epoch request, that this leader cannot take office.
	stalled bool
	// gathering is set while the keepers that have returned are asked, and for a rest after that.
	gathering bool
	// openingRest is set while the keepers record the doubt that asks for what an older program was not told.
	openingRest bool
	// duties has the ground's last request to retire or enlist each machine.
	duties map[int]message.Request
	// overriding is set while keepers that are retired are being overridden, and for a rest after that.
	overriding bool
}

// Review follows any news of the keepers or the machines.
func (o *Office) Review() { o.alarm.Within(0) }

// passed reports whether a moment has come, and otherwise looks again when it has.
func (o *Office) passed(moment time.Duration) bool {
	left := moment - o.loop.Elapsed()
	if left > 0 {
		o.alarm.Within(left)
	}
	return left <= 0
}

// Position is how far this controller's log has come.
func (o *Office) Position() known.Position {
	status := o.group.Status()
	return known.Position{Epoch: status.Epoch, Term: status.Term, Index: status.Applied}
}

// wentBack reports whether some leader has been where this one's log has not. The
// ground and the agents would then ignore this one, so it needs a new epoch.
func (o *Office) wentBack() bool {
	own, seen := o.Position(), o.keeper.Site().Log
	shared := seen.Epoch == own.Epoch && seen.Term == own.Term && (o.marked.Epoch != own.Epoch || o.marked.Term != own.Term)
	return own.Merge(seen) != own || shared
}

// HearOf takes word from an agent of how far a log has come.
func (o *Office) HearOf(position known.Position) {
	if seen := o.keeper.Site().Log; seen.Merge(position) != seen && o.Position().Merge(position) != o.Position() {
		o.keeper.Record(known.Value{Site: &known.Site{Log: position}}, o.Review)
	}
}

// reviewOutspoken bars starts until the keeper has the doubt that takes over from it. An asking that is under way ends before that.
func (o *Office) reviewOutspoken() {
	switch {
	case o.outspoken.Epoch == 0 || o.config.Member.partner.mayLead():
	case o.keeper.Site().Log.Epoch >= o.outspoken.Epoch:
		o.outspoken, o.conceding = known.Position{}, false
	case !o.conceding:
		o.conceding = true
		hearsay{position: o.outspoken}.concede(o, o.Review)
	}
}

func (o *Office) review() {
	o.reviewOutspoken()
	status := o.group.Status()
	if o.Established && (o.wentBack() || o.outOfStep() != "" || o.Declared != o.keeper.Site().Declared) {
		o.become(order.Leader, o.Fence)
	}
	sound := o.Established || o.Role == order.Follower && status.Led()
	// A leader can lose its read quorum in office, to keepers that return empty.
	read, _ := o.keeper.Quorums()
	lost, _ := o.lostKeepers()
	groundCanHelp := len(lost) > 0 || o.keeper.Fences(o.keeper.Moment())
	troubled := !sound || o.Established && !read && !o.TrustsLog() && groundCanHelp
	if o.troubled != troubled {
		o.troubled, o.since, o.restUntil = troubled, o.loop.Elapsed(), 0
	}
	if o.troubled && o.Role == order.Follower && o.passed(o.since+o.wall(leaderlessAfter)) {
		o.become(order.Leaderless, order.Fence{})
	}
	o.reviewEpochRequest()
	o.reviewStalled()
	o.reviewDoubt()
	reviewRest(o)
	o.reviewLostKeepers()
	switch {
	case sound, o.busy, o.outOfStep() != "", o.config.Facts().Broken, !o.passed(o.restUntil):
	case o.Role == order.Leader:
		o.establish()
	case o.stuck():
		o.reform(o.stuck)
	}
}

// stuck reports whether this controller and a peer, if it should have one, have long been unable to form
// a group. They take turns, so that one epoch is enough. The time counts from when
// they could first have gone on, since the third is often only a moment behind.
func (o *Office) stuck() bool {
	status := o.group.Status()
	_, write := o.keeper.Quorums()
	peerIsLeaderless := slices.ContainsFunc(o.peers, func(peer *Peer) bool { return peer != nil && peer.Leaderless })
	paired := write && (peerIsLeaderless || status.Blocked || o.alone() && status.Phase == replica.Waiting)
	if paired && !o.paired && o.votersKeep() {
		o.pairedSince = o.loop.Elapsed()
	}
	o.paired = paired
	if began, takes, slow := o.group.SlowReform(); slow && !o.passed(began+max(o.wall(slowReformRetry), takes)*time.Duration(2+o.place())/2) {
		return false
	}
	return o.Role == order.Leaderless && paired && status.Phase != replica.CatchingUp && !status.Stalled &&
		o.passed(max(o.since, o.pairedSince-o.wall(leaderlessAfter))+o.wall(reformAfter)*time.Duration(2+o.place())/2)
}

// votersKeep is false once a voter has been given up as a keeper, and so is not expected back.
func (o *Office) votersKeep() bool {
	site := o.keeper.Site()
	return !slices.ContainsFunc(o.keeper.Seats().All(), func(voter int) bool { return !site.Keeps(lan.Replica(voter)) })
}

// ask has the keepers record some news, while nothing else is tried.
func (o *Office) ask(news known.Site, done func()) {
	o.busy = true
	o.keeper.Record(known.Value{Site: &news}, func() {
		o.busy = false
		o.Review()
		done()
	})
}

// establish lets a leader act, once the keepers have recorded that it leads.
func (o *Office) establish() {
	tenure := o.Number
	leads := func() bool { return tenure == o.Number }
	o.ask(known.Site{}, func() {
		switch {
		case !leads():
		case o.wentBack() && o.wasPutBack():
			hearsay{position: o.keeper.Site().Log, wentBack: true}.concede(o, o.Review)
		case o.wentBack():
			// A leader that was deposed meanwhile would find the same.
			o.restUntil = o.loop.Elapsed() + o.wall(time.Second)
			o.group.Barrier(func(err error) {
				if err == nil && leads() && !o.busy {
					o.reform(leads)
				}
			})
		default:
			o.marked = o.Position()
			o.ask(o.config.Desk.Seed(o.marked, o.keeper.Site().Controls), func() {
				if leads() && !o.wentBack() {
					o.endStalled()
					o.endEpochRequest()
					o.Established, o.Declared = true, o.keeper.Site().Declared
					o.config.Link.Activate(o.Fence.Epoch, o.Fence.Term)
					o.config.OnEstablished()
				}
			})
		}
	})
}

// reform begins a new epoch from the best log in reach. Whatever that lacks is
// with the keepers, or is sent again by the ground.
func (o *Office) reform(needed func() bool) {
	o.ask(known.Site{}, func() {
		if !needed() {
			return
		}
		epoch := max(o.keeper.Site().Log.Epoch, o.group.Status().HighestEpoch, replica.FirstEpoch) + 1
		o.ask(known.Site{Log: known.Position{Epoch: epoch}}, func() {
			o.restUntil = o.loop.Elapsed() + o.wall(reformRetry)
			if err := o.group.Reform(o.keeper.Site().Log.Epoch, order.Encode(message.Epoch{})); err != nil {
				o.loop.Log().Warn("cannot begin a new epoch", "error", err)
			}
		})
	})
}

// Mark has the keepers record how far the log has come, so that no report bears
// a position that a later leader could fall short of unawares.
func (o *Office) Mark(done func()) {
	position := o.Position()
	if position == o.marked || !o.CanRecord() {
		done()
		return
	}
	tenure := o.Number
	o.keeper.Record(known.Value{Site: &known.Site{Log: position}}, func() {
		if tenure == o.Number {
			o.marked = o.marked.Merge(position)
			done()
		}
	})
}

// Reported is the position that a report may bear.
func (o *Office) Reported() known.Position {
	if o.Established {
		return o.marked
	}
	return o.Position()
}
