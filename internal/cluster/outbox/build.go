package outbox

import (
	"slices"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
)

// build makes one patch at a time, for a box that has no part left to post. Routine boxes go first.
func (s *sender) build() {
	if rest := s.restUntil - s.loop.Elapsed(); rest > 0 {
		s.review.Within(rest)
		return
	}
	for _, priority := range []message.Priority{message.Routine, message.Bulk} {
		for _, name := range s.inTurn() {
			if s.building != nil {
				return
			}
			if f := s.nextToBuild(name, priority); f != nil {
				s.makePatch(s.lines[name], f)
			}
		}
	}
}

func (s *sender) nextToBuild(name message.Box, priority message.Priority) *flight {
	l, crates := s.lines[name], s.boxes[name].crates
	if len(crates) == 0 || crates[len(crates)-1].Terms.IsBulk() != (priority == message.Bulk) {
		return nil
	}
	flying, all := map[*held]bool{}, 0
	for _, f := range l.flights {
		flying[f.crate] = true
		if f.stored.IsZero() {
			return f
		}
	}
	for _, other := range s.lines {
		all += len(other.flights)
	}
	if len(l.flights) >= mostUnderWay || all >= message.MostBilled || slices.ContainsFunc(l.flights, func(f *flight) bool { return len(f.unposted()) > 0 }) {
		return nil
	}
	at := slices.IndexFunc(crates, func(c *held) bool { return !flying[c] && c.on(s.self) && !s.home.has(c.Release) })
	if at < 0 {
		return nil
	}
	s.turns++
	l.flights = append(l.flights, &flight{crate: crates[at], priority: priority, first: s.turns, last: s.turns})
	return l.flights[len(l.flights)-1]
}

// baseOf is the one that an earlier leader chose, or else the nearest earlier crate that is home or under way.
// A crate that was handed over late may have none before it, and starts from a later one that is home.
func (s *sender) baseOf(l *line, c *held) digest.Sum {
	b := s.boxes[c.Box]
	usable := func(base *held) bool {
		chosen := c.sent.Patch.ID == 0 || c.sent.Patch.Base == base.Release.Short()
		return chosen && base.on(s.self) && (!s.purged(base) || s.purged(c))
	}
	for _, earlier := range slices.Backward(b.crates[:b.place(c)]) {
		if usable(earlier) && (s.home.has(earlier.Release) || slices.ContainsFunc(l.flights, func(f *flight) bool { return f.crate == earlier })) {
			return earlier.Release
		}
	}
	for _, later := range b.crates[b.place(c)+1:] {
		if usable(later) && s.home.has(later.Release) {
			return later.Release
		}
	}
	return digest.Sum{}
}

// effort is the most at which one core keeps up with the way home. The strong coder halves
// a text dump, but takes four seconds a megabyte at each end. See journal/outbox.md.
func (s *sender) effort(c *held) depot.Effort {
	const quickRate, fastRate, largestQuick = 50_000, 1_000_000, 64 << 20
	switch rate := float64(s.config.Link.RateHome()) * s.loop.Speed(); {
	case rate < quickRate && c.Bytes <= largestQuick:
		return depot.Quick
	case rate < fastRate:
		return depot.Fast
	}
	return depot.Rough
}

func (s *sender) makePatch(l *line, f *flight) {
	c := f.crate
	o := depot.Order{Target: c.Release, Effort: s.effort(c), Format: patchFormat, Plain: f.rejections == mostRejections}
	if f.rejections == 0 {
		o.Base = s.baseOf(l, c)
	}
	s.building = s.stock.depot.Build(o, func(built depot.Built, err error) {
		if s.sender != s {
			return
		}
		s.Review()
		s.building, s.failure = nil, err
		if err != nil {
			s.loop.Log().Warn("cannot make a crate's patch", "box", c.Box, "crate", c.Release.Short(), "error", err)
			s.turns++
			s.restUntil, l.turn = s.loop.Elapsed()+loop.Wall(s.loop, retryAfter), s.turns
			f.failures++
			if f.failures%failuresAStep == 0 {
				f.rejections = min(f.rejections+1, mostRejections)
			}
			return
		}
		patch := message.CratePatch{Crate: c.Release, ID: built.ID.Short(), Size: built.Size, Bytes: c.Bytes}
		if len(built.Bases) > 0 {
			patch.Base = built.Bases[0]
		}
		if c.sent.Patch != patch {
			c.sent = sent{Patch: patch}
		}
		f.stored, f.handed, f.arrived = built.ID, c.sent.Handed.Set(), nil
		for _, a := range s.receipt.Arriving { // which is no progress
			if a.Patch == patch.ID {
				f.arrived = a.Parts.Set()
			}
		}
		s.expect(f)
		if len(f.handed) > 0 {
			f.due = min(f.due, c.due)
		}
		s.remember(f)
	})
}
