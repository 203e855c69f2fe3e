package ground

import (
	"testing"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/ledger/ahead"
	lt "lodestar/internal/ground/ledger/ledgertest"
)

// willingDepot gets each release that it is asked for.
type willingDepot struct {
	depot.Ground
	has map[digest.Sum]bool
}

func (d willingDepot) Has(release digest.Sum) bool { return d.has[release] }

func (d willingDepot) Fetch(release digest.Sum, done func(error)) {
	d.has[release] = true
	done(nil)
}

func TestBuildsGiveUpTheGroundsDiskAndAreNotCopiedAgain(t *testing.T) {
	t.Parallel()
	disk, roomy, tidied, now := willingDepot{has: map[digest.Sum]bool{}}, true, 0, int64(100)
	s := &stock{
		builds: map[string][]ahead.Build{}, depot: disk, now: func() time.Time { return time.Unix(now, 0) },
		roomy: func() bool { return roomy }, arrived: func(digest.Sum) {}, tidy: func() { tidied++ },
	}
	first, second := ahead.Build{Release: lt.Release(1), Since: 1, Clusters: []contact.Node{7}}, ahead.Build{Release: lt.Release(2), Since: 2, Clusters: []contact.Node{8}}
	s.replace("nav", []ahead.Build{first})
	if !disk.Has(first.Release) || len(s.releases()) != 1 {
		t.Fatal("a build is not kept")
	}

	roomy = false
	s.review()
	if len(s.releases()) != 0 || tidied != 1 {
		t.Fatal("a disk that is filling up keeps a build")
	}

	roomy = true
	clear(disk.has)
	changed := s.replace("nav", []ahead.Build{first, second})
	if disk.Has(first.Release) || !disk.Has(second.Release) || len(changed) != 1 || changed[0] != 8 {
		t.Fatalf("with room again, it has %v, and tells %v", disk.has, changed)
	}

	now += ahead.Life
	if len(s.releases()) != 0 {
		t.Error("a build is kept past its time")
	}
}
