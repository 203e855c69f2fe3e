package config

import (
	"bytes"
	"crypto/sha256"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/platform/certs"
	"lodestar/internal/platform/disk/files"
	"lodestar/internal/platform/exit"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

// Secrets is a node's keys file.
type Secrets struct {
	Identity keys.Identity `cbor:"1,keyasint"`
	// Site is zero on an agent or a builder, which can sign nothing.
	Site keys.Private `cbor:"2,keyasint,omitzero"`
	// AdminToken is the hash of the first operator's token, on the ground.
	AdminToken digest.Sum `cbor:"3,keyasint,omitzero"`
	Owner      Owner      `cbor:"21,keyasint,omitzero"`
	// Machine is the identity of the agent that a controller runs.
	Machine keys.Identity `cbor:"220,keyasint,omitzero"`
	// Introduction is a relay's, for sites whose charter does not name it yet.
	Introduction []byte `cbor:"22,keyasint,omitempty"`
	// MetricsToken is the hash of the one that other computers must show.
	MetricsToken digest.Sum `cbor:"960,keyasint,omitzero"`
	// Joined takes the place of Identity on a node that has joined with a ticket.
	Joined *Joined `cbor:"610,keyasint,omitempty"`
	// Issued names what Identity was issued for.
	Issued digest.Short `cbor:"240,keyasint,omitempty"`
}

// CharterFile is a charter file: all that is public of the fleet, or a site's share of that.
type CharterFile struct {
	Charter message.Charter `cbor:"1,keyasint"`
	// Fleet is left out for relays and controllers.
	Fleet spec.Fleet `cbor:"2,keyasint,omitzero"`
	// History has the fingerprints of the fleets that init has written in this
	// directory, the present one last.
	History []digest.Short `cbor:"40,keyasint,omitempty"`
	// Combined is Installation.Combined, in init's output.
	Combined map[contact.Node]int `cbor:"220,keyasint,omitempty"`
	// Layouts go with Fleet.
	Layouts map[contact.Node]spec.Layout `cbor:"610,keyasint,omitempty"`
	// Endorsement is the root's signature on the charter's members, in init's output.
	Endorsement []byte `cbor:"960,keyasint,omitempty"`
}

// pemFile is a kind of file that holds one CBOR value, as a PEM block with a
// format number and a checksum. Being text, it survives any secret store.
type pemFile[T any] struct {
	name, label string
	mode        os.FileMode
}

var (
	secretsFile   = pemFile[Secrets]{"keys", "LODESTAR NODE KEYS", 0o600}
	charterFile   = pemFile[CharterFile]{"charter", "LODESTAR CHARTER", 0o644}
	authorityFile = pemFile[keys.Authority]{"authority.key", "LODESTAR AUTHORITY", 0o600}
)

const pemFormat = "1"

// ReadCharter reads the charter in a node's directory, or in init's output.
func ReadCharter(dir string) (CharterFile, error) { return charterFile.read(dir) }

// ReadAuthority reads an authority.key under any name.
func ReadAuthority(path string) (keys.Authority, error) {
	file := authorityFile
	file.name = filepath.Base(path)
	return file.read(filepath.Dir(path))
}

// KeepCharter replaces a relay's or a controller's charter with one that it has
// adopted. If the node loses its data, it then still knows its neighbours' keys.
//
// It is written under the version before its own. So the node takes the signed
// one for news, and can pass that on, but takes no older one.
func (n Node) KeepCharter(charter message.Charter) error {
	kept, err := ReadCharter(n.Dir)
	if err != nil || charter.Version <= kept.Charter.Version && charter.PlanVersion <= kept.Charter.PlanAsOf() {
		return err
	}
	charter = charter.WithStatements(kept.Charter.Ground().Statements)
	charter.Version = max(charter.Version-1, kept.Charter.Version)
	if bytes.Equal(wire.Encode(charter), wire.Encode(kept.Charter)) {
		return nil
	}
	return charterFile.write(n.Dir, CharterFile{Charter: charter})
}

func checksum(data []byte) string { return fmt.Sprintf("%.8x", sha256.Sum256(data)) }

// replaceChanged leaves a file alone if it has that content and mode, so that only what has changed need be copied to a node.
func replaceChanged(path string, data []byte, mode os.FileMode) error {
	if info, err := os.Stat(path); err == nil && info.Size() == int64(len(data)) && info.Mode() == mode {
		if present, err := os.ReadFile(path); err == nil && bytes.Equal(present, data) {
			return nil
		}
	}
	return files.Replace(path, data, mode)
}

func (a pemFile[T]) block(value T) *pem.Block {
	data := wire.Encode(value)
	return &pem.Block{Type: a.label, Headers: map[string]string{"Format": formatOf(value), "Checksum": checksum(data)}, Bytes: data}
}

func (a pemFile[T]) write(dir string, value T) error {
	return replaceChanged(filepath.Join(dir, a.name), pem.EncodeToMemory(a.block(value)), a.mode)
}

func (a pemFile[T]) read(dir string) (value T, err error) {
	path := filepath.Join(dir, a.name)
	text, err := os.ReadFile(path)
	if err == nil && a.mode&othersAccess == 0 {
		err = KeepPrivate(path)
	}
	if err != nil {
		return value, exit.BadInput.Wrap(err)
	}
	switch block, _ := pem.Decode(certs.PlainPEM(text)); {
	case block == nil || block.Type != a.label:
		return value, exit.BadInput.Errorf("%s is not the file that lodestar wrote", path)
	case block.Headers["Format"] != pemFormat && block.Headers["Format"] != foundingFormat:
		return value, exit.BadInput.Errorf("%s has format %q, and this version of Lodestar reads %s", path, block.Headers["Format"], pemFormat)
	case block.Headers["Checksum"] != checksum(block.Bytes):
		return value, exit.BadInput.Errorf("%s is damaged", path)
	default:
		return wire.Decode[T](block.Bytes)
	}
}
