package replica

import "time"

// A replica that has just loaded a large state needs many seconds more before it can act on it, and is
// cold until then. Its votes count, but another should lead. It must still stand if none does, since only its log may be whole.
const (
	// coldDelay is how much later than a warm peer it stands for election.
	coldDelay = 500 * time.Millisecond
	// warmthSettles lets one that is nearly warm keep the lead, as when all three have started together.
	warmthSettles = time.Second
)

type warmth struct {
	cold    bool
	changed func()
	leads   func() bool
}

// NoteCold says whether this replica would have to finish reading its state before it could do a leader's work.
// A leader never turns cold. What it has just been given to read, its peers will have to read after it.
func (w *warmth) NoteCold(cold bool) {
	if cold != w.cold && (!cold || !w.leads()) {
		w.cold = cold
		w.changed()
	}
}

// defersToWarm reports whether a replica is cold, and a peer that could lead is not.
func defersToWarm(g *Group) bool {
	return g.cold && g.countPeers(func(p *peer) bool { return g.useful(p) && !p.heard.Fitness.Cold }) > 0
}
