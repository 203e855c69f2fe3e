package inspect

import (
	"bytes"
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
func Secrets(secrets spec.Secrets, manifest *release.Manifest, chunks release.Source) error {
	const mostAround = len("\ufeff\r\n")
	found, err := findSecrets(secrets, manifest, chunks, func(value string) int { return len(value) + mostAround })
	if err != nil || len(found) == 0 {
		return err
	}
	return errors.New(found[0])
}

// NoteSecrets names the small files that have a secret among other text, such as a .env.
// Those are not refused, since a secret may also be an ordinary word.
func NoteSecrets(secrets spec.Secrets, manifest *release.Manifest, chunks release.Source) ([]string, error) {
	const largestSearched = 64 << 10
	return findSecrets(secrets, manifest, chunks, func(string) int { return largestSearched })
}

// findSecrets speaks of the first file that holds each secret, among those up to some size.
func findSecrets(secrets spec.Secrets, manifest *release.Manifest, chunks release.Source, largest func(value string) int) (found []string, err error) {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(secrets)), func(name string) bool { return len(secrets[name]) < shortestSecret })
	var content []byte
	for _, entry := range manifest.Entries() {
		content = content[:0]
		for _, name := range slices.Clone(names) {
			value := secrets[name]
			if size := entry.Size(); size < int64(len(value)) || size > int64(largest(value)) {
				continue
			}
			if len(content) == 0 {
				if content, err = appendFile(content, entry, chunks); err != nil {
					return nil, err
				}
			}
			if bytes.Contains(content, []byte(value)) {
				found = append(found, fmt.Sprintf("%q holds the secret %s, which would be shipped with the release; keep it outside the artifact", entry.Path, name))
				names = slices.DeleteFunc(names, func(other string) bool { return other == name })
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
