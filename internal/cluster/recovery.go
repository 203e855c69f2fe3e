package cluster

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
	c     *Controller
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
	// gathering is set while the keepers that have returned are asked, and for a rest after that.
	gathering bool
	// duties has the ground's last request to retire or enlist each machine.
	duties map[int]message.Request
	// overriding is set while keepers that are retired are being overridden, and for a rest after that.
	overriding bool
}

func newRecovery(c *Controller) *recovery {
	r := &recovery{c: c, duties: map[int]message.Request{}}
	r.alarm = loop.NewAlarm(c.loop, r.review)
	handle(c, message.KindEpoch, r.hearAnswer)
	// A receipt cannot tell of a copy's epoch once the ground has been restored or vouched for.
	c.node.OnHigherEpoch(func(epoch uint64) {
		if c.established {
			r.hearFromGround(known.Position{Epoch: epoch}, false)
		}
	})
	return r
}

func (r *recovery) soon() { r.alarm.Within(0) }

// passed reports whether a moment has come, and otherwise looks again when it has.
func (r *recovery) passed(moment time.Duration) bool {
	left := moment - r.c.loop.Elapsed()
	if left > 0 {
		r.alarm.Within(left)
	}
	return left <= 0
}

func led(status replica.Status) bool {
	return status.Phase == replica.Running && status.Leader != replica.NoLeader
}

func (c *Controller) position() known.Position {
	status := c.group.Status()
	return known.Position{Epoch: status.Epoch, Term: status.Term, Index: status.Applied}
}

// wentBack reports whether some leader has been where this one's log has not. The
// ground and the agents would then ignore this one, so it needs a new epoch.
func (r *recovery) wentBack() bool {
	own, seen := r.c.position(), r.c.keeper.Site().Log
	shared := seen.Epoch == own.Epoch && seen.Term == own.Term && (r.marked.Epoch != own.Epoch || r.marked.Term != own.Term)
	return own.Merge(seen) != own || shared
}

// hearOf takes word from an agent or a peer of how far a log has come.
func (r *recovery) hearOf(position known.Position) {
	if seen := r.c.keeper.Site().Log; seen.Merge(position) != seen && r.c.position().Merge(position) != r.c.position() {
		r.c.keeper.Record(known.Value{Site: &known.Site{Log: position}}, r.soon)
	}
}

// hearFromGround is hearOf for the position of a report. The keepers record that before it is sent, so if
// they have forgotten it, more disks have gone back than they can bear, as when the whole site is
// put back from images. No hook then runs until the ground has said which generations may have begun.
func (r *recovery) hearFromGround(reported known.Position, wentBack bool) {
	c, site := r.c, r.c.keeper.Site()
	if wentBack = wentBack && reported.Epoch >= site.Log.Epoch; !wentBack && site.Log.Merge(reported) == site.Log {
		return
	}
	news := known.Site{Log: reported}
	if wentBack { // this log may have come as far again by now, and must still begin a new epoch
		news.Log.Term = max(reported.Term, site.Log.Term+1)
	}
	if !site.Doubt.Open() { // the crew's override has not told of it already
		const text = "the site has gone back to an earlier state, as from an image, or a copy has spoken for it; " +
			"a hook may have run again, an older release may have started, and apps' data may be old"
		news.Doubt = known.Doubt{Time: max(c.now(), site.Doubt.Time+1), Nonce: c.loop.Rand().Uint64() | 1, WentBack: true}
		news.Losses = site.Losses.With(message.Loss{Kind: message.LostHistory, Text: text, Occasion: reported.Epoch})
	}
	c.keeper.Record(known.Value{Site: &news}, r.soon)
}

func (r *recovery) review() {
	c, status := r.c, r.c.group.Status()
	if c.established && (r.wentBack() || c.declared != c.keeper.Site().Declared) {
		c.become(order.Leader, c.fence)
	}
	sound := c.established || c.role == order.Follower && led(status)
	// A leader can lose its read quorum in office, to keepers that return empty.
	read, _ := c.keeper.Quorums()
	lost, _ := r.lostKeepers()
	groundCanHelp := len(lost) > 0 || c.keeper.Fences(c.keeper.Moment())
	troubled := !sound || c.established && !read && !c.trustsLog() && groundCanHelp
	if r.troubled != troubled {
		r.troubled, r.since, r.restUntil = troubled, c.loop.Elapsed(), 0
	}
	if r.troubled && c.role == order.Follower && r.passed(r.since+c.wall(leaderlessAfter)) {
		c.become(order.Leaderless, order.Fence{})
	}
	r.reviewEpochRequest()
	r.reviewDoubt()
	r.reviewLostKeepers()
	switch {
	case sound, r.busy, c.broken != nil, !r.passed(r.restUntil):
	case c.role == order.Leader:
		r.establish()
	case r.stuck():
		r.reform(r.stuck)
	}
}

