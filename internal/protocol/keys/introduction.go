package keys

import (
	"crypto/ed25519"
	"slices"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

// A site may have been away since before a relay was added, and its next contacts all be
// with that relay. It could then not hear the charter that has the relay's key. So a relay
// carries an introduction: its exchange key, and the authority's signature on that.

const exchangeSize = 32

// Introduction is a relay's.
func (a Authority) Introduction(relay spec.Site) []byte {
	public := a.withKeys(message.Member{Node: relay.Node, Name: relay.Name, Role: message.Relay}, relay.KeyVersion).Keys.Exchange
	return append(public[:], ed25519.Sign(a.key(), introduced(relay.Node, public[:]))...)
}

func introduced(node contact.Node, exchange []byte) []byte {
	return wire.Encode([]any{"introduction", node, exchange})
}

// Meet reports whether an introduction is the node's. LinkKey then knows that node
// until the next charter. Nothing else does, so it can bring only what others signed.
func (r *Ring) Meet(node contact.Node, introduction []byte) bool {
	known := r.known.Load()
	if len(introduction) != exchangeSize+ed25519.SignatureSize || slices.Contains(known.retired, node) {
		return false
	}
	public, signature := introduction[:exchangeSize], introduction[exchangeSize:]
	if !ed25519.Verify(r.private.Authority[:], introduced(node, public), signature) {
		return false
	}
	known.met.Store(node, slices.Clone(public))
	return true
}
