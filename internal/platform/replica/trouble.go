package replica

// Trouble is why a replica cannot store entries and vote, as another sees it.
type Trouble uint8

// The troubles.
const (
	Sound Trouble = iota
	OutOfReach
	NotJoined
	DiskStalled
)

// TroubleOf is what this replica knows of any of the three, itself included.
func (g *Group) TroubleOf(index int) Trouble {
	if index == g.index {
		if g.stalled {
			return DiskStalled
		}
		return Sound
	}
	switch p := g.peer(index); {
	case !p.up:
		return OutOfReach
	case !g.running(p):
		return NotJoined
	case p.heard.Stalled:
		return DiskStalled
	}
	return Sound
}
