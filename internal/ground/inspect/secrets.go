package inspect

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"lodestar/internal/content/release"
	"lodestar/internal/protocol/spec"
)

// shortestSecret is the least that is unlikely to fill a file by chance.
const shortestSecret = 6

// Secrets refuses a release that has a file with nothing in it but a secret. That
// is the secret's own file, or a copy, and every replica, backup and machine
// would keep it in the clear.
func Secrets(common spec.Secrets, own spec.ClusterSecrets, manifest *release.Manifest, chunks release.Source) error {
	const mostAround = len("\ufeff\r\n")
	found, err := findSecrets(common, own, manifest, chunks, func(value string) int { return len(value) + mostAround })
	if err != nil || len(found) == 0 {
		return err
	}
	return errors.New(found[0])
}

// NoteSecrets names the small files that have a secret among other text, such as a .env.
// Those are not refused, since a secret may also be an ordinary word.
func NoteSecrets(common spec.Secrets, own spec.ClusterSecrets, manifest *release.Manifest, chunks release.Source) ([]string, error) {
	const largestSearched = 64 << 10
	return findSecrets(common, own, manifest, chunks, func(string) int { return largestSearched })
}

// sought is a secret's value, and what to call it.
type sought struct {
	name, value string
	found       bool
}

// beginning is what secrets are looked up by, so that a release is read as quickly for a fleet's as for one.
type beginning [shortestSecret]byte

func (b beginning) slot() uint16 {
	return uint16(binary.LittleEndian.Uint32(b[:]) * 0x9e3779b1 >> 16)
}

// findSecrets speaks of the first file that holds each secret, among those up to some size.
func findSecrets(common spec.Secrets, own spec.ClusterSecrets, manifest *release.Manifest, chunks release.Source, largest func(value string) int) (found []string, err error) {
	byBeginning, begins, sizes := map[beginning][]*sought{}, new([1 << 16]bool), map[[2]int]bool{}
	add := func(secrets spec.Secrets, whose string) {
		for _, name := range slices.Sorted(maps.Keys(secrets)) {
			if value := secrets[name]; len(value) >= shortestSecret {
				key := beginning([]byte(value))
				byBeginning[key], begins[key.slot()] = append(byBeginning[key], &sought{name: name + whose, value: value}), true
				sizes[[2]int{len(value), largest(value)}] = true
			}
		}
	}
	add(common, "")
	for _, cluster := range slices.Sorted(maps.Keys(own)) {
		add(own[cluster], " of "+cluster)
	}
	fits := func(size int64) bool {
		for between := range sizes {
			if int64(between[0]) <= size && size <= int64(between[1]) {
				return true
			}
		}
		return false
	}
	var content []byte
	for _, entry := range manifest.Entries() {
		if !fits(entry.Size()) {
			continue
		}
		if content, err = appendFile(content[:0], entry, chunks); err != nil {
			return nil, err
		}
		for rest := content; len(rest) >= shortestSecret; rest = rest[1:] {
			if !begins[beginning(rest).slot()] {
				continue
			}
			for _, secret := range byBeginning[beginning(rest)] {
				if !secret.found && len(content) <= largest(secret.value) && bytes.HasPrefix(rest, []byte(secret.value)) {
					secret.found = true
					found = append(found, fmt.Sprintf("%q holds the secret %s, which would be shipped with the release; keep it outside the artifact", entry.Path, secret.name))
				}
			}
		}
	}
	return found, nil
}

func appendFile(content []byte, entry release.Entry, chunks release.Source) (_ []byte, err error) {
	for _, chunk := range entry.Chunks {
		if content, err = chunks.Append(content, chunk); err != nil {
			return nil, err
		}
	}
	return content, nil
}
