package ondisk

import (
	"testing"
	"time"

	"lodestar/internal/content/digest"
)

// collected reports once a collection with this list has run: it deletes a release that nothing covers.
func collected(t *testing.T, m *member, finish func([]digest.Sum), bait *sample, wanted ...digest.Sum) {
	t.Helper()
	finish(wanted)
	eventually(t, "the collection has run", func() bool { return !m.Has(bait.ID()) })
}

func TestTheGroundDeletesOnlyByAListThatIsNewerThanAReleasesLastUse(t *testing.T) {
	ground := newSite(t, 0)
	for _, m := range ground {
		m.ground.grace = time.Nanosecond
	}
	m, saved, orphan, bait := ground[0], newSample(t, noise(1, 1000)), newSample(t, noise(2, 1000)), newSample(t, noise(3, 1000))
	asked := make(chan struct{}, 100)
	m.ground.OnSurplus(func() { asked <- struct{}{} })

	// The list is read, and only then do two releases arrive and outlast their grace.
	m.plant(t, bait)
	stale := m.ground.Collect()
	for _, s := range []*sample{saved, orphan} {
		letGo := m.store.Hold(s.ID())
		m.upload(t, s)
		ok(t, m.secure(s.ID()))
		letGo()
	}
	eventually(t, "their grace has ended", func() bool { return len(m.store.Idle()) == 3 })
	collected(t, m, stale, bait)
	if !m.whole(saved) || !m.Has(orphan.ID()) {
		t.Fatal("a release was deleted by a list from before it arrived")
	}
	<-asked
	if collected(t, m, m.ground.Collect(), orphan, saved.ID()); !m.whole(saved) {
		t.Fatal("a wanted release was deleted")
	}
}
