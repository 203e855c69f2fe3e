package config

import (
	"fmt"
	"path/filepath"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/platform/exit"
	"lodestar/internal/protocol/message"
)

// Owner is the one node that a keys file or a data directory serves.
type Owner struct {
	// Fleet is the authority's public key. It is zero for an agent whose keys are
	// of the first level, and then matches any.
	Fleet [32]byte     `cbor:"1,keyasint,omitzero"`
	Node  contact.Node `cbor:"2,keyasint"`
	Site  string       `cbor:"3,keyasint"`
	Role  Role         `cbor:"4,keyasint"`
	Index int          `cbor:"5,keyasint,omitempty"`
}

// OwnerFileName is the file in a data directory that says whose it is.
const OwnerFileName = "owner"

var ownerFile = pemFile[Owner]{OwnerFileName, "LODESTAR DATA OWNER", 0o644}

// String is the node's directory under init's output.
func (o Owner) String() string { return Node{Role: o.Role, Site: o.Site, Index: o.Index}.Target() }

// Secrets reads the node's keys, and refuses those of any other node.
func (n Node) Secrets() (Secrets, error) {
	secrets, err := secretsFile.read(n.Dir)
	if err != nil {
		return secrets, err
	}
	path := filepath.Join(n.Dir, secretsFile.name)
	// An agent has no charter, and other roles report a missing one when they need it.
	installed, unread := ReadCharter(n.Dir)
	if unread == nil && secrets.Site.Node != 0 && !secrets.Site.BelongsTo(installed.Charter) {
		return secrets, exit.BadInput.Errorf("%s and the charter beside it are of different fleets; copy both from one directory that init wrote", path)
	}
	if secrets.Owner == (Owner{}) {
		if secrets.Owner, err = n.inferOwner(secrets, installed.Charter); err != nil {
			return secrets, exit.BadInput.Errorf("%s: %w", path, err)
		}
	}
	if secrets.Owner.String() != n.Target() {
		return secrets, exit.BadInput.Errorf("%s holds the keys of %s, and %s is for %s; each node has a keys file of its own", path, secrets.Owner, FileName, n.Target())
	}
	return secrets, nil
}

// inferOwner is for keys of the first level, which name their node only in
// their certificate. What they do not say is taken from node.yaml.
func (n Node) inferOwner(secrets Secrets, charter message.Charter) (Owner, error) {
	site, peer, err := secrets.Identity.Names()
	owner := Owner{Fleet: secrets.Site.Authority, Node: site, Site: n.Site, Role: n.Role, Index: peer.Index}
	if member, known := charter.Member(site); known {
		owner.Site, owner.Role = member.Name, map[message.Role]Role{message.Ground: Ground, message.Relay: Relay, message.Cluster: Controller}[member.Role]
	} else if !peer.Machine && n.Role == Agent {
		err = fmt.Errorf("these are the keys of %v of node %d, not an agent's", peer, site)
	} else if len(charter.Members) > 0 {
		owner.Site = fmt.Sprintf("node %d", site) // it is outside this site's share
	}
	if peer.Machine {
		owner.Role = Agent
	}
	return owner, err
}

// CheckData refuses a data directory that another node has claimed. Its log,
// its votes and its apps would otherwise become this node's, and spread from
// it. claimed is false if the directory does not say whose it is.
func (n Node) CheckData(self Owner) (claimed bool, err error) {
	found, unread := ownerFile.read(n.Data)
	switch {
	case unread != nil:
		return false, nil //nolint:nilerr // Its contents are examined instead.
	case found.ofAnotherFleet(self):
		return true, n.ForeignData(found.String() + " of another fleet")
	case found.Node != self.Node && found.Site == self.Site:
		return true, n.ForeignData(fmt.Sprintf("%s when that was node %d", found, found.Node))
	case found.Node != self.Node || found.Role != self.Role:
		return true, n.ForeignData(found.String())
	// A builder's number changes when an earlier one leaves the list, and its cache suits any.
	case found.Index != self.Index && self.Role != Builder:
		return true, n.ForeignData(found.String())
	}
	return true, nil
}

func (o Owner) ofAnotherFleet(self Owner) bool {
	var unknown [32]byte
	return o.Fleet != self.Fleet && o.Fleet != unknown && self.Fleet != unknown
}

// HoldsAnotherFleet reports whether a node of another fleet has claimed the data directory.
func (n Node) HoldsAnotherFleet(self Owner) bool {
	found, err := ownerFile.read(n.Data)
	return err == nil && found.ofAnotherFleet(self)
}

// ForeignData is the refusal of a data directory that is someone else's.
func (n Node) ForeignData(whose string) error {
	return exit.BadInput.Errorf("%s holds the data of %s, and this node is %s; move it away, and the node starts empty and catches up", n.Data, whose, n.Target())
}

// ClaimData writes into the data directory whose it is.
func (n Node) ClaimData(self Owner) error {
	if found, err := ownerFile.read(n.Data); err == nil && (found == self || self.Fleet == [32]byte{}) {
		return nil
	}
	return ownerFile.write(n.Data, self)
}
