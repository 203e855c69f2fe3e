// Package origin notes where an agent's data directory is used, so that a copy of
// it knows that it is one. It owns one file there, and needs no network.
package origin

import (
	"bytes"
	"crypto/sha256"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"lodestar/internal/cluster/order"
	"lodestar/internal/platform/disk/files"
)

const fileName = "origin"

// Place is a data directory on a computer.
type Place struct {
	Dir string `cbor:"1,keyasint"`
	// Cards are the addresses that the computer's network cards came with. A
	// container has none.
	Cards []string `cbor:"2,keyasint,omitempty"`
}

// Here is a data directory on this computer.
func Here(dir string) (Place, error) {
	dir, err := filepath.Abs(dir)
	place := Place{Dir: dir}
	devices, _ := filepath.Glob("/sys/class/net/*/device") // the pattern is sound
	for _, device := range devices {
		read := func(name string) string {
			text, _ := os.ReadFile(filepath.Join(filepath.Dir(device), name))
			return strings.TrimSpace(string(text))
		}
		const permanent = "0"
		if read("addr_assign_type") == permanent {
			place.Cards = append(place.Cards, read("address"))
		}
	}
	return place, err
}

// Copied reports whether the directory was last used where an agent may still be
// using it: on another computer, or in another directory that is still there.
func (p Place) Copied() bool {
	data, _ := os.ReadFile(filepath.Join(p.Dir, fileName))
	body := data[:max(0, len(data)-sha256.Size)]
	last, err := order.Decode[Place](body)
	if err != nil || !bytes.Equal(data, withSum(body)) { // a damaged address would pass for another computer's
		return false
	}
	if len(p.Cards) > 0 && len(last.Cards) > 0 && !slices.ContainsFunc(p.Cards, func(card string) bool { return slices.Contains(last.Cards, card) }) {
		return true
	}
	own, _ := os.Stat(filepath.Join(p.Dir, fileName))
	other, err := os.Stat(filepath.Join(last.Dir, fileName))
	return err == nil && !os.SameFile(own, other)
}

// Claim makes this the place where the directory is used.
func (p Place) Claim() error {
	draft, err := files.NewDraft(p.Dir)
	if err != nil {
		return err
	}
	defer draft.Discard()
	if _, err := draft.Write(withSum(order.Encode(p))); err != nil {
		return err
	}
	return draft.Commit(fileName)
}

func withSum(body []byte) []byte {
	sum := sha256.Sum256(body)
	return slices.Concat(body, sum[:])
}
