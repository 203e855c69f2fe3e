package builds

import (
	"cmp"
	"slices"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
)

const (
	// One in sampled of the patches that a second builder could check goes to a replica, which so finds out two that are wrong alike.
	sampled = 16
	// probation is a builder's doubts after a failure.
	probation = 8
	// Once the builders have ample times the replicas' cores, the replicas need theirs for uploads, samples and sending releases on.
	ample = 2
	// supplyRate is about the bytes a second at which one of the ground's computers sends to another, by the wall clock.
	supplyRate = 100e6
	// mostSent bounds what is remembered of a builder's releases.
	mostSent = 2048
)

// crew is the computers of one attempt. The replica is given it, stores its patch, and may be the maker or the checker too.
type crew struct{ maker, checker, replica *computer }

func alone(replica *computer) crew { return crew{replica, replica, replica} }

// place finds the crew for a build. It has no maker if the build must wait.
func (q *Queue[W]) place(b *Build[W], class message.Priority, estimate depot.Estimate) crew {
	takes := estimate.Make
	self, brief := q.replicas[q.Index], takes <= loop.Wall(q.Loop, briefBuild)
	free := func(c *computer) bool {
		return c.up() && c.takes(class, brief) && !slices.ContainsFunc(b.attempts, func(a *attempt[W]) bool { return a.maker == c })
	}
	// A brief build would take longer to hand out. So would a large and quick one to bring back, since nothing leaves until the leader has it.
	bulky := self.load == 0 && sending(q.Loop, estimate.Bytes) > takes/4
	if b.reach == leaderOnly || (brief || bulky) && free(self) {
		if !free(self) {
			return crew{}
		}
		return alone(self)
	}
	own := least(q.replicas[:], free, q.crowding)
	// An urgent build has a replica to itself, and need not wait for its releases to be sent on.
	if b.reach == replicasOnly || b.Order.Plain || len(b.Order.Repair) > 0 || own != nil && (brief || class == message.Urgent && own.urgentLoad == 0) {
		return alone(own)
	}
	// A computer that was stopped in the middle of this patch has kept some of it.
	resumer := least(slices.Concat(q.replicas[:], q.builders), func(c *computer) bool { return free(c) && slices.Contains(c.Begun[:], b.Order.Mark()) }, q.crowding)
	if resumer != nil && resumer.address == "" {
		return alone(resumer)
	}
	// supplying is how long a builder would wait for the releases, in times the build's own length.
	supplying := func(c *computer) float64 {
		lacked := b.Work.Changed
		if !b.Order.Base.IsZero() && !slices.Contains(c.sent, b.Order.Base.Short()) {
			lacked += b.Work.Size
		}
		return float64(sending(q.Loop, lacked)) / float64(max(takes, 1))
	}
	dearness := func(c *computer) float64 { return q.crowding(c) * (1 + supplying(c)) }
	builder := cmp.Or(resumer, least(q.builders, free, dearness))
	spared := coresOf(q.builders) >= ample*coresOf(q.replicas[:])
	if spared && class != message.Urgent && (builder == nil || supplying(builder) < 1) {
		own = nil
	}
	// Checks may fill a computer twice over, so that its own builds do not leave the builders idle.
	checks := func(c *computer) bool { return c.up() && (c.load < 2*c.room() || class == message.Urgent) }
	team := crew{maker: builder, replica: least(q.replicas[:], checks, func(c *computer) float64 { return q.crowding(c) + float64(c.serving)/8 })}
	if builder == nil || team.replica == nil || resumer == nil && own != nil && q.crowding(builder)*max(supplying(builder), 1) > q.crowding(own) {
		return alone(own)
	}
	team.checker = least(q.builders, func(c *computer) bool {
		return c != builder && c.Checks && c.up() && c.doubts+builder.doubts == 0 && supplying(c) <= max(supplying(builder), 1)
	}, dearness)
	if team.checker == nil || coresOf(q.builders) <= coresOf(q.replicas[:]) && q.crowding(team.replica) <= q.crowding(team.checker) {
		team.checker = team.replica
	}
	return team
}

// sending is how long some bytes take from one of the ground's computers to another.
func sending(l loop.Loop, bytes int64) time.Duration {
	return loop.Wall(l, time.Duration(float64(bytes)/supplyRate*float64(time.Second)))
}

// least is the first of the fit computers that scores lowest, or nil.
func least(computers []*computer, fit func(*computer) bool, score func(*computer) float64) (found *computer) {
	var lowest float64
	for _, c := range computers {
		if !fit(c) {
			continue
		}
		if s := score(c); found == nil || s < lowest {
			found, lowest = c, s
		}
	}
	return found
}

// coresOf counts those that can be used.
func coresOf(computers []*computer) (cores int) {
	for _, c := range computers {
		if c.up() {
			cores += c.Cores
		}
	}
	return cores
}

// supplied notes that its builders have an order's releases, of which the target is likely to be the next one's base.
func (team crew) supplied(order depot.Order) {
	for _, c := range []*computer{team.maker, team.checker} {
		if c.address == "" {
			continue
		}
		own := []digest.Short{order.Base.Short(), order.Target.Short()}
		c.sent = append(slices.DeleteFunc(c.sent, func(id digest.Short) bool { return slices.Contains(own, id) }), own...)
		c.sent = c.sent[max(len(c.sent)-mostSent, 0):]
	}
}
