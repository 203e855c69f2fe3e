// Package filekv is a disk.KV for an agent's few keys. It holds them in memory
// and replaces one file with all of them at each Sync.
package filekv

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/fxamacker/cbor/v2"

	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/disk/ballast"
	"lodestar/internal/platform/disk/files"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/wire"
)

const version = 1

// retryAfter is the wall time between attempts to write to a full disk.
const retryAfter = 250 * time.Millisecond

// contents is stored as CBOR, followed by the SHA-256 of that.
type contents struct {
	Version int                        `cbor:"1,keyasint"`
	Values  map[cbor.ByteString][]byte `cbor:"2,keyasint,omitempty"`
}

var errDamaged = errors.New("the checksum is wrong")

// KV is a disk.KV. Writes after the last Sync never reach the file.
type KV struct {
	loop   loop.Loop
	path   string
	values map[cbor.ByteString][]byte

	// reserve is nil unless Reserve was called.
	reserve *ballast.File

	dirty, saving, failing bool
	waiting                []func()
}

var _ disk.KV = (*KV)(nil)

// Open reads the file. A missing or damaged one gives an empty KV.
func Open(l loop.Loop, path string) (*KV, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	kv := &KV{loop: l, path: path, values: map[cbor.ByteString][]byte{}}
	data, err := os.ReadFile(path)
	if err == nil {
		err = kv.decode(data)
	}
	switch {
	case errors.Is(err, errDamaged):
		l.Log().Error("the state file is damaged; starting with none", "file", path)
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("reading %s: %w", path, err)
	}
	return kv, nil
}

// Reserve holds room back, beside the file, so that it can be saved on a full disk,
// and grow there by size. Call it before the first Sync.
func (kv *KV) Reserve(size int) { kv.reserve = ballast.At(ReserveOf(kv.path), size) }

// ReserveOf is the file that holds that room. It is made only once the KV has been saved.
func ReserveOf(path string) string { return path + ".ballast" }

func (kv *KV) decode(data []byte) error {
	body := data[:max(0, len(data)-sha256.Size)]
	if sum := sha256.Sum256(body); !bytes.Equal(sum[:], data[len(body):]) {
		return errDamaged
	}
	stored, err := wire.Decode[contents](body)
	if stored.Version != version {
		return fmt.Errorf("it has format %d, and this program reads only format %d", stored.Version, version)
	}
	maps.Copy(kv.values, stored.Values)
	return err
}

// Get returns a key's value.
func (kv *KV) Get(key string) ([]byte, bool) {
	value, ok := kv.values[cbor.ByteString(key)]
	return value, ok
}

// Scan visits the keys with a prefix in order, until visit returns false.
func (kv *KV) Scan(prefix string, visit func(string, []byte) bool) { kv.ScanFrom(prefix, "", visit) }

// ScanFrom is Scan without the keys before start.
func (kv *KV) ScanFrom(prefix, start string, visit func(string, []byte) bool) {
	values := maps.Clone(kv.values) // visit may write
	for _, key := range slices.Sorted(maps.Keys(values)) {
		if string(key) >= start && strings.HasPrefix(string(key), prefix) && !visit(string(key), values[key]) {
			return
		}
	}
}

// Write applies a batch.
func (kv *KV) Write(b *disk.Batch) {
	for _, c := range b.Changes {
		kv.dirty = true
		if c.Delete {
			delete(kv.values, cbor.ByteString(c.Key))
		} else {
			kv.values[cbor.ByteString(c.Key)] = c.Value
		}
	}
}

// Sync calls done once every earlier Write is durable.
func (kv *KV) Sync(done func()) {
	kv.waiting = append(kv.waiting, done)
	if !kv.saving {
		kv.saving = true
		kv.loop.Post(kv.save)
	}
}

func (kv *KV) save() {
	covered, dirty := len(kv.waiting), kv.dirty
	kv.dirty = false
	body := wire.Encode(contents{version, kv.values})
	var err error
	kv.loop.Go(func() {
		if sum := sha256.Sum256(body); dirty {
			err = kv.store(append(body, sum[:]...))
		}
	}, func() {
		if err != nil {
			if !kv.failing {
				kv.loop.Log().Warn("cannot save the state file; waiting until it can", "error", err)
			}
			kv.dirty, kv.failing = true, true
			kv.loop.After(loop.Wall(kv.loop, retryAfter), kv.save)
			return
		}
		kv.failing = false
		for _, done := range kv.waiting[:covered] {
			done()
		}
		kv.waiting = slices.Delete(kv.waiting, 0, covered)
		kv.saving = len(kv.waiting) > 0
		if kv.saving {
			kv.save()
		}
	})
}

// store runs off the loop.
func (kv *KV) store(data []byte) error {
	err := kv.replace(data)
	if kv.reserve == nil {
		return err
	}
	for files.IsFull(err) && kv.reserve.Shed() {
		err = kv.replace(data)
	}
	kv.reserve.Restore()
	return err
}

// replace writes a whole file each time, so it may be tried again even after a
// failed fsync. With a reserve, the file that it replaces is written over next
// time: freed, its room would go to whatever is filling the disk.
func (kv *KV) replace(data []byte) error {
	next, last := kv.path+".new", kv.path+".old"
	file, err := os.OpenFile(next, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Truncate(int64(len(data))), file.Sync(), file.Close()); err != nil {
		return err
	}
	_ = os.Remove(last) // a crash may have left it
	spare := kv.reserve != nil && os.Link(kv.path, last) == nil
	if err := os.Rename(next, kv.path); err != nil {
		return err
	}
	// Only after this can no power cut make the spare the current file again.
	if err := files.SyncDir(filepath.Dir(kv.path)); err != nil || !spare {
		return err
	}
	return os.Rename(last, next)
}
