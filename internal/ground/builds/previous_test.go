package builds

import (
	"testing"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/patch/version"
)

func TestOnlyAnEarlierBuilderIsAskedForAnEarlierFormat(t *testing.T) {
	for maker, want := range map[*computer]version.Number{
		{}: version.Fourth,
		{address: "new", Computer: depot.Computer{Checks: true}}: version.Fourth,
		{address: "old"}: version.Third,
	} {
		if got := formatFor(depot.Order{Format: version.Fourth}, maker); got != want {
			t.Errorf("%q is asked for format %d", maker.address, got)
		}
	}
}
