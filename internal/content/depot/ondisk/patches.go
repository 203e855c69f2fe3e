package ondisk

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/patch"
	"lodestar/internal/content/release"
	"lodestar/internal/platform/cores"
	"lodestar/internal/platform/disk/files"
	diskpace "lodestar/internal/platform/disk/pace"
	"lodestar/internal/protocol/message"
)

// patches keeps each patch in a file named by its id:
//
//	bytes, the hash of each piece, len(bytes)(8)
type patches struct {
	dir   string
	pacer *diskpace.Pacer
	// naming keeps a patch from being deleted as it is stored again.
	naming sync.RWMutex

	mu       sync.Mutex
	all      map[digest.Sum]*storedPatch
	retained map[digest.Sum]bool
}

type storedPatch struct {
	// built is zero for a patch from before this start, and one that the catalogue has dropped.
	built time.Time
	// tree is loaded at first use.
	tree *pieceTree
	// quick has the sum of each piece that this process has seen to be right, and otherwise zero. It is as long as tree.
	quick []release.QuickSum
}

type pieceTree struct {
	*message.PieceTree
	size int64
}

// patchGrace is how long a patch is kept for a shipment to name it.
const patchGrace = time.Minute

func openPatches(dir string) (*patches, error) {
	if err := files.CheckFormat(dir, 1); err != nil {
		return nil, err
	}
	names, err := files.Names(dir)
	p := &patches{dir: dir, pacer: diskpace.New(), all: map[digest.Sum]*storedPatch{}}
	for _, name := range names {
		var id digest.Sum
		if id.UnmarshalText([]byte(name)) == nil {
			p.all[id] = &storedPatch{}
		}
	}
	return p, err
}

func (p *patches) path(id digest.Sum) string { return filepath.Join(p.dir, id.String()) }

func (p *patches) has(id digest.Sum) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.all[id] != nil
}

// piece drops a patch that proves damaged.
func (p *patches) piece(id digest.Sum, index int) (message.Piece, bool) {
	return p.pieceInto([]byte{}, id, index)
}

func (p *patches) pieceInto(buffer []byte, id digest.Sum, index int) (message.Piece, bool) {
	p.mu.Lock()
	stored := p.all[id]
	p.mu.Unlock()
	if stored == nil {
		return message.Piece{}, false
	}
	if file, err := os.Open(p.path(id)); err == nil {
		defer file.Close()
		if tree := p.treeOf(id, stored, file); tree != nil {
			if index < 0 || index >= message.PieceCount(tree.size) {
				return message.Piece{}, false
			}
			size := message.PieceLen(tree.size, index)
			piece := tree.Piece(index, slices.Grow(buffer[:0], size)[:size])
			_, err := file.ReadAt(piece.Data, int64(index)*message.PieceSize)
			if err == nil && p.isRight(id, stored, piece) {
				return piece, true
			}
		}
	}
	p.remove(id, stored)
	return message.Piece{}, false
}

