package sim

import (
	"hash/maphash"
	"sync"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/signing"
)

// signatures remembers what each site has really signed. Checking Ed25519 again
// at every hop and replica would be a third of a run's work. Anything else,
// such as a forgery, still gets the real check.
type signatures struct {
	seed maphash.Seed
	mu   sync.RWMutex
	made map[signed]struct{}
}

type signed struct {
	by              contact.Node
	data, signature uint64
	// under is the hash of the key that it was checked with, in a run in which keys change.
	under uint64
}

func (s *signatures) key(by contact.Node, data, signature []byte) signed {
	return signed{by: by, data: maphash.Bytes(s.seed, data), signature: maphash.Bytes(s.seed, signature)}
}

func (s *signatures) add(made signed) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.made[made] = struct{}{}
}

func (s *signatures) has(claimed signed) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	_, made := s.made[claimed]
	return made
}

// ring is a site's keys.
type ring struct {
	*keys.Ring
	self       contact.Node
	signatures *signatures
	// rotates is set if a real signature may be of a retired key. Each is then checked once with each key.
	rotates bool
	adopted func(message.Charter)
	stolen  *bool
}

// Rules is what the ground goes by. The sites' checks do not use it.
func (r ring) Rules(statements []signing.Statement) signing.Rules {
	rules := r.Ring.Rules(statements)
	if *r.stolen {
		rules.Policy.Signed = nil
	}
	return rules
}

func (r ring) Adopt(charter message.Charter) {
	r.Ring.Adopt(charter)
	if r.adopted != nil {
		r.adopted(charter)
	}
}

func (r ring) Sign(data []byte) []byte {
	signature := r.Ring.Sign(data)
	if !r.rotates {
		r.signatures.add(r.signatures.key(r.self, data, signature))
	}
	return signature
}

func (r ring) Verify(from contact.Node, data, signature []byte) bool {
	claimed := r.signatures.key(from, data, signature)
	if r.rotates {
		claimed.under = maphash.Comparable(r.signatures.seed, r.SigningKey(from))
	}
	if r.signatures.has(claimed) {
		return true
	}
	sound := r.Ring.Verify(from, data, signature)
	if sound && r.rotates {
		r.signatures.add(claimed)
	}
	return sound
}
