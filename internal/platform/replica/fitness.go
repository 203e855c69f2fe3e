package replica

import (
	"cmp"
	"maps"
	"math"
	"time"

	"go.etcd.io/raft/v3"

	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop"
)

// A leader does more than order the log: it stores releases, transmits, and
// directs the machines. Each replica reports how well it could, and a leader gives
// way to a fitter one. Only a difference counts, so what ails all three moves nothing.
const (
	// failureMemory is how long a failure to store counts, unless a success follows.
	failureMemory = 10 * time.Minute
	// A replica that was not heard may try again after a fleet time that grows fourfold between these.
	// Each new leader begins its bundles afresh, so frequent turns would stop the thin links that work.
	firstIgnored, longestIgnored = 2 * time.Hour, 48 * time.Hour
	// reachSettles is longer than replicas differ in noticing that a machine has come or gone.
	reachSettles = 10 * time.Second
	// handOverPatience is how long proposals are refused for a successor to catch up.
	handOverPatience = 2 * time.Second
	// A replica that has given way does not again for a rest, which doubles between these.
	firstRest, longestRest = 5 * time.Second, 10 * time.Minute
)

// fitness is what a replica reports of its ability to lead.
type fitness struct {
	// Known is false from a replica of the first level.
	Known   bool `cbor:"1,keyasint,omitempty"`
	Failing bool `cbor:"2,keyasint,omitempty"`
	// Deaf counts neighbours, and Machines the agents in reach.
	Deaf     int `cbor:"3,keyasint,omitempty"`
	Machines int `cbor:"4,keyasint,omitempty"`
	// Ignored counts the neighbours that did not hear it when it led. That may be the link's
	// fault and not its own, so it only breaks ties, and gives each replica a turn.
	Ignored int `cbor:"5,keyasint,omitempty"`
	// Keys counts the versions of the site's key that it holds, and Keyless is set if the one in use is not among them.
	Keys    uint32 `cbor:"6,keyasint,omitempty"`
	Keyless bool   `cbor:"7,keyasint,omitempty"`
	// Cold is as NoteCold gave it.
	Cold bool `cbor:"8,keyasint,omitempty"`
}

// cutOff reports whether a replica reaches under half as many machines as another does.
func (f fitness) cutOff(most int) bool { return 2*f.Machines < most }

func (f fitness) handicap(most int) int {
	if f.Keyless { // no link serves it at all
		return math.MaxInt32
	}
	handicap := f.Deaf
	for _, ails := range []bool{f.Failing, f.Cold, f.cutOff(most)} {
		if ails {
			handicap++
		}
	}
	return handicap
}

// ability is what this replica has found out about itself. Times are the loop's Elapsed.
type ability struct {
	failingUntil time.Duration
	machines     int
	// keys is 0 until it is told.
	keys, keyInUse uint32
	hearing
	warmth
	// These are by neighbour.
	ignoredUntil, ignoredFor map[uint64]time.Duration
	lastLed                  time.Duration

	// cutOffAt has, for each replica that reaches few of the machines, when that will have lasted long enough to count.
	cutOffAt map[int]time.Duration
	// troubles are those that onTrouble has been called for.
	troubles  [lan.Replicas]Trouble
	onTrouble func()

	// outranked is set, with outrankedSince, while this replica leads and another is fitter.
	outranked      bool
	outrankedSince time.Duration
	gaveWay        time.Duration
	rest           time.Duration
	reconsider     *loop.Alarm
}

func newAbility(g *Group) ability {
	return ability{
		hearing:      newHearing(g.loop),
		warmth:       warmth{changed: g.wake, leads: func() bool { return g.route.leader() == g.index }},
		ignoredUntil: map[uint64]time.Duration{}, ignoredFor: map[uint64]time.Duration{}, cutOffAt: map[int]time.Duration{},
		reconsider: loop.NewAlarm(g.loop, g.wake),
	}
}

// NoteStored takes the outcome of storing something outside the log. An error
// that is not the disk's says nothing.
func (g *Group) NoteStored(err error) {
	switch {
	case disk.Failed(err):
		g.failingUntil = g.loop.Elapsed() + g.wall(failureMemory)
		g.wake()
	case err == nil && g.failingUntil != 0:
		g.failingUntil = 0
		g.wake()
	}
}

