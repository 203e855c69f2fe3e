package config

import (
	"crypto/rand"
	"crypto/tls"
	"fmt"

	"lodestar/internal/node/guard"
	"lodestar/internal/platform/exit"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/signing"
)

// OwnFile is what the node itself has added to its keys file: its later keys, and the statements that it has heard.
// It lies beside that, so that it outlives the node's data.
type OwnFile struct {
	Owner Owner    `cbor:"1,keyasint"`
	Own   keys.Own `cbor:"2,keyasint"`
	// Issuer is that of the keys file when this was saved, and Outlived as in guard.Config.
	Issuer   signing.Key           `cbor:"3,keyasint,omitzero"`
	Outlived []signing.Certificate `cbor:"4,keyasint,omitempty"`
}

var ownFile = pemFile[OwnFile]{"own", "LODESTAR OWN KEYS", 0o600}

// KeepOwn saves the node's.
func (n Node) KeepOwn(own OwnFile) error { return ownFile.write(n.Dir, own) }

// Credentials are all that a node proves itself with.
type Credentials struct {
	Secrets
	OwnFile OwnFile
	// Unsaved is set if OwnFile differs from what is on the disk.
	Unsaved bool
	Guard   guard.Config
}

// Credentials reads the node's. If its own file is missing, damaged or another's, it starts again from its keys file.
func (n Node) Credentials() (Credentials, error) {
	secrets, err := n.Secrets()
	if err != nil {
		return Credentials{}, err
	}
	c := Credentials{Secrets: secrets, Guard: guard.Config{Fleet: secrets.Owner.Fleet}}
	if _, c.Guard.Issuer, err = secrets.Identity.Parse(); err != nil {
		return c, exit.BadInput.Wrap(err)
	}
	c.Guard.Ground = n.Role == Ground
	var issuer signing.Key
	if c.Guard.Issuer != nil {
		issuer = keys.IssuerKey(c.Guard.Issuer)
	}
	c.OwnFile, err = ownFile.read(n.Dir)
	if err != nil || c.OwnFile.Owner != secrets.Owner || !secrets.began(c.OwnFile.Own) {
		c.OwnFile, c.Unsaved = OwnFile{Owner: secrets.Owner, Own: n.firstOwn(secrets, issuer), Issuer: issuer}, true
	}
	if secrets.Joined != nil {
		c.Guard.Pinned = secrets.Joined.Issuers
	}
	installed, _ := ReadCharter(n.Dir) // an agent has none
	c.Guard.Origin = secrets.OriginUnder(installed.Charter)
	if c.OwnFile.Issuer != issuer {
		c.OwnFile.Issuer, c.OwnFile.Outlived, c.Unsaved = issuer, guard.New(c.Guard, c.OwnFile.Own).Roll().EndedCertificates(), true
	}
	c.Guard.Outlived = c.OwnFile.Outlived
	return c, nil
}

// OriginUnder takes from a charter only which of the node's own derived keys is in force. A stolen
// ground could otherwise name a key of its own, and grant itself a place on the site's LAN.
func (s Secrets) OriginUnder(charter message.Charter) signing.Origin {
	if s.Joined != nil {
		return s.Joined.Origin
	}
	self, _ := charter.Member(s.Owner.Node)
	origin := self.Origin()
	origin.Site, origin.Key, origin.Derived = s.Owner.Node, signing.Key{}, len(s.Site.Signing) > 0
	if origin.Derived {
		origin.Key = keys.Secret(s.Site.Signing[min(int(self.Keys.Version), len(s.Site.Signing)-1)]).Public()
	}
	return origin
}

// began reports whether some keys go with this keys file, and not with one that it has replaced.
func (s Secrets) began(own keys.Own) bool {
	if s.Joined == nil {
		return own.Inbox == keys.Secret{} && (len(own.Keys) > 0) == (s.Site.Node != 0)
	}
	return len(own.Keys) > 0 && own.Keys[0] == s.Joined.Own.Keys[0]
}

// firstOwn gives a member that init wrote a key, which it grants with its site's. Nothing could grant such an agent's.
func (n Node) firstOwn(secrets Secrets, issuer signing.Key) keys.Own {
	if secrets.Joined != nil {
		return secrets.Joined.Own
	} else if secrets.Site.Node == 0 {
		return keys.Own{}
	}
	own := keys.NewOwn(rand.Reader, n.usualName())
	own.Badge = signing.Badge{Places: n.places(), Issuer: issuer}
	return own
}

// usualName is what `lodestar keys` calls a node, unless it has joined under another.
func (n Node) usualName() string {
	return fmt.Sprintf("%s/%d", map[Role]string{Ground: "replica", Relay: "relay", Controller: "controller", Agent: "machine"}[n.Role], n.Index)
}

func (n Node) places() string {
	if n.Agent {
		return n.Peer().String() + " " + n.AgentPart().Peer().String()
	}
	return n.Peer().String()
}

// LAN lets a command speak as the node, on its site's LAN.
func (n Node) LAN() (*tls.Config, error) {
	c, err := n.Credentials()
	if err != nil {
		return nil, err
	}
	issued, _, err := c.Identity.Parse()
	return guard.New(c.Guard, c.OwnFile.Own).TLS(n.Peer().String(), issued), err
}
