package outbox

import (
	"fmt"

	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/wire"
)

// A computer that has been replaced starts with no crates. It is not ready until it has copied them:
// whoever then replaced the next one could destroy the last copy of a file that is not home.

// Backlog says which copies this controller has yet to make, or is empty. It asks any node in reach
// that has not said what it holds. Once it has been empty, a new crate counts only after retryAfter,
// so that a controller which keeps up stays ready.
func (d *Dock) Backlog() string {
	if !d.stock.loaded {
		return "the outboxes' files on this disk have yet to be read"
	}
	unheard, asked := false, false
	for _, peer := range d.peers() {
		if keepsCopies := peer.Machine == d.config.Alone; keepsCopies && !d.caughtUp {
			asked, unheard = true, !d.hasTold(peer) || unheard
		}
	}
	if unheard {
		return "another computer has yet to say which of the outboxes' files it has"
	}
	files := 0
	for _, b := range d.boxes {
		for at, needed := range d.needed(b.crates) {
			c := b.crates[at]
			if needed && !c.on(d.self) && !d.isNew(c) {
				files += c.Files
			}
		}
	}
	if files > 0 {
		return fmt.Sprintf("%d of the outboxes' files have yet to be copied here", files)
	}
	d.caughtUp = d.caughtUp || asked
	return ""
}

// isNew reports whether a crate has just been made, so that a controller which keeps up may still be copying it.
func (d *Dock) isNew(c *held) bool {
	return d.caughtUp && d.loop.Elapsed()-c.seen < loop.Wall(d.loop, retryAfter)
}

// Backlog says which second copies this machine has yet to make for a lone controller, or is empty.
func (m *Machine) Backlog() string {
	crates := 0
	for id, o := range m.steps {
		if o.Step == fetch && !m.stock.has(id) {
			crates++
		}
	}
	if crates == 0 {
		return ""
	}
	return fmt.Sprintf("%d crates of the outboxes' files have yet to be copied here", crates)
}

// hasTold reports whether a node in reach has said all that it holds. If not, it asks, once in a session.
func (d *Dock) hasTold(peer lan.Peer) bool {
	s := d.sessions[peer]
	if !s.heard && !s.prompted {
		s.prompted = true
		d.config.Net.Send(peer, lan.Outbox, wire.Encode(order{Tell: true}))
	}
	return s.heard
}
