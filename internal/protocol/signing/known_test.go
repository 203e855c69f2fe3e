package signing_test

import (
	"testing"

	"lodestar/internal/platform/knownbug"
	"lodestar/internal/protocol/signing"
)

func TestKnownBugByDefaultAPrivilegedAppNeedsASignature(t *testing.T) {
	rules := signing.Read(root.Public(), nil)
	knownbug.ShowsIf(t, rules.Check("gps", release, privileged()) == nil, "a token alone can start an app that takes its machine over")
}
