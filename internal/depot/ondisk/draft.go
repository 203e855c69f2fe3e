package ondisk

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"lodestar/internal/depot"
	"lodestar/internal/depot/chunkpatch"
	"lodestar/internal/loop"
	"lodestar/internal/patch"
	"lodestar/internal/release"
)

// job is one patch to build: it must give the wanted chunks of target to a
// cluster that has only the bases.
type job struct {
	*Ground
	target *release.Manifest
	bases  []*release.Manifest
	wanted []release.Chunk
}

// draftSmallest prefers a byte-level difference. Whole chunks go instead if
// they are smaller, or if the difference fails its check.
func (j job) draftSmallest(order depot.Order) (*patchDraft, error) {
	if order.Plain {
		return j.draft(j.writeChunks)
	}
	difference, err := j.draft(func(w io.Writer) error { return j.writeDifference(w, order) })
	if err != nil {
		if isDamage(err) || j.ctx.Err() != nil {
			return nil, err
		}
		j.config.Loop.Log().Warn("sending whole chunks, since the difference failed", "release", j.target.ID().Short(), "error", err)
		return j.draft(j.writeChunks)
	}
	// This stops as soon as it has lost, which is usually at once.
	chunks, err := j.draft(func(w io.Writer) error { return j.writeChunks(&cappedWriter{w, difference.size - 1}) })
	if err != nil {
		return difference, nil //nolint:nilerr // The difference is good whatever stopped the other.
	}
	difference.Discard()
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
	return chunkpatch.Make(j.ctx, w, j.target, j.bases, j.store)
}

func (j job) writeDifference(w io.Writer, order depot.Order) error {
	options := patch.MakeOptions{Others: j.bases, TempDir: j.config.Dir}
	if !order.Base.IsZero() {
		options.Base, options.Others = j.bases[0], j.bases[1:]
	}
	changed := j.target.UniqueSize(j.bases...)
	if order.Within < loop.Wall(j.config.Loop, bestTakes(changed)) {
		options.Effort = patch.Fast
	}
	if changed > largeBuild {
		options.Memory = j.largeBuilds
	}
	_, err := patch.Make(j.ctx, w, j.target, j.store, options)
	return err
}

// A large build keeps every worker's buffers full for minutes, so all that run
// at one time share their memory.
const largeBuild, largeBuildsMemory = 512 << 20, 256 << 20

// bestTakes is about the longest, by the wall clock, that making and checking a
// patch takes at patch.Best, given the length of the chunks that changed.
func bestTakes(changed int64) time.Duration {
	const bytesPerSecond, most = 2 << 20, time.Minute
	return min(most, time.Duration(changed/bytesPerSecond)*time.Second)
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

func (j job) check(written io.Reader) error {
	cluster := &rehearsal{source: j.store, has: map[release.Chunk]bool{}}
	for _, base := range j.bases {
		for _, chunk := range base.Chunks() {
			cluster.has[chunk] = true
		}
	}
	built, err := j.decode(written, j.bases, cluster, cluster)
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
