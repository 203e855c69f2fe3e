package ondisk

import (
	"crypto/sha256"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/platform/disk/files"
	"lodestar/internal/protocol/message"
)

// watermark is how much of a draft has passed its check.
type watermark struct {
	bytes  atomic.Int64
	raised chan struct{}
}

func newWatermark() *watermark { return &watermark{raised: make(chan struct{}, 1)} }

func (w *watermark) raise(bytes int64) {
	w.bytes.Store(bytes)
	select {
	case w.raised <- struct{}{}:
	default:
	}
}

func (w *watermark) end() { close(w.raised) }

// cutter stores a draft as parts, each as soon as the check is beyond it. The last
// waits for the whole check, so no cluster can build a release from a patch that failed.
type cutter struct {
	job   job
	order depot.Order
	draft *patchDraft
	// cut has the parts that are stored.
	cut message.Patch
}

func newCutter(j job, order depot.Order, draft *patchDraft) *cutter {
	return &cutter{job: j, order: order, draft: draft, cut: j.unmade()}
}

// follow returns once the check has ended, however that went.
func (c *cutter) follow(checked *watermark) error {
	for range checked.raised {
		if err := c.cutBefore(checked.bytes.Load()); err != nil {
			return err
		}
	}
	return nil
}

// finish is for a draft that has passed.
func (c *cutter) finish() (message.Patch, error) {
	c.draft.hashes, c.draft.piece = c.draft.allHashes(), nil
	err := c.cutBefore(c.draft.size)
	if err == nil {
		err = c.store(c.draft.size-c.cut.Size, false)
	}
	return c.cut, err
}

// cutBefore stores the parts that end short of a length, and so are not the last.
func (c *cutter) cutBefore(length int64) error {
	for c.cut.Size+depot.PartAfter(c.cut.Size) < length {
		if err := c.store(depot.PartAfter(c.cut.Size), true); err != nil {
			return err
		}
		soFar := c.cut
		c.job.config.Loop.Post(func() { c.order.Begun(soFar) })
	}
	return nil
}

// store encrypts the next part into a file of its own, and checks that it read the bytes that the key is for.
func (c *cutter) store(size int64, more bool) error {
	from, count := c.cut.Size, message.PieceCount(size)
	c.draft.growing.Lock()
	plain := c.draft.hashes[from/message.PieceSize*sha256.Size:][:count*sha256.Size]
	c.draft.growing.Unlock()
	key := c.order.PartKey(c.cut, newPieceTree(size, plain).PatchID())
	part, err := c.job.patches.newDraft()
	if err != nil {
		return err
	}
	defer part.Discard()
	part.size, part.hashes, part.piece = size, make([]byte, len(plain)), nil
	part.quick = make([]release.QuickSum, count)
	var pieces errgroup.Group
	pieces.SetLimit(cutterLanes)
	for index := range count {
		pieces.Go(func() error {
			buffer, _ := pieceBuffers.Get().(*[message.PieceSize]byte)
			defer pieceBuffers.Put(buffer)
			data, at := buffer[:message.PieceLen(size, index)], int64(index)*message.PieceSize
			if _, err := c.draft.file.ReadAt(data, from+at); err != nil {
				return err
			} else if message.PieceHash(data) != digest.Sum(plain[index*sha256.Size:]) {
				return errRotted
			}
			key.Stream(index).XORKeyStream(data, data)
			*(*digest.Sum)(part.hashes[index*sha256.Size:]) = message.PieceHash(data)
			part.quick[index] = release.QuickSumOf(data)
			_, err := part.file.WriteAt(data, at)
			return err
		})
	}
	if err := pieces.Wait(); err != nil {
		return err
	}
	if err := c.job.patches.commit(part); err != nil {
		return err
	}
	files.Free(c.draft.file.File, from, from+size)
	c.cut = c.cut.With(message.PatchPart{ID: part.tree().PatchID(), Size: size, Key: key}, more)
	return nil
}

// cutterLanes are enough to keep ahead of a link of 10 Gbit/s.
const cutterLanes = 4