// NoteIgnored says whether a neighbour fails to hear this replica.
func (g *Group) NoteIgnored(neighbour uint64, ignored bool) {
	if !ignored {
		delete(g.ignoredUntil, neighbour)
		delete(g.ignoredFor, neighbour)
	} else if g.ignoredUntil[neighbour] == 0 {
		// It is not prolonged, so that the replicas' turns come together and leave a long calm.
		g.ignoredFor[neighbour] = min(max(4*g.ignoredFor[neighbour], firstIgnored), longestIgnored)
		g.ignoredUntil[neighbour] = g.loop.Elapsed() + g.ignoredFor[neighbour]
	}
	g.wake()
}

// forgetTroubles ends what is too old to count, and wakes for the next.
func (g *Group) forgetTroubles() {
	now := g.loop.Elapsed()
	if g.failingUntil <= now {
		g.failingUntil = 0
	}
	next := g.failingUntil
	for _, troubles := range []map[uint64]time.Duration{g.deafUntil, g.ignoredUntil} {
		maps.DeleteFunc(troubles, func(_ uint64, until time.Duration) bool { return until <= now })
		for _, until := range troubles {
			next = min(cmp.Or(next, until), until)
		}
	}
	if next != 0 {
		g.reconsider.Within(next - now)
	}
}

func (g *Group) fitness() fitness {
	return fitness{
		Known: true, Failing: g.failingUntil != 0, Deaf: len(g.deafUntil), Machines: g.machines, Ignored: len(g.ignoredUntil),
		Keys: g.keys, Keyless: g.keys != 0 && g.keys <= g.keyInUse, Cold: g.cold,
	}
}

func (g *Group) mostMachines() int {
	most := g.machines
	for _, p := range g.peers {
		if p.heard != nil {
			most = max(most, p.heard.Fitness.Machines)
		}
	}
	return most
}

// fitter finds the peer that would lead best, if that is better than this replica does.
func (g *Group) fitter() (best *peer) {
	bar, most := g.fitness(), g.mostMachines()
	for _, p := range g.peers {
		if !g.useful(p) || !p.heard.Fitness.Known {
			continue
		}
		if f := p.heard.Fitness; cmp.Or(f.handicap(most)-bar.handicap(most), bar.Machines-f.Machines, f.Ignored-bar.Ignored) < 0 {
			best, bar = p, f
		}
	}
	return best
}

// giveWay hands the lead to a fitter replica.
func (g *Group) giveWay() {
	g.forgetTroubles()
	now := g.loop.Elapsed()
	var successor *peer
	if g.node != nil && g.route.leader() == g.index {
		g.lastLed, successor = now, g.fitter()
	}
	if outranked := successor != nil; outranked != g.outranked {
		g.outranked, g.outrankedSince = outranked, now
	}
	if successor == nil {
		return
	}
	due, own := g.gaveWay+g.rest, g.fitness()
	if !own.Failing && !own.Keyless && own.Deaf == 0 && own.Ignored == 0 {
		settles := reachSettles
		if own.Cold {
			settles = warmthSettles
		}
		due = max(due, g.outrankedSince+g.wall(settles))
	}
	if now < due {
		g.reconsider.Within(due - now)
		return
	}
	if now-g.gaveWay > 2*g.wall(longestRest) {
		g.rest = 0
	}
	g.gaveWay, g.rest = now, min(max(2*g.rest, g.wall(firstRest)), g.wall(longestRest))
	g.log.Warn("giving way to a fitter replica", "to", successor.index, "diskFails", own.Failing, "lacksKey", own.Keyless, "deafTo", own.Deaf, "ignoredBy", own.Ignored, "machines", own.Machines, "stillLoading", own.Cold)
	node := g.node
	node.TransferLeader(raftID(successor.index))
	// With no ticks Raft never gives a transfer up, unless it is told to pass the lead to itself.
	g.loop.After(g.wall(handOverPatience), func() {
		if g.node == node && node.BasicStatus().LeadTransferee != raft.None {
			node.TransferLeader(raftID(g.index))
		}
		g.wake()
	})
}
