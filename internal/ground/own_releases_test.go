package ground

import (
	"slices"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
)

func ownDeploy(version int, clusters ...string) api.Submission {
	deploy := lt.Deploy(1000*version, clusters...)
	deploy.OwnReleases, deploy.Releases = true, map[string]digest.Sum{}
	for i, cluster := range clusters {
		deploy.Releases[cluster] = lt.Release(1000*version + i)
	}
	return deploy
}

func TestAClustersOwnReleaseIsMeasuredOnlyAgainstWhatThatHas(t *testing.T) {
	s := newTrio(t, 3)
	names := s.widen(20)
	s.save(ownDeploy(1, names...))
	attempt := &saving{g: s.leader().ground, caller: lt.Admin, given: api.Trial{Submission: ownDeploy(2, names...), Earnest: true}}
	prepare(attempt, func(error) {})
	s.Run(time.Second)
	for i := 1; i < len(names); i++ {
		if bases := attempt.submit.Further[lt.Release(2000+i).Short()].Bases; !slices.Equal(bases, []digest.Sum{lt.Release(1000 + i)}) {
			t.Fatalf("the release of %s is measured against %d", names[i], len(bases))
		}
	}
	if submit := attempt.submit; len(submit.Measure.Bases) != len(names) || len(submit.Submission.Releases) != len(names) || submit.Specs != nil {
		t.Errorf("the whole has %d bases, %d releases and %d specs", len(submit.Measure.Bases), len(submit.Submission.Releases), len(submit.Specs))
	}
}

func TestWhatIsDerivedFromAClustersOwnReleaseIsToldToItAlone(t *testing.T) {
	g, deploy := newTrio(t, 3).leader().ground, ownDeploy(1, "a", "b", "c")
	for _, stateful := range []string{"a", "b", "c"} {
		step := onItsClusters(g, deploy, func(submit ledger.Submit, id digest.Sum, done func(ledger.Submit, error)) {
			if id == deploy.Releases[stateful] {
				submit = g.markClaims(submit, id)
			}
			done(submit, nil)
		})
		var specs ledger.Specs
		inTurn(ledger.Submit{Submission: deploy}, deploy.Uploads(), func(submit ledger.Submit, _ error) { specs = submit.Specs }, step)
		for cluster := range deploy.Releases {
			if app, resolved := specs[cluster]; !resolved || app.Derived.HasClaims != (cluster == stateful) {
				t.Errorf("with claims on %s, %s has %+v", stateful, cluster, app.Derived)
			}
		}
	}
}

func TestAHotfixOfOwnReleasesIsMeasuredOnlyAgainstWhatEachClusterHas(t *testing.T) {
	s := newTrio(t, 3)
	names := s.widen(20)
	s.save(ownDeploy(1, names...))
	for _, fix := range []*api.Hotfix{{}, {Releases: ownDeploy(3, names...).Releases}} {
		deploy := ownDeploy(2, names...)
		deploy.Hotfix = fix
		attempt := &saving{g: s.leader().ground, caller: lt.Admin, given: api.Trial{Submission: deploy, Earnest: true}}
		prepare(attempt, func(error) {})
		s.Run(time.Second)
		for i := 1; i < len(names); i++ {
			for _, id := range []digest.Sum{deploy.ReleaseFor(names[i]), fix.ReleaseFor(names[i])} {
				if bases := attempt.submit.Further[id.Short()].Bases; !id.IsZero() && (len(bases) > len(names)/2 || !slices.Contains(bases, lt.Release(1000+i))) {
					t.Fatalf("a release of %s is measured against %d", names[i], len(bases))
				}
			}
		}
		if attempt.submit.Submission.Hotfix != fix {
			t.Error("the whole has lost some of its hotfix")
		}
	}
}

func TestADryRunNamesTheBasesOfEachOwnRelease(t *testing.T) {
	s := newTrio(t, 3)
	names := s.widen(3)
	s.save(ownDeploy(1, names...))
	var bases map[string][]string
	deployer := api.Caller{Name: "ci", Grants: []api.Grant{{Role: api.Deployer, Apps: []string{lt.App}}}}
	s.leader().ground.config.Uploaded = func(string, digest.Sum) bool { return false }
	s.leader().ground.Try(deployer, api.Trial{Submission: ownDeploy(2, names...), Size: 1}, func(saved api.Saved, err error) {
		if err != nil {
			t.Error(err)
		}
		bases = saved.OwnBases
	})
	s.Run(time.Second)
	for i := 1; i < len(names); i++ {
		if own := bases[lt.Release(2000+i).String()]; !slices.Equal(own, []string{lt.Release(1000 + i).String()}) {
			t.Errorf("the release of %s is to be compared with %v", names[i], own)
		}
	}
}
