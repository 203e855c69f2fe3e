package replica

import (
	"time"

	"lodestar/internal/platform/loop"
)

const (
	// A replica has missed a neighbour if it hears nothing from it between
	// hearingBefore and hearingAfter around the word that another replica has.
	hearingBefore, hearingAfter = 15 * time.Second, 3 * time.Second
	// tellGap spaces that word, and deafMemory ends its effect. Both are fleet time.
	tellGap, deafMemory = time.Minute, 12 * time.Hour
	// Among more than fewNeighbours, some bundle is always being lost, and a new leader has much to begin afresh.
	fewNeighbours = 16
)

// hearing is what this replica has heard of the site's neighbours. Times are the loop's Elapsed.
type hearing struct {
	// These are by neighbour. missed has when each was first missed, since it was last heard.
	heard, told, missed, deafUntil map[uint64]time.Duration
	// heardAny is the latest in heard.
	heardAny time.Duration
	// behind is as JudgeBehind gave it.
	behind func(neighbour uint64, then func())
}

func newHearing(l loop.Loop) hearing {
	none := func() map[uint64]time.Duration { return map[uint64]time.Duration{} }
	return hearing{heard: none(), told: none(), missed: none(), deafUntil: none(), behind: func(_ uint64, then func()) { l.Spare(then) }}
}

// JudgeBehind gives the way to wait until all that has arrived from a neighbour has been heard, however busy the loop is.
func (h *hearing) JudgeBehind(behind func(neighbour uint64, then func())) { h.behind = behind }

// noteBundle reports whether that ends a deafness.
func (h *hearing) noteBundle(neighbour uint64, now time.Duration) (cured bool) {
	cured = h.deafUntil[neighbour] != 0
	h.heard[neighbour], h.heardAny = now, now
	delete(h.missed, neighbour)
	delete(h.deafUntil, neighbour)
	return cured
}

// judge reports whether a neighbour's silence since some time shows this replica to be deaf to it.
//
// One bundle, as a link is cut, proves little of a follower that never heard it. Nor does it of a replica
// that goes on hearing many others. Both wait for a second. A leader with few links cannot, since a pass may be short.
func (h *hearing) judge(neighbour uint64, since, now time.Duration, leads bool) (deaf bool) {
	last, hasHeard := h.heard[neighbour]
	if last >= since {
		return false
	}
	first, missedBefore := h.missed[neighbour]
	if !missedBefore {
		first, h.missed[neighbour] = now, now
	}
	// Both followers tell of the same bundle.
	lasting := now-first >= tellGap/2
	if doubtful := !hasHeard && !leads || len(h.heard) > fewNeighbours && h.heardAny >= since; doubtful && !lasting {
		return false
	}
	h.deafUntil[neighbour] = now + deafMemory
	return true
}

// NoteHeard says that a bundle has come from a neighbour, and how long it has waited for the loop. The radio
// gives each to all three replicas, and a gateway only to the leader, so only followers tell of it.
func (g *Group) NoteHeard(neighbour uint64, waited time.Duration) {
	now := g.loop.Elapsed()
	if g.noteBundle(neighbour, now) {
		g.wake()
	}
	// The others would look for a late bundle at the wrong time.
	late := waited > g.wall(hearingAfter)
	told, ever := g.told[neighbour]
	if late || g.route.leader() == g.index || now-g.lastLed < g.wall(hearingAfter) || ever && now-told < tellGap {
		return
	}
	g.told[neighbour] = now
	for _, p := range g.peers {
		if p.heard != nil && p.heard.Fitness.Known {
			g.send(p, message{Heard: neighbour})
		}
	}
}

// checkHearing acts on word that another replica has heard a neighbour.
func (g *Group) checkHearing(neighbour uint64) {
	since := g.loop.Elapsed() - g.wall(hearingBefore)
	if g.heard[neighbour] >= since {
		return
	}
	g.loop.After(g.wall(hearingAfter), func() {
		g.behind(neighbour, func() {
			if g.judge(neighbour, since, g.loop.Elapsed(), g.route.leader() == g.index) {
				g.wake()
			}
		})
	})
}
