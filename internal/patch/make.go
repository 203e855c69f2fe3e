package patch

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"lodestar/internal/patch/delta"
	"lodestar/internal/patch/mix"
	"lodestar/internal/patch/offheap"
	"lodestar/internal/patch/ordered"
	"lodestar/internal/patch/scratch"
	"lodestar/internal/release"
)

// Effort is how much time to trade for bytes.
type Effort uint8

// The efforts.
const (
	Best Effort = iota
	// Fast is for a contact that is about to open.
	Fast
)

// MakeOptions are Make's settings. The zero value makes a first install at Best effort.
type MakeOptions struct {
	// Base is the release to upgrade from, or nil.
	Base *release.Manifest
	// Others are further releases that the receiver holds. Only those that save bytes are used.
	Others []*release.Manifest
	Effort Effort
	// Memory is for the units being encoded, and may be shared with other calls.
	// Nil means 640 MiB. It does not affect the patch.
	Memory *Budget
	// TempDir holds what is inflated. "" means the system's.
	TempDir string
}

// Make writes the patch that leads to target, and returns the releases that it
// needs, Base first. source must serve the chunks of all of them. The bytes
// written depend on the releases and the effort alone.
func Make(ctx context.Context, w io.Writer, target *release.Manifest, source release.Source, o MakeOptions) ([]*release.Manifest, error) {
	bases := chooseBases(target, o.Base, o.Others)
	header := Header{Target: target.ID().Short()}
	m := &maker{forest: forest{ctx: ctx, source: source, roots: []*node{newRoot(0, target.Entries()).filled()}}, effort: o.Effort, hasBase: o.Base != nil}
	var first *release.Manifest
	for _, base := range bases {
		first, header.Bases = cmp.Or(first, base), append(header.Bases, base.ID().Short())
		m.roots = append(m.roots, newRoot(len(m.roots), base.Entries()).filled())
	}
	if _, err := w.Write(header.encode()); err != nil {
		return nil, err
	}
	if err := writeListing(ctx, w, target, first, m.deltaOptions(1, 8)); err != nil {
		return nil, err
	}
	m.store = scratch.New(o.TempDir, maxScratch)
	return bases, errors.Join(m.write(w, cmp.Or(o.Memory, NewBudget(640<<20))), m.store.Close())
}

// chooseBases adds to base, most useful first, the others that hold enough of what is still missing.
func chooseBases(target, base *release.Manifest, others []*release.Manifest) (bases []*release.Manifest) {
	// Needing a release keeps the cluster from deleting it, which a few bytes do not justify.
	const leastSaving = 16 << 10
	if base != nil {
		bases = append(bases, base)
	}
	if len(others) == 0 {
		return bases
	}
	missing := map[release.Chunk]int{} // to the last round and release that counted it
	for _, chunk := range target.Chunks() {
		missing[chunk] = 0
	}
	for chosen, visit := base, 0; ; {
		if chosen != nil {
			for _, chunk := range chosen.Chunks() {
				delete(missing, chunk)
			}
		}
		chosen = nil
		most := int64(leastSaving)
		for _, other := range others {
			visit++
			var saving int64
			for _, chunk := range other.Chunks() {
				if seen, ok := missing[chunk]; ok && seen != visit {
					missing[chunk], saving = visit, saving+int64(chunk.Size)
				}
			}
			if saving > most || saving == most && chosen != nil && other.ID().Compare(chosen.ID()) < 0 {
				chosen, most = other, saving
			}
		}
		if chosen == nil || len(bases) == maxBases {
			return bases
		}
		bases = append(bases, chosen)
	}
}

type maker struct {
	forest
	effort  Effort
	hasBase bool
}

// deltaOptions gives a unit its share, part over whole, of the slow coder's time.
func (m *maker) deltaOptions(part, whole int64) delta.Options {
	// The slow coder takes about two seconds of one core for each MiB, at both ends.
	const least, quickAbove = 32 << 10, 1 << 30
	total := int64(32 << 20)
	if m.effort == Fast {
		total = 512 << 10
	} else if whole > 64<<20 {
		total = 20 << 20
	}
	return delta.Options{Thorough: m.effort == Best && whole <= quickAbove, Modelled: int(max(total*part/max(whole, 1), least))}
}

func (m *maker) write(w io.Writer, memory *Budget) error {
	known, err := m.survey()
	if err != nil {
		return err
	}
	if err := m.plan(known); err != nil {
		return err
	}
	var arena offheap.Arena
	defer arena.Free()
	coder := mix.NewEncoder(&arena, planTableBits)
	planned, err := codePlan(coder, m.roots)
	if err != nil {
		return err
	}
	if err := writeSection(w, coder.Finish()); err != nil {
		return err
	}
	units, total := make([]*unit, len(planned)), int64(0)
	for i, runs := range planned {
		if units[i], err = layOut(runs); err != nil {
			return err
		}
		total += int64(units[i].targetSize)
	}

	queue := ordered.New(workers()+2, func(encoded []byte) error { return writeSection(w, encoded) })
	for _, u := range units {
		giveBack, err := memory.take(m.ctx, max(int64(5*u.size()), memory.size/int64(workers())))
		if err == nil {
			err = queue.Go(func() ([]byte, error) {
				defer giveBack()
				o := m.deltaOptions(int64(u.targetSize), total)
				// A unit has the cores to itself so far as it has the work, or the memory.
				o.Cores = max(int(8*int64(u.targetSize)/max(total, 1)), 8*u.size()/applyMemory)
				return m.encode(u, o)
			})
		}
		if err != nil {
			return cmp.Or(queue.Wait(), err)
		}
	}
	return queue.Wait()
}

func (m *maker) encode(u *unit, o delta.Options) (encoded []byte, err error) {
	extents := slices.Clone(u.sources)
	for _, f := range u.runs {
		extents = append(extents, f.run().own)
	}
	o.Hints = u.hints
	err = m.withUnit(u, extents, func() error {
		encoded, err = delta.Encode(m.ctx, u.Unit, o)
		return err
	})
	return encoded, err
}
