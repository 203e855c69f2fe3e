package ground

import (
	"slices"
	"testing"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/media"
)

// partialDepot has one release, and its peers have one more.
type partialDepot struct {
	depot.Ground
	here, atPeers digest.Sum
}

func (d partialDepot) Has(id digest.Sum) bool { return id == d.here }

func (d partialDepot) Fetch(id digest.Sum, done func(error)) {
	if id != d.atPeers {
		done(depot.ErrAbsent)
		return
	}
	done(nil)
}

func TestABackupFetchesTheReleasesThatItCanAndCountsTheRest(t *testing.T) {
	lost, here, atPeers := digest.Of([]byte("lost")), digest.Of([]byte("here")), digest.Of([]byte("at peers"))
	g := &Ground{config: Config{Depot: partialDepot{here: here, atPeers: atPeers}}}
	var releases, absent []digest.Sum
	var lacking int
	g.gather(media.Label{Lacking: new(int)}, []digest.Sum{lost, here, atPeers}, func(label media.Label) { releases, absent, lacking = label.Releases, label.Absent, *label.Lacking })
	if !slices.Equal(releases, []digest.Sum{here, atPeers}) || !slices.Equal(absent, []digest.Sum{lost}) || lacking != 1 {
		t.Errorf("it holds %v, and lacks %d: %v", releases, lacking, absent)
	}
}
