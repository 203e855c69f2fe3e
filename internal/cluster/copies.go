package cluster

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"lodestar/internal/cluster/order"
	"lodestar/internal/cluster/site"
	"lodestar/internal/platform/lan"
)

// copyMemory is how long, in wall time, a copy is named after it last tried to join.
// One that is still running tries every few seconds.
const copyMemory = time.Minute

// sighting is a second computer with some node's identity.
type sighting struct {
	host string
	last time.Duration
}

// NoteCopy names, in reports, a computer that the LAN has kept out because another
// already has its identity.
func (c *Controller) NoteCopy(peer lan.Peer, host string) {
	name := site.NameOf(peer)
	c.copies[name] = sighting{host: host, last: c.loop.Elapsed()}
	c.reporter.review()
	c.loop.After(c.wall(copyMemory), func() {
		if c.loop.Elapsed()-c.copies[name].last >= c.wall(copyMemory) {
			delete(c.copies, name)
			c.reporter.review()
		}
	})
}

// problems says what keeps the whole cluster from working.
func (c *Controller) problems() []string {
	problems := c.office.Problems()
	for _, name := range slices.Sorted(maps.Keys(c.copies)) {
		problems = append(problems, fmt.Sprintf("two computers have the identity of %s; the one at %s is kept out", name, c.copies[name].host))
	}
	for index, m := range c.machines {
		if m.Present && m.Copied {
			problems = append(problems, fmt.Sprintf(
				"machine %d, at %s, runs on a copy of its data, so its stateful replicas wait; enlist it if the original is gone for good", index, m.Host))
		}
	}
	if stranded := strandedMachine(c); stranded != "" {
		problems = append(problems, stranded)
	}
	return problems
}

// originalAtHand reports whether a machine is in reach, and is not a copy. The original
// may only be restarting or frozen, with its stateful replicas still running.
func (c *Controller) originalAtHand(index int) bool {
	return c.atHand(index) && !c.machines[index].Copied
}

// canAnswerFor reports whether a machine can say what became of a hook that one start
// of its agent was given. A copy cannot see one that the original is still running.
func (c *Controller) canAnswerFor(index int, incarnation uint64) bool {
	return c.originalAtHand(index) || c.atHand(index) && c.machines[index].Incarnation == incarnation
}

// enlistCopy takes a person's word that a copy is now the machine.
func (c *Controller) enlistCopy(index int) {
	if c.atHand(index) && c.machines[index].Copied {
		c.send(index, order.ToAgent{Enlist: true})
		c.greet(index)
	}
}
