package site

import (
	"slices"
	"time"

	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/content/digest"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
)

// leastSilence is in wall time, so that a fast fleet clock replaces no controller
// that only restarts.
const leastSilence = 5 * time.Second

func replacePatience(l loop.Loop) time.Duration { return max(replaceAfter, loop.Wall(l, leastSilence)) }

// takeOver gives the first places to the standbys in reach, if no keeper has any voter
// in reach. One that is only cut off from the voters would otherwise take a place,
// lose it as silent, and take it again.
func (m *Member) takeOver() {
	m.keeper.Survey(known.Value{}, func() {
		next, place := m.keeper.Seats(), 0
		for _, peer := range m.keeper.InReach() {
			if node, _ := m.keeper.Node(peer); !peer.Machine && !node.Stalled && next.Place(peer.Index) < 0 {
				next, place = next.Replace(place, peer.Index), place+1
			}
		}
		if _, write := m.keeper.Quorums(); write && m.keeper.AllVoterless() && place > 0 {
			m.config.Loop.Log().Warn("the standbys replace silent controllers", "voters", next.All())
			// Taking a place is a restart, after which the silent keepers could be too many.
			answering := slices.DeleteFunc(m.keeper.Site().Newest().Members(), func(peer lan.Peer) bool { _, ok := m.keeper.Node(peer); return !ok })
			m.keeper.Change(rosterOf(answering), func() { m.keeper.Record(known.Value{Site: &known.Site{Voters: next.Voters}}, func() {}) })
		}
		m.changed("")
	})
}

// standbys lists the controllers that hold no place.
func (o *Office) standbys() (numbers []int) {
	for number := range o.controllers() {
		if o.keeper.Seats().Place(number) < 0 {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// promote gives the place of a voter that has long been silent to a standby. It
// takes only the keepers' quorums, so a controller with no leader can do it too.
func (o *Office) promote() {
	now := o.loop.Elapsed()
	current := o.keeper.Seats()
	spare := slices.DeleteFunc(o.standbys(), func(number int) bool { return !o.census().works(lan.Replica(number)) })
	for place, holder := range current.All() {
		since, silent := o.silent[holder]
		if _, answers := o.keeper.Node(lan.Replica(holder)); answers || o.peers[place] != nil {
			delete(o.silent, holder)
			continue
		} else if !silent {
			since, o.silent[holder] = now, now
		}
		_, write := o.keeper.Quorums()
		if left := since + replacePatience(o.loop) - now; left > 0 {
			o.rosterAlarm.Within(left)
		} else if len(spare) > 0 && write && !o.promoting && (o.Established || o.Role == order.Leaderless) {
			o.promoting = true
			o.loop.Log().Warn("a standby replaces a silent controller", "silent", holder, "standby", spare[0])
			o.keeper.Record(known.Value{Site: &known.Site{Voters: current.Replace(place, spare[0]).Voters}}, func() {
				o.promoting = false
				o.ReviewMembers()
			})
		}
	}
}

// FewestKeys counts the signing keys that are held by every controller that may come to lead.
func (o *Office) FewestKeys() uint32 {
	own := o.config.Member.config
	fewest := own.Keys
	for number := range own.Count {
		if node, answers := o.keeper.Node(lan.Replica(number)); answers && number != own.Number {
			fewest = min(fewest, node.Keys)
		} else if place := o.keeper.Seats().Place(number); !answers && place >= 0 { // it is down, or has no keeper
			held, _ := o.group.KeysOf(place)
			fewest = min(fewest, held)
		}
	}
	return fewest
}

// Lagging lists the standbys that have yet to run a release of Lodestar, of which 0 is the installed one. One that is down has its own alert.
func Lagging(o *Office, release digest.Short) (lagging message.Bitmap) {
	for _, number := range o.standbys() {
		node, answers := o.keeper.Node(lan.Replica(number))
		if answers && node.Runs.Lags(release) || !answers && o.restarting(number) {
			lagging.Add(number)
		}
	}
	return lagging
}
