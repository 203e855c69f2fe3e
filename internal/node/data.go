package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"

	"lodestar/internal/dtn/flood"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/node/config"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/disk/files"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/message"
	agentprocess "lodestar/internal/runtime/process"
)

func (p *process) dataPath(name string) string { return filepath.Join(p.Data, name) }

// lockData keeps a second process out of the data directory, and other users
// out of its stores, whatever modes they were copied with.
func (p *process) lockData() error {
	if err := os.MkdirAll(p.Data, 0o755); err != nil {
		return err
	}
	dir, err := p.openLocked()
	if err != nil {
		return err
	}
	p.closeLater(dir)
	for _, store := range []string{"kv", "depot", "blobs", "inbox", "outbox"} {
		if err := config.KeepPrivate(p.dataPath(store)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (p *process) openLocked() (*os.File, error) {
	dir, err := os.Open(p.Data)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(dir.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("another process is using %s: %w", p.Data, err), dir.Close())
	}
	return dir, nil
}

// claimData makes the data directory this node's. One that does not say whose
// it is, as none of the first level does, is taken only if whose finds nothing
// in it of another node.
func (p *process) claimData(whose func() string) error {
	if claimed, err := p.CheckData(p.secrets.Owner); err != nil {
		return err
	} else if !claimed {
		if other := whose(); other != "" {
			return p.ForeignData(other)
		}
	}
	// A full disk must not keep a node down. The next start tries again.
	if err := p.ClaimData(p.secrets.Owner); err != nil {
		p.log.Warn("cannot note whose data this is", "error", err)
	}
	return nil
}

const anotherFleet = "another fleet"

// whoseKV looks for signs that a relay's or a replica's state is another site's.
// Nothing in it tells a site's three replicas apart.
func (p *process) whoseKV(kv disk.KV, installed message.Charter) string {
	founded, isGround := ledger.CharterIn(kv)
	if _, isReplica := replica.Peek(kv, ledger.Tag, ""); isReplica && p.Role == config.Relay || isGround && p.Role != config.Ground {
		return "a node with another role"
	} else if isGround && !p.secrets.Site.BelongsTo(founded) {
		return anotherFleet
	}
	ring, self, whose := keys.NewRing(p.secrets.Site, installed), p.secrets.Site.Node, ""
	chartered, unsigned := false, false
	for signed := range flood.Stored(kv) {
		notice, err := message.ParseNotice(signed)
		switch slot := notice.Slot; {
		case err != nil:
			continue
		case slot.Kind.Charters() && (slot.To == self || slot.To == message.Everyone):
			charter, err := notice.Charter()
			chartered = true
			if err == nil && charter.Ground().Keys.Exchange != installed.Ground().Keys.Exchange {
				return anotherFleet
			}
		case slot.Kind != message.KindInventory && slot.To != self && p.Role != config.Relay:
			member, _ := installed.Member(slot.To)
			whose = fmt.Sprintf("node %d %q", slot.To, member.Name)
		}
		// Only a first key is sure to have signed all that its site has sent.
		if sender, known := installed.Member(notice.Slot.From); known && sender.Keys.Version == 0 && !unsigned {
			_, err := message.Verify(signed, ring)
			unsigned = err != nil
		}
	}
	if unsigned && !chartered && !isGround {
		return anotherFleet
	}
	return whose
}

// whoseInstances looks for the record of an instance that was started as
// another machine's. The rest of an agent's data names no cluster.
func (p *process) whoseInstances() string {
	for _, dir := range []string{"apps/instances", "apps/container/instances"} {
		entries, _ := os.ReadDir(p.dataPath(dir)) // a new agent has none
		for _, entry := range entries {
			env := agentprocess.RecordedEnv(filepath.Join(p.dataPath(dir), entry.Name()))
			cluster, machine := env["LODESTAR_CLUSTER"], env["LODESTAR_MACHINE"]
			if cluster != "" && machine != "" && (cluster != p.Site || machine != strconv.Itoa(p.Index)) {
				return fmt.Sprintf("cluster/%s/machine/%s", cluster, machine)
			}
		}
	}
	return ""
}

// giveData hands all that root has written into the data directory to the user
// who owns the node, and who could not start from it otherwise.
func (p *process) giveData(owner *unix.Stat_t) error {
	if os.Geteuid() != 0 || owner.Uid == 0 {
		return nil
	}
	// The root keeps a link that the user has planted from leading elsewhere.
	root, err := os.OpenRoot(p.Data)
	if err != nil {
		return err
	}
	defer root.Close()
	give := func(path string, _ fs.FileInfo) error { return root.Lchown(path, int(owner.Uid), int(owner.Gid)) }
	return errors.Join(give(".", nil), files.Walk(root, give))
}

// nodeUser is the owner of the data directory or, if that is root or there is
// none, of the node's directory.
func (p *process) nodeUser() *unix.Stat_t {
	var owner unix.Stat_t
	if unix.Stat(p.Data, &owner) != nil || owner.Uid == 0 {
		_ = unix.Stat(p.Dir, &owner) // it has just been read
	}
	return &owner
}
