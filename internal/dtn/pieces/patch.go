package pieces

import (
	"encoding/binary"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/span"
	"lodestar/internal/protocol/message"
)

// Patch is one that this node holds pieces of, or that a cluster wants.
type Patch struct {
	ID    digest.Sum
	Short digest.Short
	Size  int64
	Count int
	// Held pieces are durable; the ground holds all. Arriving ones are not yet.
	Held, arriving span.Set
	// Claims may be released, but their pieces are never evicted.
	Claims Claims
	pinned int64
	Wanted map[contact.Node]message.Priority
	Team   string
	// Touched orders patches by their latest use.
	Touched uint64
	// At a cluster: its target is here, or it did not apply.
	Built, Rejected bool
	// Lingers is set at a cluster while it keeps the pieces of a patch that was recalled.
	Lingers bool
}

func newPatch(id digest.Sum, size int64) *Patch {
	return &Patch{ID: id, Short: id.Short(), Size: size, Count: message.PieceCount(size)}
}

func (p *Patch) Want(cluster contact.Node, priority message.Priority) {
	if p.Wanted == nil {
		p.Wanted = map[contact.Node]message.Priority{}
	}
	if was, ok := p.Wanted[cluster]; !ok || priority < was {
		p.Wanted[cluster] = priority
	}
}

// BlobKey says enough that pieces can be listed without reading them.
func (p *Patch) BlobKey(index int) string {
	key := binary.BigEndian.AppendUint64(p.ID[:], uint64(p.Size))
	return string(binary.BigEndian.AppendUint32(key, uint32(index)))
}

const blobKeyLen = len(digest.Sum{}) + 8 + 4

// Space is the disk that some pieces of a patch take.
func (p *Patch) Space(pieces span.Set) int64 {
	return Bytes(p.Size, pieces) + int64(pieces.Count())*Overhead
}

// Unasked is the priority at which a patch that is sent ahead is wanted.
const Unasked = message.Bulk + 1

// Priority is the best at which any cluster wants the patch, and Unasked if none does.
func (p *Patch) Priority() message.Priority {
	best := Unasked
	for _, priority := range p.Wanted {
		best = min(best, priority)
	}
	return best
}

// Bytes is the size of some pieces of a patch.
func Bytes(size int64, pieces span.Set) (total int64) {
	for _, r := range pieces {
		total += min(size, int64(r.Hi)*message.PieceSize) - min(size, int64(r.Lo)*message.PieceSize)
	}
	return total
}

// Unheld is those of some pieces that are neither here nor on their way to the disk.
func (p *Patch) Unheld(some span.Set) span.Set { return some.Minus(p.Held).Minus(p.arriving) }
