package depot

import (
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
)

// leastPart is 33 ms of a gigabit link. Each part costs the ground a commit, and a shipment about 80 bytes.
const leastPart = 16 * message.PieceSize

// PartAfter is the size of the part that follows so many bytes of a patch, unless the patch ends sooner. Parts
// grow, so 300 GB have under a hundred. Where they end depends on nothing else, so a patch that is made again has the same.
func PartAfter(bytes int64) int64 {
	return max(leastPart, bytes/6/message.PieceSize*message.PieceSize)
}

// PartKey is that of the part after some others, given the id that it has in the clear. It depends on all before it, the
// first of which names the target. A cluster that has used up a part would take the like part of another patch to have come.
func (o Order) PartKey(before message.Patch, plain digest.Sum) message.PatchKey {
	return o.KeyFor(digest.Of(append(append(before.ID[:], plain[:]...), byte(o.Effort))))
}

// ReadParts reads, in the clear, the pieces of a patch that is cut. latest gives it as far as it is
// known, and carried the reader of one part. Past the end of a patch with no More, each piece is empty.
func ReadParts(latest func() message.Patch, carried func(message.Patch) PieceReader) PieceReader {
	return func(index int) ([]byte, bool) {
		patch := latest()
		for _, part := range patch.Parts {
			if index < message.PieceCount(part.Size) {
				return carried(message.Patch{ID: part.ID, Size: part.Size}).Decrypted(part.Key)(index)
			}
			index -= message.PieceCount(part.Size)
		}
		return nil, !patch.More
	}
}
