package config

import (
	"cmp"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/signing"
	"lodestar/internal/protocol/wire"
)

// Join makes a node's own key, and writes its directory. It keeps any data there, edits to node.yaml, and what the node had of its site's keys.
// name may be empty. founding lets a controller found its site's group.
func (t Ticket) Join(node Node, name string, founding bool) (signing.Key, error) {
	if err := errors.Join(os.MkdirAll(node.Dir, 0o700), os.MkdirAll(node.Data, 0o755)); err != nil {
		return signing.Key{}, err
	}
	kind := signing.Member
	if node.Role == Agent {
		kind = signing.Machine
	}
	common, _ := wire.Decode[Common](t.Kit.Common) // the file has a checksum
	secrets := Secrets{Owner: t.Owner(node), MetricsToken: common.MetricsToken, Joined: &Joined{Origin: t.Site().Origin(), Issuers: t.Issuers}}
	secrets.Site, secrets.Joined.Own = t.Secret.Join(rand.Reader, kind, cmp.Or(name, node.usualName()), strings.Fields(node.places())...)
	t.inherit(node, &secrets)
	// One that the node has kept is no older than the ticket's, unless that was made since.
	if kept, err := ReadCharter(node.Dir); node.Role != Agent && (err != nil || kept.Charter.Version <= t.Kit.Charter.Version) {
		if err := charterFile.write(node.Dir, CharterFile{Charter: t.Kit.Charter}); err != nil {
			return signing.Key{}, err
		}
	}
	if founding {
		if err := replica.WriteMarker(node.Data); err != nil {
			return signing.Key{}, err
		}
	}
	if err := node.update(); err != nil {
		return signing.Key{}, err
	}
	// The keys come last, so a directory that has them is whole.
	return secrets.Joined.Own.Keys[0].Public(), secretsFile.write(node.Dir, secrets)
}

// inherit carries over what the node that was here knew: the revocations that it had heard, and the keys
// to the site's secrets. The site may not have heard of this ticket, and then has handed it none of those.
func (t Ticket) inherit(node Node, next *Secrets) {
	before, err := node.Credentials()
	if err != nil || before.Owner.Fleet != next.Owner.Fleet || before.Owner.Node != next.Owner.Node {
		return
	}
	own := before.OwnFile.Own
	next.Joined.Own.Statements = signing.Union(next.Joined.Own.Statements, own.Statements)
	if before.Site.Node == 0 || next.Site.Node == 0 {
		return
	}
	var kept []message.Charter
	if file, err := ReadCharter(node.Dir); err == nil {
		kept = append(kept, file.Charter)
	}
	own.Statements = next.Joined.Own.Statements
	next.Site = next.Site.Inheriting(before.Site, own, t.Kit.Charter, kept...)
}

// Owner is a node's that joins with the ticket.
func (t Ticket) Owner(node Node) Owner {
	return Owner{Fleet: t.Secret.Fleet, Node: t.Secret.Site, Site: node.Site, Role: node.Role, Index: node.Index}
}

// MayFound reports whether a node is taken for one of a new site. If its site has run and lost every disk, it
// must instead ask the ground before it starts anything, or a hook might run again.
func (t Ticket) MayFound(node Node, now time.Time) bool {
	return node.Role == Controller && node.Index < lan.Places(len(node.Replicas)) && now.Unix() < t.Founds && !slices.Contains(t.Founded, node.Index)
}

// HasKeys reports whether a directory is a node's.
func HasKeys(dir string) bool {
	_, err := os.Lstat(filepath.Join(dir, secretsFile.name))
	return err == nil
}