// isRight hashes a piece only once, though each link and each other replica asks for it.
func (p *patches) isRight(id digest.Sum, stored *storedPatch, piece message.Piece) bool {
	quick := release.QuickSumOf(piece.Data)
	p.mu.Lock()
	known := stored.quick[piece.Index]
	p.mu.Unlock()
	if known == quick {
		return true
	}
	if proven, ok := piece.PatchID(); !ok || proven != id {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	stored.quick[piece.Index] = quick
	return true
}

func (p *patches) treeOf(id digest.Sum, stored *storedPatch, file *os.File) *pieceTree {
	p.mu.Lock()
	defer p.mu.Unlock()
	if stored.tree == nil {
		if tree := readTree(file); tree != nil && tree.PatchID() == id {
			stored.tree, stored.quick = tree, make([]release.QuickSum, message.PieceCount(tree.size))
		}
	}
	return stored.tree
}

func readTree(file *os.File) *pieceTree {
	var last [8]byte
	end, err := file.Seek(-int64(len(last)), io.SeekEnd)
	if err == nil {
		_, err = file.ReadAt(last[:], end)
	}
	size := int64(binary.BigEndian.Uint64(last[:]))
	if err != nil || size < 0 || size > end {
		return nil
	}
	hashes := make([]byte, message.PieceCount(size)*sha256.Size)
	if _, err := file.ReadAt(hashes, size); err != nil {
		return nil
	}
	return newPieceTree(size, hashes)
}

func newPieceTree(size int64, hashes []byte) *pieceTree {
	leaves := make([]digest.Sum, len(hashes)/sha256.Size)
	for i := range leaves {
		copy(leaves[i][:], hashes[i*sha256.Size:])
	}
	return &pieceTree{message.NewPieceTree(size, leaves), size}
}

// remove does nothing if the patch has been stored again.
func (p *patches) remove(id digest.Sum, stored *storedPatch) {
	p.naming.Lock()
	defer p.naming.Unlock()
	p.mu.Lock()
	current := p.all[id] == stored
	if current {
		delete(p.all, id)
	}
	p.mu.Unlock()
	if current {
		_ = os.Remove(p.path(id))
	}
}

// ForgetPatch implements depot.Forgetter.
func (g *Ground) ForgetPatch(id digest.Sum) {
	g.patches.mu.Lock()
	defer g.patches.mu.Unlock()
	if stored := g.patches.all[id]; stored != nil {
		stored.built = time.Time{}
		if g.patches.retained != nil {
			g.patches.retained[id] = true // The last list may be older than the patch, which others may share.
		}
	}
}

// retain reports whether there is anything to collect.
func (p *patches) retain(ids map[digest.Sum]bool) bool {
	p.mu.Lock()
	p.retained = ids
	p.mu.Unlock()
	return len(p.unwanted()) > 0
}

func (p *patches) unwanted() map[digest.Sum]*storedPatch {
	p.mu.Lock()
	defer p.mu.Unlock()
	unwanted := map[digest.Sum]*storedPatch{}
	for id, stored := range p.all {
		if !p.retained[id] && time.Since(stored.built) > patchGrace {
			unwanted[id] = stored
		}
	}
	return unwanted
}

func (p *patches) collect() {
	for id, stored := range p.unwanted() {
		p.remove(id, stored)
	}
}

// serve sends a patch's bytes, and stops short if it is damaged.
func (p *patches) serve(w http.ResponseWriter, r *http.Request, id digest.Sum) {
	if !p.has(id) {
		http.NotFound(w, r)
		return
	}
	var buffer []byte
	for index := 0; r.Method != http.MethodHead; index++ {
		piece, ok := p.pieceInto(buffer, id, index)
		if !ok {
			return
		}
		if _, err := w.Write(piece.Data); err != nil {
			return
		}
		buffer = piece.Data
	}
}

// patchDraft hashes a patch's pieces as it is written.
type patchDraft struct {
	file files.Draft
	size int64
	// piece is of the last one, which hashes lacks. It is nil once they are whole.
	piece hash.Hash
	// growing guards hashes against the cutter, which is nil unless the patch may go in parts.
	growing sync.Mutex
	hashes  []byte
	cutter  *cutter
	// quick, if it is not nil, is that of storedPatch.
	quick []release.QuickSum
	// largest are the files that cost the most.
	largest []patch.Cost
	// checkerFault is as in depot.Built.
	checkerFault string
}

func (p *patches) newDraft() (*patchDraft, error) {
	file, err := files.NewDraft(p.dir)
	return &patchDraft{file: file, piece: sha256.New()}, err
}

var errRotted = errors.New("the patch was damaged on disk after it was checked")

// encrypt works in place, on all cores, and checks that it read the bytes that the key is for. Nothing more may be written.
func (d *patchDraft) encrypt(key message.PatchKey) error {
	hashes, count, workers := d.allHashes(), message.PieceCount(d.size), cores.Count()
	var group errgroup.Group
	for first := range min(workers, count) {
		group.Go(func() error {
			buf := make([]byte, message.PieceSize)
			for index := first; index < count; index += workers {
				data, at, sum := buf[:message.PieceLen(d.size, index)], int64(index)*message.PieceSize, hashes[index*sha256.Size:]
				if _, err := d.file.ReadAt(data, at); err != nil {
					return err
				} else if message.PieceHash(data) != digest.Sum(sum) {
					return errRotted
				}
				key.Stream(index).XORKeyStream(data, data)
				*(*digest.Sum)(sum) = message.PieceHash(data)
				if _, err := d.file.WriteAt(data, at); err != nil {
					return err
				}
			}
			return nil
		})
	}
	d.hashes, d.piece = hashes, nil
	return group.Wait()
}

func (d *patchDraft) Write(data []byte) (int, error) {
	if _, err := d.file.Write(data); err != nil {
		return 0, err
	}
	for rest := data; len(rest) > 0; {
		if d.size > 0 && d.size%message.PieceSize == 0 {
			d.growing.Lock()
			d.hashes = d.piece.Sum(d.hashes)
			d.growing.Unlock()
			d.piece.Reset()
		}
		n := min(len(rest), int(message.PieceSize-d.size%message.PieceSize))
		d.piece.Write(rest[:n])
		rest, d.size = rest[n:], d.size+int64(n)
	}
	return len(data), nil
}

func (d *patchDraft) Discard() { d.file.Discard() }

func (d *patchDraft) allHashes() []byte {
	if d.piece == nil {
		return bytes.Clone(d.hashes)
	}
	return d.piece.Sum(bytes.Clone(d.hashes))
}

func (d *patchDraft) tree() *pieceTree { return newPieceTree(d.size, d.allHashes()) }

func (p *patches) commit(draft *patchDraft) error {
	if _, err := draft.file.WriteAt(binary.BigEndian.AppendUint64(draft.allHashes(), uint64(draft.size)), draft.size); err != nil {
		return err
	}
	if err := p.pacer.Write(draft.file.File, 0, draft.size); err != nil {
		return err
	}
	tree := draft.tree()
	stored := &storedPatch{built: time.Now(), tree: tree, quick: make([]release.QuickSum, message.PieceCount(tree.size))}
	copy(stored.quick, draft.quick)
	p.naming.RLock()
	defer p.naming.RUnlock()
	if err := draft.file.Commit(tree.PatchID().String()); err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.all[tree.PatchID()] = stored
	return nil
}
