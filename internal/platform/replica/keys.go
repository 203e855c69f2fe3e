package replica

// NoteKeys says how many versions of the site's key this replica holds, and which is in use.
// Nothing that it signs without that one is believed, so any other is fitter to lead.
func (g *Group) NoteKeys(held, inUse uint32) {
	g.keys, g.keyInUse = held, inUse
	g.wake()
}

// KeysOf counts the versions that a replica holds. One that is not heard is taken to have
// none beyond that in use, and one whose program does not say to have the same as this one.
func (g *Group) KeysOf(index int) (held uint32, heard bool) {
	switch p := g.peer(index); {
	case p != nil && p.heard == nil:
		return g.keyInUse + 1, false
	case p != nil && p.heard.Fitness.Keys != 0:
		return p.heard.Fitness.Keys, true
	}
	return g.keys, true
}
