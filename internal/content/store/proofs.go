package store

import "lodestar/internal/content/release"

// Proofs lets bytes be compared with a store's chunks at the cost of a quick sum.
type Proofs struct{ store *Store }

// Note takes the quick sum of bytes that have since passed a stored chunk's hash.
// In the other order, a bit that flipped between the two would pass from then on.
func (p Proofs) Note(chunk release.Chunk, quick release.QuickSum) {
	p.store.mu.Lock()
	defer p.store.mu.Unlock()
	if at, ok := p.store.chunks[chunk.Sum]; ok {
		at.quick, at.proven = quick, true
		p.store.chunks[chunk.Sum] = at
	}
}

// Matches reports whether data is a chunk's. It hashes only what has not been noted.
func (p Proofs) Matches(chunk release.Chunk, data []byte) bool {
	p.store.mu.Lock()
	at := p.store.chunks[chunk.Sum]
	p.store.mu.Unlock()
	quick := release.QuickSumOf(data)
	if at.proven && at.quick == quick && int(chunk.Size) == len(data) {
		return true
	}
	if !chunk.Is(data) {
		return false
	}
	p.Note(chunk, quick)
	return true
}
