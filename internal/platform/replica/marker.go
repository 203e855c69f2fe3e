package replica

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/wire"
)

const markerFile = "new-replica"

// Init makes an empty KV a founding member of a new group, and leaves any other
// alone. The group runs once all three have started.
//
// A founding member is merely a disk from the first moment of the first epoch.
// So an old disk that brings the marker back catches up like any other.
func Init(kv disk.KV) { initAs(kv, everyone) }

// InitAlone is Init for a group of one.
func InitAlone(kv disk.KV) { initAs(kv, only(0)) }

func initAs(kv disk.KV, founders members) {
	if _, ok := kv.Get(MetaKey); ok {
		return
	}
	m := emptyMeta()
	m.Identity, m.AppliedEpoch = identity{Lineage: lineage{Epoch: FirstEpoch}, Members: founders, Agreed: true}, FirstEpoch
	var b disk.Batch
	b.Set(MetaKey, wire.Encode(m))
	kv.Write(&b)
}

// WriteMarker leaves the one-use marker in a new replica's data directory.
func WriteMarker(dir string) error {
	const text = "This replica has never run. It removes this file when it first starts.\n"
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, markerFile), []byte(text), 0o600)
}

// UseMarker calls Init, or InitAlone, if dir holds the marker, which it removes once that is
// durable. Call it on the loop, before New.
func UseMarker(l loop.Loop, dir string, kv disk.KV, alone bool) error {
	path := filepath.Join(dir, markerFile)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return fmt.Errorf("looking for the new replica's marker: %w", err)
	}
	initAs(kv, membersOf(alone))
	kv.Sync(func() {
		if err := os.Remove(path); err != nil {
			l.Log().Error("cannot remove the new replica's marker", "error", err)
		}
	})
	return nil
}

// RemoveMarker keeps a data directory from founding a group.
func RemoveMarker(dir string) error { return os.RemoveAll(filepath.Join(dir, markerFile)) }
