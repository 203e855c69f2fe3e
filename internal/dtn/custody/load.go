package custody

import (
	"encoding/binary"

	"lodestar/internal/digest"
	"lodestar/internal/disk"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/message"
	"lodestar/internal/wire"
)

// A relay may start with a million patches. At that size the time goes on cache
// misses, so patches are listed in the order of their stored claims and the two
// are walked together, and each map is filled once, at its final size.

func (n *Node) loadPieces() {
	if n.config.Blobs == nil {
		return
	}
	patches := listPatches(n.config.Blobs)
	n.loadClaims(patches)
	owed := map[*site]int{}
	n.hold.patches = make(map[digest.Short]*patch, len(patches))
	for _, p := range patches {
		n.hold.patches[p.short] = p
		p.pinned = p.space(p.claims.all())
		n.hold.used, n.hold.pinned = n.hold.used+p.space(p.held), n.hold.pinned+p.pinned
		for _, c := range p.claims {
			owed[n.sites[c.Cluster]]++
		}
	}
	for _, s := range n.sites {
		s.owed = make(map[digest.Short]*patch, owed[s])
	}
	for _, p := range patches {
		for _, c := range p.claims {
			if cluster := n.sites[c.Cluster]; cluster != nil {
				cluster.owed[p.short] = p
			}
		}
	}
	n.hold.unchecked = n.self.Role == message.Relay
	n.scrubSoon()
}

// owedTo finds the claims for a cluster that were taken, or loaded, before the
// charter that names it.
func (n *Node) owedTo(cluster contact.Node) map[digest.Short]*patch {
	owed := map[digest.Short]*patch{}
	for _, p := range n.hold.patches {
		if len(p.claims.of(cluster)) > 0 {
			owed[p.short] = p
		}
	}
	return owed
}

// listPatches makes the patches that have pieces, in order of id.
func listPatches(blobs disk.Blobs) (patches []*patch) {
	var p *patch
	blobs.Keys(func(key string) {
		if len(key) != blobKeyLen {
			return
		}
		raw := [blobKeyLen]byte([]byte(key[:blobKeyLen]))
		id, size, index := digest.Sum(raw[:]), binary.BigEndian.Uint64(raw[32:]), int(binary.BigEndian.Uint32(raw[40:]))
		if size > message.MaxPatchSize || index >= message.PieceCount(int64(size)) {
			return
		}
		if p == nil || p.short != id.Short() {
			p = newPatch(id, int64(size))
			patches = append(patches, p)
		}
		if p.id == id {
			p.held.add(index, index+1)
		}
	})
	return patches
}

// loadClaims gives patches their claims on the pieces that are still here.
func (n *Node) loadClaims(patches []*patch) {
	// The patches of one shipment mostly have the same claims.
	const remembered = 1 << 14
	decoded := map[string]claims{}
	var stale disk.Batch
	n.config.KV.Scan(claimPrefix, func(key string, value []byte) bool {
		id := key[len(claimPrefix):]
		for len(patches) > 0 && string(patches[0].id[:8]) < id {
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
		if len(stored) == 0 || len(patches) == 0 || string(patches[0].id[:8]) != id {
			stale.Delete(key)
			return true
		}
		for _, c := range stored {
			if p, pieces := patches[0], c.pieces.and(patches[0].held); len(pieces) > 0 {
				p.claims = append(p.claims, claim{c.bound, pieces})
			}
		}
		return true
	})
	n.config.KV.Write(&stale)
}

func decodeClaims(value []byte) (decoded claims) {
	stored, err := wire.Decode[[]storedClaim](value)
	if err != nil {
		return nil
	}
	for _, c := range stored {
		decoded = append(decoded, claim{c.Bound, c.Pieces.spans()})
	}
	return decoded
}
