package replica

// Trouble is why a replica cannot store entries and vote, or should not lead, as another sees it.
type Trouble uint8

// The troubles.
const (
	Sound Trouble = iota
	OutOfReach
	NotJoined
	DiskStalled
	// With these it still votes.
	DiskFailing
	Deaf
	CutOffFromMachines
	Keyless
)

// Votes reports whether the replica still counts towards a majority.
func (t Trouble) Votes() bool { return t == Sound || t >= DiskFailing }

func (t Trouble) String() string {
	return [...]string{
		"", "it is out of the other replicas' reach", "it has not rejoined the other replicas", "its disk takes no writes",
		"it could not store a release; its disk may be full", "it does not hear a link that the others do", "it reaches few of the machines that the others do",
		"it lacks the site's key; approve its own if `lodestar keys` shows that as pending, or else install its new keys file, and restart it",
	}[t]
}

// TroubleOf is what this replica knows of any of the three, itself included.
func (g *Group) TroubleOf(index int) Trouble {
	stalled, fit := g.stalled, g.fitness()
	if p := g.peer(index); p != nil {
		switch {
		case !p.up:
			return OutOfReach
		case !g.running(p):
			return NotJoined
		}
		stalled, fit = p.heard.Stalled, p.heard.Fitness
	}
	switch {
	case stalled:
		return DiskStalled
	case fit.Keyless:
		return Keyless
	case fit.Deaf > 0:
		return Deaf
	case fit.Failing:
		return DiskFailing
	case g.cutOffAt[index] != 0 && g.cutOffAt[index] <= g.loop.Elapsed():
		return CutOffFromMachines
	}
	return Sound
}

// OnTrouble registers a callback for each change in what TroubleOf says.
func (g *Group) OnTrouble(changed func()) { g.onTrouble = changed }

// reviewTroubles gives a replica reachSettles to reach the machines, which dial each one in their own time after a restart.
func (g *Group) reviewTroubles() {
	now, most, before := g.loop.Elapsed(), g.mostMachines(), g.troubles
	for index := range g.troubles {
		cutOff := g.fitness().cutOff(most)
		if p := g.peer(index); p != nil {
			cutOff = p.heard != nil && p.heard.Fitness.cutOff(most)
		}
		if !cutOff {
			delete(g.cutOffAt, index)
		} else if g.cutOffAt[index] == 0 {
			g.cutOffAt[index] = now + g.wall(reachSettles)
		}
		if at := g.cutOffAt[index]; at > now {
			g.reconsider.Within(at - now)
		}
		g.troubles[index] = g.TroubleOf(index)
	}
	if g.troubles != before && g.onTrouble != nil {
		g.onTrouble()
	}
}

// NoteStuck says whether some work keeps failing here, for a cause that may be this
// replica's own. It counts as one more neighbour that does not hear it, and none has number 0.
func (g *Group) NoteStuck(stuck bool) { g.NoteIgnored(0, stuck) }
