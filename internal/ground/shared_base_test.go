package ground

import (
	"slices"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
)

func TestAFirstInstallIsGuessedByWhatItsClustersHaveOfOtherApps(t *testing.T) {
	s, d := newTrio(t, 3), lt.New()
	d.Submit(lt.Deploy(1, "a", "b"))
	d.Report("a", 1, message.Running, 1)
	g := s.leader().ground
	g.ledger = d.Ledger
	whole := func() depot.Measured {
		return depot.Measured{Size: lt.Size, Added: []int64{lt.Size}, Guesses: []int64{lt.Size}, Largest: []depot.Cost{{Path: "base"}}}
	}
	for name, c := range map[string]struct {
		targets []string
		want    int64
	}{"it has arrived": {[]string{"a"}, lt.Added}, "it has yet to": {[]string{"b"}, lt.Size}, "one has none": {[]string{"a", "c"}, lt.Size}} {
		submit := ledger.Submit{Submission: lt.Deploy(2, c.targets...), Measure: ledger.Measure{Bases: []digest.Sum{{}}}}
		submit.Submission.App = "radar"
		var saved depot.Measured
		drawOnNeighbours(g, submit, lt.Release(2), whole(), func(measured depot.Measured) { saved = measured })
		s.Run(time.Minute)
		if saved.Guesses[0] != c.want || saved.Added[0] != lt.Size || (saved.Largest == nil) != (c.want == lt.Added) {
			t.Errorf("%s: a deploy has %+v", name, saved)
		}

		told := api.Sizes{Release: lt.Release(2), Added: map[string]int64{}}
		_, untold := toldOfNeighbours(d.Ledger, lt.Admin, submit, told, whole())
		for _, release := range untold {
			told.Added[release] = lt.Added
		}
		if tried, _ := toldOfNeighbours(d.Ledger, lt.Admin, submit, told, whole()); !slices.Equal(tried.Guesses, saved.Guesses) {
			t.Errorf("%s: a dry run has %+v", name, tried)
		}
		stranger := api.Caller{Grants: []api.Grant{{Role: api.Deployer, Apps: []string{"radar"}}}}
		if _, named := toldOfNeighbours(d.Ledger, stranger, submit, api.Sizes{Release: lt.Release(2)}, whole()); named != nil {
			t.Errorf("%s: a deployer of one app is told of %v", name, named)
		}
	}
}
