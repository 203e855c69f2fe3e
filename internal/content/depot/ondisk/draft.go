package ondisk

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/depot/chunkpatch"
	"lodestar/internal/content/patch"
	"lodestar/internal/content/release"
)

// job is one patch to build: it must give the wanted chunks of target to a
// cluster that has only the bases.
type job struct {
	*Ground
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
	var dearest []patch.Cost
	difference, err := j.draft(func(w io.Writer) (err error) {
		dearest, err = j.writeDifference(w, order)
		return err
	})
	if err != nil {
		if isDamage(err) || j.ctx.Err() != nil {
			return nil, err
		}
		j.config.Loop.Log().Warn("sending whole chunks, since the difference failed", "release", j.target.ID().Short(), "error", err)
		return j.draft(j.writeChunks)
	}
	difference.dearest = dearest
	// Whole chunks win only by their shorter header.
	if j.target.UniqueSize(j.bases...) > release.MaxChunk {
		return difference, nil
	}
	chunks, err := j.draft(func(w io.Writer) error { return j.writeChunks(&cappedWriter{w, difference.size - 1}) })
	if err != nil {
		return difference, nil //nolint:nilerr // The difference is good whatever stopped the other.
	}
	difference.Discard()
	chunks.dearest = dearest
	return chunks, nil
}

// cappedWriter fails once it has been given more than room bytes.
type cappedWriter struct {
	io.Writer
	room int64
}

func (w *cappedWriter) Write(p []byte) (int, error) {
	if w.room -= int64(len(p)); w.room < 0 {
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

func (j job) writeDifference(w io.Writer, order depot.Order) (dearest []patch.Cost, err error) {
	options := patch.MakeOptions{Effort: efforts[order.Effort], Others: j.bases, Memory: j.memory, Version: order.Format, TempDir: j.config.Dir}
	// A like file's many near matches need the strong coder. Fast would save half the time, for nearly twice the bytes.
	if options.Related = j.related; len(j.related) > 0 && order.Effort == depot.Fast && !j.mostlyPacked() {
		options.Effort = patch.Quick
	}
	if !order.Base.IsZero() {
		options.Base, options.Others = j.bases[0], j.bases[1:]
	}
	options.Costs = func(costs []patch.Cost) { dearest = costs }
	_, err = patch.Make(j.ctx, w, j.target, j.store, options)
	return dearest, err
}

// mostlyPacked reports whether most of the target is compressed, which can take minutes to open and to close again.
func (j job) mostlyPacked() bool {
	size := j.target.UniqueSize()
	bytes, _ := j.guess(j.target, nil, size)
	return bytes > size/2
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

// draft writes a patch to disk and checks it from there.
func (j job) draft(write func(io.Writer) error) (*patchDraft, error) {
	draft, err := j.patches.newDraft()
	if err != nil {
		return nil, err
	}
	out := bufio.NewWriterSize(draft, 64<<10)
	if err = errors.Join(write(out), out.Flush()); err == nil {
		err = j.check(draft.reader())
	}
	if err != nil {
		draft.Discard()
		return nil, err
	}
	return draft, nil
}

// check applies a patch as a cluster with only its bases would. A bad one would otherwise
// be found out only there, and cost a round trip.
func (j job) check(written io.Reader) error {
	cluster := &rehearsal{source: j.store, has: map[release.Chunk]bool{}}
	for _, base := range j.bases {
		for _, chunk := range base.Chunks() {
			cluster.has[chunk] = true
		}
	}
	built, err := j.decode(j.ctx, written, j.bases, cluster, cluster)
	if err != nil {
		return fmt.Errorf("checking the patch: %w", err)
	}
	if built != nil && built.ID() != j.target.ID() || slices.ContainsFunc(j.wanted, func(chunk release.Chunk) bool { return !cluster.has[chunk] }) {
		return fmt.Errorf("the patch does not give release %s", j.target.ID().Short())
	}
	return nil
}

// rehearsal stands in for a cluster's store. It need keep no bytes, since the
// ground has every chunk that a good patch gives.
type rehearsal struct {
	source release.Source
	mu     sync.Mutex
	has    map[release.Chunk]bool
}

func (r *rehearsal) Put(chunk release.Chunk, _ []byte) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.has[chunk] = true
	return nil
}

func (r *rehearsal) Append(buf []byte, chunk release.Chunk) ([]byte, error) {
	r.mu.Lock()
	has := r.has[chunk]
	r.mu.Unlock()
	if !has {
		return buf, errors.New("the patch reads a chunk that its bases lack")
	}
	return r.source.Append(buf, chunk)
}
