package patch

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/patch/delta"
	"lodestar/internal/content/patch/mix"
	"lodestar/internal/content/patch/offheap"
	"lodestar/internal/content/patch/ordered"
	"lodestar/internal/content/patch/scratch"
	"lodestar/internal/content/patch/version"
	"lodestar/internal/content/release"
)

// MakeOptions are Make's settings. The zero value makes a first install at Best effort.
type MakeOptions struct {
	// Base is the release to upgrade from, or nil.
	Base *release.Manifest
	// Related are other apps' releases that the receiver holds, and that are opened and searched as Base is, unless the effort is Fast or Raw.
	Related []*release.Manifest
	// Others are further releases that the receiver holds. Only those that save bytes are used.
	Others []*release.Manifest
	Effort Effort
	// Version is the newest format that the receiver reads. Zero means version.Newest.
	Version version.Number
	// Memory is for the units being encoded, and may be shared with other calls.
	// Nil means MakeMemory. It does not affect the patch.
	Memory *Budget
	// TempDir holds what is inflated. "" means the system's.
	TempDir string
	// Keep, unless it is empty, is a directory for the finished units. Given the same one again, Make codes only the rest.
	Keep string
	// Costs, unless it is nil, is told which files cost the most, the largest first.
	Costs func([]Cost)
}

// Make writes the patch that leads to target, and returns the releases that it
// needs, Base first. source must serve the chunks of all of them. The bytes
// written depend on the releases and the effort alone.
func Make(ctx context.Context, w io.Writer, target *release.Manifest, source release.Source, o MakeOptions) ([]*release.Manifest, error) {
	return offheap.Guarding(func() ([]*release.Manifest, error) { return makePatch(ctx, w, target, source, o) })
}

func makePatch(ctx context.Context, w io.Writer, target *release.Manifest, source release.Source, o MakeOptions) ([]*release.Manifest, error) {
	if o.Effort == Fast || o.Effort == Raw {
		o.Related, o.Others = nil, slices.Concat(o.Related, o.Others)
	}
	searched := slices.DeleteFunc(append([]*release.Manifest{o.Base}, o.Related...), func(m *release.Manifest) bool { return m == nil })
	bases := chooseBases(target, searched, o.Others)
	header := Header{Version: cmp.Or(o.Version, version.Newest), Target: target.ID().Short()}
	m := &maker{forest: forest{ctx: ctx, version: header.Version, source: yielding{ctx, source}, tempDir: o.TempDir, roots: []*node{newRoot(0, target.Entries()).filled()}}, effort: o.Effort, searched: len(searched)}
	var first *release.Manifest
	for _, base := range bases {
		first, header.Bases = cmp.Or(first, base), append(header.Bases, base.ID().Short())
		m.roots = append(m.roots, newRoot(len(m.roots), base.Entries()).filled())
	}
	if _, err := w.Write(header.encode()); err != nil {
		return nil, err
	}
	if err := m.writeListing(w, target, first, m.deltaOptions(1, 8)); err != nil {
		return nil, err
	}
	m.kept = keptUnits{o.Keep, digest.Of(append(header.encode(), byte(o.Effort)))}
	m.store = scratch.New(o.TempDir, maxScratch)
	m.memory = cmp.Or(o.Memory, NewBudget(MakeMemory))
	return bases, errors.Join(m.write(w, m.memory, o.Costs), m.store.Close())
}

// chooseBases adds to bases, most useful first, the others that hold enough of what is still missing.
func chooseBases(target *release.Manifest, bases, others []*release.Manifest) []*release.Manifest {
	// Needing a release keeps the cluster from deleting it, which a few bytes do not justify.
	const leastSaving = 16 << 10
	if len(others) == 0 {
		return bases
	}
	missing := map[release.Chunk]int{} // to the last round and release that counted it
	for _, chunk := range target.Chunks() {
		missing[chunk] = 0
	}
	for counted, visit := 0, 0; ; {
		for ; counted < len(bases); counted++ {
			for _, chunk := range bases[counted].Chunks() {
				delete(missing, chunk)
			}
		}
		var chosen *release.Manifest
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
	effort Effort
	// searched counts the first bases, in which the target's files look for their like.
	searched int
	kept     keptUnits
}

func (m *maker) writePlanned(w io.Writer, known *survey, memory *Budget) (account, error) {
	if err := m.plan(known); err != nil {
		return nil, err
	}
	var arena offheap.Arena
	defer arena.Free()
	coder := mix.NewEncoder(&arena, planTableBits)
	planned, err := m.codePlan(coder)
	if err != nil {
		return nil, err
	}
	plan := coder.Finish()
	kept := keptUnits{m.kept.dir, digest.Of(slices.Concat(m.kept.plan[:], plan))}
	if err := writeSection(w, bytes.NewReader(plan)); err != nil {
		return nil, err
	}
	units, total := make([]*unit, len(planned)), int64(0)
	for i, runs := range planned {
		if units[i], err = m.layOut(runs); err != nil {
			return nil, err
		}
		total += int64(units[i].targetSize)
	}

	spent := account{}
	queue := ordered.New(workers()+2, func(e encodedUnit) error {
		spent.add(e.unit, e.costs)
		return writeSection(w, e.delta)
	})
	for i, u := range units {
		if e, found := kept.load(i, u, m.store); found {
			if err := queue.Go(func() (encodedUnit, error) { return e, nil }); err != nil {
				return nil, cmp.Or(queue.Wait(), err)
			}
			continue
		}
		options := m.unitOptions(u, total)
		tables, bulk := delta.EncodeDemand(u.sourceSize, u.targetSize, options)
		giveBack, err := m.makeRoom(m.ctx, u, memory, tables, bulk)
		if err == nil {
			err = queue.Go(func() (encodedUnit, error) {
				defer giveBack()
				e, err := m.encode(u, options)
				if err == nil {
					kept.save(i, e)
				}
				return e, err
			})
		}
		if err != nil {
			return nil, cmp.Or(queue.Wait(), err)
		}
	}
	return spent, queue.Wait()
}

type encodedUnit struct {
	*unit
	delta scratch.Blob
	costs []delta.Cost
}

func (m *maker) encode(u *unit, o delta.Options) (e encodedUnit, err error) {
	extents := slices.Clone(u.sources)
	for _, f := range u.runs {
		extents = append(extents, f.run().own)
	}
	o.Hints, e.unit = u.hints, u
	if u.roomy {
		o.Windows = roomyTables
	}
	var small bytes.Buffer
	large := m.store.NewWriter()
	var hash uint64
	if err := m.withUnit(u, extents, func() error {
		if hash, err = u.hash(u.Data[u.sourceSize:]); err != nil {
			return err
		}
		if u.Disk == nil {
			e.costs, err = delta.Encode(m.ctx, &small, u.Unit, o)
		} else {
			e.costs, err = delta.Encode(m.ctx, large, u.Unit, o)
		}
		return err
	}); err != nil {
		return e, err
	}
	e.delta = bytes.NewReader(small.Bytes())
	if u.Disk != nil {
		e.delta, err = large.Blob()
	}
	if err == nil {
		e.delta, err = u.withChecksum(e.delta, hash)
	}
	return e, err
}
