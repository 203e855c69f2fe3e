package node

import (
	"errors"
	"io/fs"
	"os"

	"lodestar/internal/cluster/agent/datatag"
	"lodestar/internal/node/config"
	"lodestar/internal/platform/disk/files"
	"lodestar/internal/platform/exit"
	"lodestar/internal/platform/replica"
)

// Restored makes a cluster's stopped node forget what its disk says of the cluster, since that is an older
// copy. It then starts as one with an empty disk does, but keeps its releases and its apps' data, which is marked as old.
func Restored(node config.Node) error {
	p := &process{Node: node}
	// On a mounted image, a link or an absolute path may lead elsewhere. The image would then start with its old state.
	state := "kv"
	if node.Role == config.Agent {
		state = "known"
	}
	if _, err := os.Stat(p.dataPath(state)); err != nil {
		return exit.BadInput.Errorf("found no state to forget: %w. Unless it was forgotten already, see that `data` in node.yaml leads into the image, and that its partition is mounted", err)
	}
	lock, err := p.openLocked()
	if err != nil {
		return exit.Refused.Errorf("%w; stop the node first, which leaves its apps running", err)
	}
	defer lock.Close()
	// A machine is a keeper too. Its old copy would outweigh any number of controllers that have forgotten.
	if machine := node.AgentPart(); machine.Role == config.Agent {
		part := &process{Node: machine}
		// The record that could tell of the data's age is about to go.
		if err := datatag.MarkPutBack(part.dataPath(appsDir)); err != nil {
			return err
		}
		if err := forgetKeeper(part); err != nil || node.Role == config.Agent {
			return err
		}
	}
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

func forgetKeeper(machine *process) error {
	err := os.Remove(machine.dataPath("known"))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return files.SyncDir(machine.Data)
}
