package inspect

import (
	"bytes"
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
	for _, name := range slices.Sorted(maps.Keys(secrets)) {
		value := secrets[name]
		if len(value) < shortestSecret {
			continue
		}
		for _, entry := range manifest.Entries() {
			if around := entry.Size() - int64(len(value)); around < 0 || around > int64(mostAround) {
				continue
			}
			var content []byte
			for _, chunk := range entry.Chunks {
				var err error
				if content, err = chunks.Append(content, chunk); err != nil {
					return err
				}
			}
			if bytes.Contains(content, []byte(value)) {
				return fmt.Errorf("%q holds the secret %s, and would be shipped with the release; keep it outside the artifact", entry.Path, name)
			}
		}
	}
	return nil
}
