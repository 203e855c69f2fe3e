package api

import (
	"testing"

	"lodestar/internal/content/release"
)

func TestAReleaseThatWasChosenForSomeTargetsIsNoOthers(t *testing.T) {
	artifact, err := release.Open(t.Context(), ".")
	if err != nil {
		t.Fatal(err)
	}
	defer artifact.Close()
	for target, servesMars := range map[string]bool{"moon": false, "": true} {
		var deploy Submission
		Artifacts{target: artifact}.name(&deploy, nil)
		if deploy.ReleaseFor("moon") != artifact.ID() || deploy.ReleaseFor("mars").IsZero() == servesMars {
			t.Errorf("for %q, the releases are %v", target, deploy.Releases)
		}
	}
}
