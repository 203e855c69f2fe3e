package ground

import (
	"strings"
	"testing"

	"lodestar/internal/content/release"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
)

func TestTheTargetWithTheLeastMemoryBoundsAReleasesFiles(t *testing.T) {
	d := lt.New()
	d.Hear("a", message.Report{Equipment: message.Equipment{MostEntries: 10}})
	g := &Ground{ledger: d.Ledger}
	for targets, want := range map[string]int{"a b": 10, "b": release.MaxEntries} {
		deploy := lt.Deploy(1, strings.Fields(targets)...)
		if got, site := g.mostEntries(deploy, deploy.Release); got != want {
			t.Errorf("on %s, %s allows %d files", targets, site, got)
		}
	}
}
