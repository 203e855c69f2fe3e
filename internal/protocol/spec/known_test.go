package spec

import (
	"testing"

	"lodestar/internal/platform/knownbug"
	"lodestar/internal/protocol/wire"
)

func TestKnownBugAnEmptiedOverrideOutlivesAGroundOfThree(t *testing.T) {
	type overrideOfThree struct {
		Machines map[string]string `cbor:"5,keyasint,omitempty"`
	}
	read, err := wire.Decode[overrideOfThree](wire.Encode(Override{AnyMachine: true}))
	if err != nil {
		t.Fatal(err)
	}
	stored, err := wire.Decode[Override](wire.Encode(read))
	if err != nil {
		t.Fatal(err)
	}
	knownbug.ShowsIf(t, !stored.Empties(), "the override no longer empties `machines`")
}
