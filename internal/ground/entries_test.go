package ground

import (
	"strings"
	"testing"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/content/release/releasetest"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
)

func TestTheTargetWithTheLeastMemoryBoundsAReleasesFiles(t *testing.T) {
	d := lt.New()
	d.Hear("a", message.Report{Equipment: message.Equipment{MostEntries: 10}})
	g := &Ground{ledger: d.Ledger, config: Config{MostEntries: 20}}
	for targets, want := range map[string]int{"a b": 10, "b": 20} {
		deploy := lt.Deploy(1, strings.Fields(targets)...)
		if got, site := g.mostEntries(deploy, deploy.Release); got != want {
			t.Errorf("on %s, %s allows %d files", targets, site, got)
		}
	}
}

func TestAReleaseWithTooManyFilesIsRefused(t *testing.T) {
	s := newTrio(t, 3)
	manifest, err := release.OfFiles(map[string][]release.Chunk{"a": nil, "b": nil})
	if err != nil {
		t.Fatal(err)
	}
	config := &s.leader().ground.config
	config.Open = func(digest.Sum) (*release.Manifest, release.Source, error) {
		return manifest, &releasetest.Memory{}, nil
	}
	deploy := lt.Deploy(1, "a")
	deploy.Spec.Command, config.MostEntries = []string{"true"}, 1
	if _, err := s.submit(deploy); err == nil || !strings.Contains(err.Error(), "2 files, and the ground has the memory for 1") {
		t.Errorf("got %v", err)
	}
	config.MostEntries = 2
	s.save(deploy)
}
