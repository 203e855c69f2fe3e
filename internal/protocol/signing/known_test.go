package signing_test

import (
	"testing"

	"lodestar/internal/platform/knownbug"
	"lodestar/internal/protocol/signing"
)

func TestKnownBugASignatureCoversNoMixtureOfOverrides(t *testing.T) {
	rules := signing.Read(root.Public(), []signing.Statement{both})
	mixed := must(sent(rules, root.Signer(), "mars"))
	mixed.Env["ZONE"] = privileged().Env["ZONE"]
	knownbug.ShowsIf(t, rules.Check("gps", release, mixed) == nil, "one cluster's EXTRA passes with the others' ZONE")
}

func TestKnownBugByDefaultAPrivilegedAppNeedsASignature(t *testing.T) {
	rules := signing.Read(root.Public(), nil)
	knownbug.ShowsIf(t, rules.Check("gps", release, privileged()) == nil, "a token alone can start an app that takes its machine over")
}
