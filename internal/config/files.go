package config

import (
	"bytes"
	"crypto/sha256"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"

	"lodestar/internal/digest"
	"lodestar/internal/exit"
	"lodestar/internal/keys"
	"lodestar/internal/message"
	"lodestar/internal/spec"
	"lodestar/internal/wire"
)

// Secrets is a node's keys file.
type Secrets struct {
	Identity keys.Identity `cbor:"1,keyasint"`
	// Site is zero on an agent, which can sign nothing for its cluster.
	Site keys.Private `cbor:"2,keyasint,omitzero"`
	// AdminToken is the hash of the first operator's token, on the ground.
	AdminToken digest.Sum `cbor:"3,keyasint,omitzero"`
}

// Roster is a charter file: all that is public of the fleet.
type Roster struct {
	Charter message.Charter `cbor:"1,keyasint"`
	// Fleet is left out for relays and controllers.
	Fleet spec.Fleet `cbor:"2,keyasint,omitzero"`
}

// armour is a kind of file that holds one CBOR value, as a PEM block with a
// format number and a checksum. Being text, it survives any secret store.
type armour[T any] struct {
	name, label string
	mode        os.FileMode
}

var (
	secretsFile   = armour[Secrets]{"keys", "LODESTAR NODE KEYS", 0o600}
	rosterFile    = armour[Roster]{"charter", "LODESTAR CHARTER", 0o644}
	authorityFile = armour[keys.Authority]{"authority.key", "LODESTAR AUTHORITY", 0o600}
)

const armourFormat = "1"

// Secrets reads the node's keys.
func (n Node) Secrets() (Secrets, error) { return secretsFile.read(n.Dir) }

// ReadRoster reads the charter in a node's directory, or in init's output.
func ReadRoster(dir string) (Roster, error) { return rosterFile.read(dir) }

// KeepCharter replaces a relay's or a controller's charter with one that it has
// adopted. If the node loses its data, it then still knows its neighbours' keys.
//
// It is written under the version before its own. So the node takes the signed
// one for news, and can pass that on, but takes no older one.
func (n Node) KeepCharter(charter message.Charter) error {
	kept, err := ReadRoster(n.Dir)
	if err != nil || charter.Version <= kept.Charter.Version {
		return err
	}
	charter.Version--
	if bytes.Equal(wire.Encode(charter), wire.Encode(kept.Charter)) {
		return nil
	}
	return rosterFile.write(n.Dir, Roster{Charter: charter})
}

func checksum(data []byte) string { return fmt.Sprintf("%.8x", sha256.Sum256(data)) }

func (a armour[T]) write(dir string, value T) error {
	data := wire.Encode(value)
	headers := map[string]string{"Format": armourFormat, "Checksum": checksum(data)}
	return writeFile(filepath.Join(dir, a.name), pem.EncodeToMemory(&pem.Block{Type: a.label, Headers: headers, Bytes: data}), a.mode)
}

func (a armour[T]) read(dir string) (value T, err error) {
	path := filepath.Join(dir, a.name)
	text, err := os.ReadFile(path)
	if err != nil {
		return value, exit.BadInput.Wrap(err)
	}
	switch block, _ := pem.Decode(text); {
	case block == nil || block.Type != a.label:
		return value, exit.BadInput.Errorf("%s is not the file that lodestar init wrote", path)
	case block.Headers["Format"] != armourFormat:
		return value, exit.BadInput.Errorf("%s has format %q, and this version of Lodestar reads %s", path, block.Headers["Format"], armourFormat)
	case block.Headers["Checksum"] != checksum(block.Bytes):
		return value, exit.BadInput.Errorf("%s is damaged", path)
	default:
		return wire.Decode[T](block.Bytes)
	}
}
