package cluster

import (
	"fmt"
	"slices"
	"time"

	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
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
		next, place := m.keeper.Site().Voters, 0
		for _, peer := range m.keeper.InReach() {
			if node, _ := m.keeper.Node(peer); !peer.Machine && !node.Stalled && next.Place(peer.Index) < 0 {
				next, place = next.Replace(place, peer.Index), place+1
			}
		}
		if _, write := m.keeper.Quorums(); write && m.keeper.AllVoterless() && place > 0 {
			m.config.Loop.Log().Warn("the standbys replace silent controllers", "voters", next.Holders)
			// Taking a place is a restart, after which the silent keepers could be too many.
			answering := slices.DeleteFunc(m.keeper.Site().Newest().Members(), func(peer lan.Peer) bool { _, ok := m.keeper.Node(peer); return !ok })
			m.keeper.Change(rosterOf(answering), func() { m.keeper.Record(known.Value{Site: &known.Site{Voters: next}}, func() {}) })
		}
		m.changed("")
	})
}

// standbys lists the controllers that hold no place.
func (c *Controller) standbys() (numbers []int) {
	for number := range c.config.Member.config.Count {
		if c.keeper.Site().Voters.Place(number) < 0 {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// promote gives the place of a voter that has long been silent to a standby. It
// takes only the keepers' quorums, so a controller with no leader can do it too.
func (m *membership) promote() {
	c, now := m.c, m.c.loop.Elapsed()
	current := c.keeper.Site().Voters
	spare := slices.DeleteFunc(c.standbys(), func(number int) bool { return !m.works(lan.Replica(number)) })
	for place := range lan.Replicas {
		holder := current.Holder(place)
		since, silent := m.silent[holder]
		if _, answers := c.keeper.Node(lan.Replica(holder)); answers || c.holdings.peers[place] != nil {
			delete(m.silent, holder)
			continue
		} else if !silent {
			since, m.silent[holder] = now, now
		}
		_, write := c.keeper.Quorums()
		if left := since + replacePatience(c.loop) - now; left > 0 {
			m.alarm.Within(left)
		} else if len(spare) > 0 && write && !m.promoting && (c.established || c.role == order.Leaderless) {
			m.promoting = true
			c.loop.Log().Warn("a standby replaces a silent controller", "silent", holder, "standby", spare[0])
			c.keeper.Record(known.Value{Site: &known.Site{Voters: current.Replace(place, spare[0])}}, func() {
				m.promoting = false
				m.soon()
			})
		}
	}
}

// fewestKeys counts the signing keys that are held by every controller that may come to lead.
func (c *Controller) fewestKeys() uint32 {
	own := c.config.Member.config
	fewest := own.Keys
	for number := range own.Count {
		if node, answers := c.keeper.Node(lan.Replica(number)); answers && number != own.Number {
			fewest = min(fewest, node.Keys)
		} else if place := c.keeper.Site().Voters.Place(number); !answers && place >= 0 { // it is down, or has no keeper
			held, _ := c.group.KeysOf(place)
			fewest = min(fewest, held)
		}
	}
	return fewest
}

// describeControllers says which are out of reach, by their own numbers.
func (c *Controller) describeControllers(report *message.Report) {
	current := c.keeper.Site().Voters
	for place, peer := range c.holdings.peers {
		if peer == nil && place != c.place {
			report.ControllersDown.Add(current.Holder(place))
		}
		if place != c.place {
			report.Level = min(report.Level, max(c.level, c.holdings.levels[place]))
		}
	}
	// They are about to go back to the installed program, whose level is unknown.
	if a := c.apps[spec.SelfApp]; a != nil && a.Record.Target() == nil && c.mayRunUpgrade() {
		report.Level = min(report.Level, c.level)
	}
	for _, number := range c.standbys() {
		report.Standbys.Add(number)
		if _, answers := c.keeper.Node(lan.Replica(number)); !answers {
			report.ControllersDown.Add(number)
			report.Problems = append(report.Problems, fmt.Sprintf("controller %d is out of reach, and cannot stand by; the voters are %d, %d and %d",
				number, current.Holder(0), current.Holder(1), current.Holder(2)))
		}
	}
}

// mayRunUpgrade reports whether a voter or an agent may be running another program than its installed one.
func (c *Controller) mayRunUpgrade() bool {
	for index, m := range c.machines {
		if (m.Upgraded || !m.Told) && !c.controls.retired(index) {
			return true
		}
	}
	return slices.Contains(c.holdings.upgraded[:], true)
}
