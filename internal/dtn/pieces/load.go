package pieces

import (
	"encoding/binary"
	"strings"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/platform/disk"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// A relay may start with a million patches. At that size the time goes on cache
// misses, so patches are listed in the order of their stored claims and the two
// are walked together, and each map is filled once, at its final size.

func (s *Store) load() {
	if s.config.Blobs == nil {
		return
	}
	patches := s.listPatches()
	s.loadClaims(patches)
	owed := map[contact.Node]int{}
	s.patches = make(map[digest.Short]*Patch, len(patches))
	for _, p := range patches {
		s.patches[p.Short] = p
		p.pinned = p.Space(p.Claims.all())
		s.Used, s.Pinned = s.Used+p.Space(p.Held), s.Pinned+p.pinned
		for _, c := range p.Claims {
			owed[c.Cluster]++
		}
	}
	for cluster, count := range owed {
		s.owed[cluster] = make(map[digest.Short]*Patch, count)
	}
	for _, p := range patches {
		for _, c := range p.Claims {
			s.index(p, c.Cluster)
		}
	}
	s.unchecked = s.config.Role == message.Relay
	s.scrubSoon()
}

// listPatches makes the patches that have pieces, in order of id. It notes the parts of files on its way.
func (s *Store) listPatches() (patches []*Patch) {
	var p *Patch
	s.config.Blobs.Keys(func(key string) {
		if part, ok := strings.CutPrefix(key, partPrefix); ok {
			s.parts = append(s.parts, part)
			s.countPart(part, 1)
			return
		}
		if len(key) != blobKeyLen {
			return
		}
		raw := [blobKeyLen]byte([]byte(key[:blobKeyLen]))
		id, size, index := digest.Sum(raw[:]), binary.BigEndian.Uint64(raw[32:]), int(binary.BigEndian.Uint32(raw[40:]))
		if size > message.MaxPatchSize || index >= message.PieceCount(int64(size)) {
			return
		}
		if p == nil || p.Short != id.Short() {
			p = newPatch(id, int64(size))
			patches = append(patches, p)
		}
		if p.ID == id {
			p.Held.Add(index, index+1)
		}
	})
	return patches
}

// loadClaims gives patches their claims on the pieces that are still here.
func (s *Store) loadClaims(patches []*Patch) {
	// The patches of one shipment mostly have the same claims.
	const remembered = 1 << 14
	decoded := map[string]Claims{}
	var stale disk.Batch
	s.config.KV.Scan(claimPrefix, func(key string, value []byte) bool {
		id := key[len(claimPrefix):]
		for len(patches) > 0 && string(patches[0].ID[:8]) < id {
			patches = patches[1:]
		}
		stored, known := decoded[string(value)]
		if !known {
			if len(decoded) == remembered {
				clear(decoded)
			}
			stored = decodeClaims(value)
			decoded[string(value)] = stored
		}
		if len(stored) == 0 || len(patches) == 0 || string(patches[0].ID[:8]) != id {
			stale.Delete(key)
			return true
		}
		for _, c := range stored {
			if p, pieces := patches[0], c.Pieces.And(patches[0].Held); len(pieces) > 0 {
				p.Claims = append(p.Claims, Claim{c.Bound, pieces})
			}
		}
		return true
	})
	s.config.KV.Write(&stale)
}

func decodeClaims(value []byte) (decoded Claims) {
	stored, err := wire.Decode[[]storedClaim](value)
	if err != nil {
		return nil
	}
	for _, c := range stored {
		decoded = append(decoded, Claim{c.Bound, c.Pieces.Set()})
	}
	return decoded
}
