//go:build !linux

package release

import "context"

// Write refuses, since only Linux is sure to keep a release's modes, links and names.
func Write(_ context.Context, dir string, _ *Manifest, _ Source) error {
	return invalid("%s: a release's files can be written only on Linux", dir)
}

func hasWriter(string) bool { return false }

func capabilityOf(string) []byte { return nil }
