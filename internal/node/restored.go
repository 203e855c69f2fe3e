package node

import (
	"errors"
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
	// On a mounted image, a link or an absolute path may lead elsewhere. The image would then start with its old state.
	if _, err := os.Stat(p.dataPath("kv")); err != nil {
		return exit.BadInput.Errorf("found no state to forget: %w. Unless it was forgotten already, see that `data` in node.yaml leads into the image, and that its partition is mounted", err)
	}
	lock, err := p.openLocked()
	if err != nil {
		return exit.Refused.Errorf("%w; stop the node first, which leaves its apps running", err)
	}
	defer lock.Close()
	// A rename is all or nothing, and half a store might open.
	aside := p.dataPath("kv.restored")
	if err := errors.Join(replica.RemoveMarker(p.Data), os.RemoveAll(aside)); err != nil {
		return err
	}
	if err := os.Rename(p.dataPath("kv"), aside); err != nil {
		return err
	}
	return errors.Join(files.SyncDir(p.Data), os.RemoveAll(aside))
}