// stuck reports whether this controller and a peer have long been unable to form
// a group. They take turns, so that one epoch is enough. The time counts from when
// they could first have gone on, since the third is often only a moment behind.
func (r *recovery) stuck() bool {
	c, status := r.c, r.c.group.Status()
	_, write := c.keeper.Quorums()
	peerIsLeaderless := slices.ContainsFunc(c.holdings.peers[:], func(peer *peerState) bool { return peer != nil && peer.Leaderless })
	paired := write && (peerIsLeaderless || status.Blocked)
	if paired && !r.paired && c.votersKeep() {
		r.pairedSince = c.loop.Elapsed()
	}
	r.paired = paired
	if began, takes, slow := c.group.SlowReform(); slow && !r.passed(began+max(c.wall(slowReformRetry), takes)*time.Duration(2+c.place)/2) {
		return false
	}
	return c.role == order.Leaderless && paired && status.Phase != replica.CatchingUp && !status.Stalled &&
		r.passed(max(r.since, r.pairedSince-c.wall(leaderlessAfter))+c.wall(reformAfter)*time.Duration(2+c.place)/2)
}

// votersKeep is false once a voter has been given up as a keeper, and so is not expected back.
func (c *Controller) votersKeep() bool {
	site := c.keeper.Site()
	return !slices.ContainsFunc([]int{0, 1, 2}, func(place int) bool { return !site.Keeps(lan.Replica(site.Voters.Holder(place))) })
}

// ask has the keepers record some news, while nothing else is tried.
func (r *recovery) ask(news known.Site, done func()) {
	r.busy = true
	r.c.keeper.Record(known.Value{Site: &news}, func() {
		r.busy = false
		r.soon()
		done()
	})
}

// establish lets a leader act, once the keepers have recorded that it leads.
func (r *recovery) establish() {
	c, reign := r.c, r.c.reign
	leads := func() bool { return reign == c.reign }
	r.ask(known.Site{}, func() {
		switch {
		case !leads():
		case r.wentBack():
			// A leader that was deposed meanwhile would find the same.
			r.restUntil = c.loop.Elapsed() + c.wall(commitRetry)
			c.group.Barrier(func(err error) {
				if err == nil && leads() && !r.busy {
					r.reform(leads)
				}
			})
		default:
			r.marked = c.position()
			r.ask(c.controls.seed(r.marked), func() {
				if leads() && !r.wentBack() {
					r.endEpochRequest()
					c.takeOffice()
				}
			})
		}
	})
}

// reform begins a new epoch from the best log in reach. Whatever that lacks is
// with the keepers, or is sent again by the ground.
func (r *recovery) reform(needed func() bool) {
	c := r.c
	r.ask(known.Site{}, func() {
		if !needed() {
			return
		}
		epoch := max(c.keeper.Site().Log.Epoch, c.group.Status().HighestEpoch, replica.FirstEpoch) + 1
		r.ask(known.Site{Log: known.Position{Epoch: epoch}}, func() {
			r.restUntil = c.loop.Elapsed() + c.wall(reformRetry)
			if err := c.group.Reform(c.keeper.Site().Log.Epoch, order.Encode(message.Epoch{})); err != nil {
				c.loop.Log().Warn("cannot begin a new epoch", "error", err)
			}
		})
	})
}

// mark has the keepers record how far the log has come, so that no report bears
// a position that a later leader could fall short of unawares.
func (r *recovery) mark(done func()) {
	c, position := r.c, r.c.position()
	if position == r.marked || !c.canRecord() {
		done()
		return
	}
	reign := c.reign
	c.keeper.Record(known.Value{Site: &known.Site{Log: position}}, func() {
		if reign == c.reign {
			r.marked = r.marked.Merge(position)
			done()
		}
	})
}
