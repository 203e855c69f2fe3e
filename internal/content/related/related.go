// Package related finds, among other apps' releases, those whose bytes resemble a
// new app's: programs built from the same libraries, or images on like bases.
//
// It compares fingerprints: the hashes of one in every few thousand 32-byte strings,
// picked by their content, so that the same string is picked wherever it lies.
// It only reads chunks, and stores nothing.
package related

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
)

const (
	// most are chosen, and mostRead are read whole to choose them.
	most, mostRead = 3, 6
	// leastShared keeps a few common strings from making a cluster keep a release.
	leastShared = 32 << 10
)

// Finder keeps a sample of each release, so that only the likeliest are read again. It is safe for concurrent use.
type Finder struct {
	Source release.Source
	// Has reports whether a release is still stored.
	Has func(digest.Sum) bool

	mu      sync.Mutex
	samples map[digest.Sum]sample
}

// Find returns the others that have most in common with target, best first, leaving aside
// the chunks that bases have, and the share of the rest that they hold. An other that cannot be read is passed over.
func (f *Finder) Find(ctx context.Context, target *release.Manifest, bases, others []*release.Manifest) (found []*release.Manifest, share float64, err error) {
	if len(others) == 0 {
		return nil, 0, nil
	}
	wanted, err := fingerprints(ctx, f.Source, portionsOf(target, bases))
	if err != nil || len(wanted)*spacing < leastShared {
		return nil, 0, err
	}
	all := len(wanted)
	type candidate struct {
		*release.Manifest
		sample sample
		shared float64
	}
	var candidates []candidate
	for _, other := range others {
		if s, err := f.sampleOf(ctx, other); err == nil {
			candidates = append(candidates, candidate{Manifest: other, sample: s})
		}
	}
	f.forget()
	least := max(leastShared, int64(len(wanted))*spacing/50)
	// The cluster will open what is chosen, which must be worth its time.
	enough := func(other *release.Manifest) int64 { return max(least, other.Size()/1024) }
	for read := 0; read < mostRead && len(found) < most; read++ {
		for i, c := range candidates {
			candidates[i].shared = float64(common(c.sample.prints, wanted)) * c.sample.weight
		}
		candidates = slices.DeleteFunc(candidates, func(c candidate) bool { return c.shared < float64(enough(c.Manifest))/2 })
		if len(candidates) == 0 {
			break
		}
		slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Or(cmp.Compare(b.shared, a.shared), a.ID().Compare(b.ID())) })
		best := candidates[0].Manifest
		candidates = candidates[1:]
		if its, err := fingerprints(ctx, f.Source, portionsOf(best, nil)); err == nil && int64(common(wanted, its))*spacing >= enough(best) {
			found, wanted = append(found, best), slices.DeleteFunc(wanted, its.has)
		}
	}
	return found, 1 - float64(len(wanted))/float64(all), ctx.Err()
}

func (f *Finder) sampleOf(ctx context.Context, m *release.Manifest) (sample, error) {
	f.mu.Lock()
	s, known := f.samples[m.ID()]
	f.mu.Unlock()
	if known {
		return s, nil
	}
	s, err := takeSample(ctx, f.Source, m)
	if err != nil {
		return s, err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.samples == nil {
		f.samples = map[digest.Sum]sample{}
	}
	f.samples[m.ID()] = s
	return s, nil
}

func (f *Finder) forget() {
	f.mu.Lock()
	defer f.mu.Unlock()
	maps.DeleteFunc(f.samples, func(id digest.Sum, _ sample) bool { return !f.Has(id) })
}
