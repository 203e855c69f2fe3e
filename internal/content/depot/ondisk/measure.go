package ondisk

import (
	"context"
	"fmt"
	"slices"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/patch"
	"lodestar/internal/content/patch/guess"
	"lodestar/internal/content/patch/guess/makeup"
	"lodestar/internal/content/release"
)

// Measure implements depot.Ground.
func (g *Ground) Measure(id digest.Sum, bases []digest.Sum, done func(depot.Measured, error)) {
	var measured depot.Measured
	var err error
	g.config.Loop.Go(func() { measured, err = g.measure(id, bases) }, func() { done(measured, err) })
}

// Compare implements depot.Ground.
func (g *Ground) Compare(id digest.Sum, bases []digest.Sum, done func([]int64)) {
	added := slices.Repeat([]int64{release.MaxSize}, len(bases))
	g.config.Loop.Go(func() {
		target, err := g.baseManifest(g.ctx, id)
		if err != nil {
			return
		}
		for i, baseID := range bases {
			if base, err := g.baseManifest(g.ctx, baseID); err == nil {
				added[i] = target.UniqueSize(base)
			}
		}
	}, func() { done(added) })
}

func (g *Ground) measure(id digest.Sum, bases []digest.Sum) (depot.Measured, error) {
	target, err := g.store.Manifest(id)
	if err != nil {
		return depot.Measured{}, fmt.Errorf("%w: %w", depot.ErrAbsent, err)
	}
	size := target.UniqueSize()
	m := depot.Measured{Size: size, Added: slices.Repeat([]int64{size}, len(bases)), Guesses: make([]int64, len(bases)), Makeups: make([]makeup.Shares, len(bases))}
	manifests, nearest := make([]*release.Manifest, len(bases)), -1
	for i, baseID := range bases {
		if manifests[i], err = g.baseManifest(g.ctx, baseID); err != nil {
			continue
		}
		// A base that lacks nothing, as after a canary, says nothing about the others.
		m.Added[i] = target.UniqueSize(manifests[i])
		if m.Added[i] > 0 && (nearest < 0 || m.Added[i] < m.Added[nearest]) {
			nearest = i
		}
	}
	// A guess reads all that changed, so that of the nearest base stands for the others.
	var upgrade, install guess.Found
	if slices.Contains(manifests, nil) {
		install = g.guess(target, nil, size)
		m.Largest = costsOf(install.Largest)
	}
	if nearest >= 0 {
		upgrade = g.guess(target, manifests[nearest], m.Added[nearest])
		m.Largest = costsOf(upgrade.Largest)
	}
	for i, base := range manifests {
		switch {
		case base == nil:
			m.Guesses[i], m.Makeups[i] = install.Bytes, install.Makeup
		case m.Added[i] == 0:
			m.Guesses[i] = guess.Least
		default:
			m.Guesses[i], m.Makeups[i] = depot.Work{Changed: m.Added[nearest], Guess: upgrade.Bytes}.Scaled(m.Added[i]), upgrade.Makeup
		}
	}
	g.foresight.awaitReading(id)
	return m, nil
}

// baseManifest asks the other replicas for one that is not here yet, or a replica
// that is behind would count every byte of an upgrade as new.
func (g *Ground) baseManifest(ctx context.Context, id digest.Sum) (*release.Manifest, error) {
	m, err := g.store.Manifest(id)
	if err == nil || id.IsZero() {
		return m, err
	}
	for peer := range g.sources(ctx, id) {
		if m, err = g.pullManifest(ctx, peer, id); err == nil {
			break
		}
	}
	return m, err
}

// guess falls back on the changed chunks, since a base may be only partly here.
func (g *Ground) guess(target, base *release.Manifest, changed int64) guess.Found {
	if found, ok := g.foresight.guessed(target, base); ok {
		return found
	}
	found, err := guess.Survey(g.ctx, target, base, g.store)
	if err != nil {
		return guess.Found{Bytes: changed}
	}
	return found
}

func costsOf(costs []patch.Cost) (same []depot.Cost) {
	for _, cost := range costs {
		same = append(same, depot.Cost{Path: cost.Path, Bytes: cost.Bytes, Why: cost.Why})
	}
	return same
}
