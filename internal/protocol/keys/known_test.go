package keys_test

import (
	"testing"

	"lodestar/internal/platform/knownbug"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/spec"
)

func TestKnownBugANewKeyVersionReplacesTheHopKey(t *testing.T) {
	root := keys.SeededAuthority(1)
	stolen, next := root.Private(spec.Site{Node: 2}), root.Private(spec.Site{Node: 2, KeyVersion: 1})
	knownbug.ShowsIf(t, next.Exchange == stolen.Exchange, "the secret that the hop keys come from is the same")
}
