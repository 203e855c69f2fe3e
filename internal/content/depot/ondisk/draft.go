package ondisk

import (
	"context"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/depot/chunkpatch"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/patch"
	"lodestar/internal/content/patch/growing"
	"lodestar/internal/content/patch/version"
	"lodestar/internal/content/release"
	"lodestar/internal/platform/urgency"
	"lodestar/internal/protocol/wire"
)

// job is one patch to build: it must give the wanted chunks of target to a
// cluster that has only the bases.
type job struct {
	*Ground
	ctx    context.Context
	target *release.Manifest
	bases  []*release.Manifest
	wanted []release.Chunk
	// related are the bases of other apps that are searched for like files.
	related []*release.Manifest
}

// draftSmallest prefers a byte-level difference. Whole chunks go instead if
// they are smaller, or if the difference fails its check.
func (j job) draftSmallest(order depot.Order) (*patchDraft, error) {
	if order.Plain {
		return j.draft(j.writeChunks)
	}
	difference, largest, err := j.draftDifference(order)
	if err != nil {
		if isDamage(err) || j.ctx.Err() != nil {
			return nil, err
		} else if order.Builder != "" {
			return nil, fmt.Errorf("%w: %w", depot.ErrBuilder, err)
		}
		j.config.Loop.Log().Warn("sending whole chunks, since the difference failed", "release", j.target.ID().Short(), "error", err)
		return j.draft(j.writeChunks)
	}
	difference.largest = largest
	// Whole chunks win only by their shorter header.
	if j.target.UniqueSize(j.bases...) > release.MaxChunk {
		return difference, nil
	}
	chunks, err := j.draft(func(w io.Writer) error { return j.writeChunks(&cappedWriter{w, difference.size - 1}) })
	if err != nil {
		return difference, nil //nolint:nilerr // The difference is good whatever stopped the other.
	}
	difference.Discard()
	chunks.largest, chunks.checkerFault = largest, difference.checkerFault
	return chunks, nil
}

// draftDifference makes one and checks it, unless that has been ending this replica. A builder keeps its own count.
func (j job) draftDifference(order depot.Order) (difference *patchDraft, largest []patch.Cost, err error) {
	if order.Builder == "" {
		end, err := j.tries.begin(j.recipeOf(order).work())
		if err != nil {
			return nil, nil, err
		}
		defer end()
	}
	difference, err = j.draftFrom(func(ctx context.Context, w io.Writer) (err error) {
		largest, err = j.writeDifference(ctx, w, order)
		return err
	}, order)
	return difference, largest, err
}

// cappedWriter fails once it has been given more than room bytes.
type cappedWriter struct {
	io.Writer
	room int64
}

func (w *cappedWriter) Write(p []byte) (int, error) {
	w.room -= int64(len(p))
	if w.room < 0 {
		return 0, io.ErrShortWrite
	}
	return w.Writer.Write(p)
}

func (j job) writeChunks(w io.Writer) error {
	if _, err := w.Write([]byte{formatChunks}); err != nil {
		return err
	}
	if err := chunkpatch.Make(j.ctx, w, j.target, j.bases, j.store); err != nil {
		return err
	}
	// The same change to two apps would otherwise have one id, and the second would
	// be taken to have arrived with the first. A zstd reader skips this frame.
	id := j.target.ID()
	_, err := w.Write(append([]byte{0x50, 0x2A, 0x4D, 0x18, 8, 0, 0, 0}, id[:8]...))
	return err
}

func (j job) writeDifference(ctx context.Context, w io.Writer, order depot.Order) ([]patch.Cost, error) {
	r := j.recipeOf(order)
	if order.Builder != "" {
		if order.Made != nil {
			defer j.config.Loop.Post(order.Made)
		}
		return j.delegate(ctx, w, order.Builder, r)
	}
	return j.makeDifference(ctx, j.begun, w, r)
}

func (j job) recipeOf(order depot.Order) recipe {
	return recipe{Target: j.target.ID(), HasBase: !order.Base.IsZero(), Bases: idsOf(j.bases), Related: idsOf(j.related), Effort: order.Effort, Format: order.Format}
}

func idsOf(manifests []*release.Manifest) (ids []digest.Sum) {
	for _, m := range manifests {
		ids = append(ids, m.ID())
	}
	return ids
}

