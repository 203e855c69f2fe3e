package release_test

import (
	"fmt"
	"testing"
	"unsafe"

	"lodestar/internal/content/release"
	"lodestar/internal/platform/knownbug"
)

// A controller holds the manifests of a patch's base and of its target in memory at once.
func TestTheLargestReleasesManifestsFitAControllersMemory(t *testing.T) {
	knownbug.Shows(t, func() error {
		const memory, pathLength = 512 << 20, len("node_modules/package-1234/lib/part1/file-123456.js")
		each := int(unsafe.Sizeof(release.Entry{})+unsafe.Sizeof(release.Chunk{})) + pathLength
		if both := 2 * release.MaxEntries * each; both > memory {
			return fmt.Errorf("two releases of %d files take at least %d MB", release.MaxEntries, both>>20)
		}
		return nil
	})
}
