package node

import (
	"errors"
	"io/fs"
	"os"

	"lodestar/internal/node/config"
	"lodestar/internal/platform/disk/files"
	"lodestar/internal/platform/exit"
	"lodestar/internal/platform/replica"
)

// Restored makes a stopped controller forget what its disk says of the cluster, since that is an older
// copy. It then starts as one with an empty disk does, but keeps its releases and its apps' data.
func Restored(node config.Node) error {
	p := &process{Node: node}
	lock, err := p.openLocked()
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return exit.Refused.Errorf("%w; stop the node first, which leaves its apps running", err)
	}
	defer lock.Close()
	// A rename is all or nothing, and half a store might open.
	aside := p.dataPath("kv.restored")
	if err := errors.Join(replica.RemoveMarker(p.Data), os.RemoveAll(aside)); err != nil {
		return err
	}
	if err := os.Rename(p.dataPath("kv"), aside); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return errors.Join(files.SyncDir(p.Data), os.RemoveAll(aside))
}