// recipe is all that decides a difference's bytes.
type recipe struct {
	Target digest.Sum `cbor:"1,keyasint"`
	// The first of Bases is the same app's, if HasBase is set. Related are among them.
	Bases   []digest.Sum   `cbor:"2,keyasint,omitempty"`
	HasBase bool           `cbor:"3,keyasint,omitempty"`
	Related []digest.Sum   `cbor:"4,keyasint,omitempty"`
	Effort  depot.Effort   `cbor:"5,keyasint,omitempty"`
	Format  version.Number `cbor:"6,keyasint,omitempty"`
}

// work names a recipe for tries. The effort changes with the time that is left, so all count as one but the quickest, which opens next to nothing.
func (r recipe) work() digest.Sum {
	if r.Effort != depot.Raw {
		r.Effort = depot.Best
	}
	return digest.Of(wire.Encode(r))
}

// makeDifference makes one here, and says which files cost the most.
func (d *Depot) makeDifference(ctx context.Context, unfinished *begun, w io.Writer, r recipe) (largest []patch.Cost, err error) {
	if int(r.Effort) >= len(efforts) || r.Format > version.Newest || r.HasBase && len(r.Bases) == 0 {
		return nil, fmt.Errorf("this version of Lodestar cannot make a patch of format %d at effort %d", r.Format, r.Effort)
	}
	all, err := d.manifests(slices.Concat([]digest.Sum{r.Target}, r.Bases, r.Related))
	if err != nil {
		return nil, err
	}
	options := patch.MakeOptions{Effort: efforts[r.Effort], Memory: d.memory, Version: r.Format, TempDir: d.config.Dir}
	options.Others, options.Related = all[1:1+len(r.Bases)], all[1+len(r.Bases):]
	if r.HasBase {
		options.Base, options.Others = options.Others[0], options.Others[1:]
	}
	options.Costs = func(costs []patch.Cost) { largest = costs }
	var finish func()
	options.Keep, finish = unfinished.begin(r)
	if _, err = patch.Make(ctx, w, all[0], d.store, options); err == nil {
		finish()
	}
	return largest, err
}

func (j job) draftRepair(positions []uint32) (*patchDraft, error) {
	j.wanted = nil
	for _, position := range positions {
		if int(position) >= len(j.target.Chunks()) {
			return nil, fmt.Errorf("release %s has no chunk %d", j.target.ID().Short(), position)
		}
		j.wanted = append(j.wanted, j.target.Chunks()[position])
	}
	return j.draft(func(w io.Writer) error {
		if _, err := w.Write([]byte{formatRepair}); err != nil {
			return err
		}
		return chunkpatch.MakeRepair(j.ctx, w, j.wanted, j.store)
	})
}

func (j job) draft(write func(io.Writer) error) (*patchDraft, error) {
	return j.draftFrom(func(_ context.Context, w io.Writer) error { return write(w) }, depot.Order{})
}

// draftFrom writes a patch to disk, and checks it from there as it grows. If it is
// made by a builder, the wait for it pauses no other build.
func (j job) draftFrom(write func(context.Context, io.Writer) error, order depot.Order) (*patchDraft, error) {
	draft, err := j.patches.newDraft()
	if err != nil {
		return nil, err
	}
	written := growing.New(draft, draft.file)
	if order.Builder != "" {
		written.Idle = urgency.Of(j.ctx).Idle
	}
	both, ctx := errgroup.WithContext(j.ctx)
	both.Go(func() error { return written.End(write(ctx, written)) })
	checked := newWatermark()
	if order.Begun != nil {
		draft.cutter = newCutter(j, order, draft)
		both.Go(func() error { return draft.cutter.follow(checked) })
	}
	both.Go(func() error {
		defer checked.end()
		passed, fault := j.checkElsewhere(ctx, order, written)
		if fault != nil {
			draft.checkerFault = fault.Error()
		}
		if passed {
			return nil
		}
		return rehearse(ctx, j.Depot, written.Reader(ctx), j.target, j.bases, j.wanted, func(bytes int64, sunk bool) {
			// An archive's members can be compared with nothing until the end, so a builder's wait for that.
			if sunk || order.Builder == "" {
				checked.raise(bytes)
			}
		})
	})
	if err := both.Wait(); err != nil {
		draft.Discard()
		return nil, err
	}
	return draft, nil
}
