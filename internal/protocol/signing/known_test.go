package signing_test

import (
	"testing"

	"lodestar/internal/content/digest"
	"lodestar/internal/platform/knownbug"
	"lodestar/internal/protocol/signing"
)

func TestKnownBugByDefaultAPrivilegedAppNeedsASignature(t *testing.T) {
	rules := signing.Read(root.Public(), nil)
	knownbug.ShowsIf(t, rules.Check("gps", release, privileged()) == nil, "a token alone can start an app that takes its machine over")
}

func TestKnownBugASignatureOfThreeCoversNoMixtureOfOverrides(t *testing.T) {
	build := signing.NewBuild("gps", []digest.Sum{release}, privileged(), nil)
	mixed := privileged().For("mars", nil)
	if mixed.Env["ZONE"] = privileged().Env["ZONE"]; build.Covers("gps", release, mixed, nil) == nil {
		t.Fatal("a new signature covers the mixture")
	}
	build.Layers = nil // release 3.0 neither writes nor reads them
	knownbug.ShowsIf(t, build.Covers("gps", release, mixed, nil) == nil, "one cluster's EXTRA passes with the others' ZONE")
}
