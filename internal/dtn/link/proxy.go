package link

import (
	"slices"

	"lodestar/internal/dtn/contact"
)

// The proxy in a node's environment leads over one service whoever dials it. So it belongs to the
// strictest bearer that it works for, unless a seenFrom lets the hub tell them apart.

// CedesProxy reports whether a bearer must do without the environment's proxy, since its bytes would be billed to another.
func (l *Layer) CedesProxy(node contact.Node, id contact.BearerID) bool {
	p := l.trunk(node).bearer(id)
	return p != nil && p.isSite() && slices.ContainsFunc(rivalsForProxy(p), func(b *peer) bool { return b.up && IsTunnel(b.path.address) })
}

// rivalsForProxy lists the site's bearers that have a better claim to the environment's proxy.
func rivalsForProxy(p *peer) (rivals []*peer) {
	for _, terms := range p.Layer.plan.BearersOf(p.self) {
		toldApart := len(terms.SeenFrom)+len(p.terms.SeenFrom) > 0
		if b := p.ownBearer(terms); b != nil && terms.Proxy == "" && terms.Stricter(p.terms) && !toldApart {
			rivals = append(rivals, b)
		}
	}
	return rivals
}

// checkRivals is for a bearer that has taken up a tunnel. It tries each failed rival at once, since the tunnel may
// be the work of a proxy that has just returned, and a standby's next check may be two hours away.
func checkRivals(p *peer) {
	if !p.isSite() || p.terms.Proxy != "" {
		return
	}
	for _, b := range rivalsForProxy(p) {
		if now := p.loop.Elapsed(); b.failed && now >= b.recheckAfter {
			b.path.roused, b.recheckAfter = true, now+b.path.longestGap()
			b.path.calling.Within(0)
		}
	}
}
