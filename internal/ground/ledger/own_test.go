package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"lodestar/api"
	"lodestar/internal/content/digest"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// ownRelease is a version of the artifact that was made for one cluster.
func ownRelease(cluster string, version int) digest.Sum {
	return digest.Of(fmt.Append(nil, cluster, version))
}

// ownDeploy gives each cluster its own artifact, in the version that it is mapped to.
func ownDeploy(versions map[string]int, clusters ...string) api.Submission {
	deploy := lt.Deploy(0, clusters...)
	deploy.OwnReleases, deploy.Releases, deploy.Release = true, map[string]digest.Sum{}, ownRelease(clusters[0], versions[clusters[0]])
	for _, cluster := range clusters {
		deploy.Releases[cluster] = ownRelease(cluster, versions[cluster])
	}
	return deploy
}

func allAt(version int, clusters ...string) api.Submission {
	versions := map[string]int{}
	for _, cluster := range clusters {
		versions[cluster] = version
	}
	return ownDeploy(versions, clusters...)
}

func TestNoClusterIsPromotedToAnothersOwnArtifact(t *testing.T) {
	t.Parallel()
	d := lt.New()
	reuse := func(generation uint64, ownInFile bool, clusters ...string) (api.Submission, *api.Error) {
		deploy := lt.Deploy(0, clusters...)
		deploy.Release, deploy.ReleaseOf, deploy.OwnReleases = digest.Sum{}, generation, ownInFile
		return d.Reuse(deploy, clusters)
	}
	saved(t, d.Submit(allAt(1, "a")), 1)
	again, _ := reuse(1, false, "a")
	saved(t, d.Submit(again), 2)
	saved(t, d.Submit(lt.Deploy(3, "a")), 3)
	back := lt.Act(api.Rollback, "a")
	back.To = 1
	saved(t, d.Submit(back), 4)

	for _, generation := range []uint64{1, 2, 4} {
		if deploy, refusal := reuse(generation, false, "b"); refusal == nil {
			t.Errorf("generation %d gives b %v", generation, deploy.ReleaseFor("b"))
		}
	}
	if _, refusal := reuse(3, true, "b"); refusal == nil {
		t.Error("b gets another's release, though its file has an artifact for each cluster")
	}
	if deploy, refusal := reuse(3, false, "b"); refusal != nil || deploy.OwnReleases {
		t.Errorf("a common release is not promoted: %v", refusal)
	}
	equal(t, "the release of a cluster that becomes a target meanwhile", again.ReleaseFor("b"), digest.Sum{})
}

func TestOldCodeMeetsNoNewerNeedHoweverManyReleasesCameBetween(t *testing.T) {
	t.Parallel()
	d := lt.New()
	for version := 1; version <= 5; version++ {
		d.Report("a", d.Submit(lt.Deploy(version, "a")).Number, message.Running, version)
	}
	for version := 100; version < 170; version++ {
		d.Report("b", d.Submit(lt.Deploy(version, "b")).Number, message.Running, version)
	}
	d.Submit(lt.Deploy(1, "a"))
	equal(t, "whether it lacks generation 5", newest(d, "a").Spec.Lacks.Has(5), true)
}

func TestTheRetentionCountsDeploysAndNotTheirReleases(t *testing.T) {
	t.Parallel()
	d, all := lt.New(), []string{"a", "b", "c"}
	deploy := func(submission api.Submission) {
		number := d.Submit(submission).Number
		for _, cluster := range submission.Targets.Clusters {
			held := submission.ReleaseFor(cluster).Short()
			status := message.AppStatus{App: lt.App, Generation: number, State: message.Running, Healthy: 1, Replicas: 1, Release: held}
			d.Hear(cluster, message.Report{Machines: 3, Held: []digest.Short{held}, Apps: []message.AppStatus{status}})
		}
	}
	for version := 1; version <= 11; version++ {
		deploy(allAt(version, all...))
	}
	for _, cluster := range all { // only its settings change
		deploy(allAt(11, cluster))
	}
	keptAfter(d, 1)
	for _, cluster := range all {
		equal(t, "whether the eleventh latest is kept", d.Keeps(d.App(lt.App), ownRelease(cluster, 1)), false)
		equal(t, "whether the tenth latest is kept", d.Keeps(d.App(lt.App), ownRelease(cluster, 2)), true)
	}
	back := lt.Act(api.Rollback, all...)
	back.To = 2
	saved(t, d.Submit(back), 15)
}

// Each history is played for b alone, and with a cluster before or after it that has other code and other needs.
func TestAClusterGetsTheSameIntentsAloneFirstOrLast(t *testing.T) {
	t.Parallel()
	type told struct {
		release digest.Sum
		lacks   spec.Generations
		needs   spec.Needs
		waits   bool
	}
	play := func(seed uint64, others ...string) (intents []told) {
		d, random := lt.New(), rand.New(rand.NewPCG(seed, 0))
		clusters := slices.Sorted(slices.Values(append(others, "b")))
		for range 10 {
			other := 1 + random.IntN(3)
			submission := ownDeploy(map[string]int{"a": other, "b": 1 + random.IntN(3), "c": other}, clusters...)
			if random.IntN(2) == 0 {
				submission.Spec.Needs = spec.Needs{"db": 0}
			}
			switch random.IntN(6) {
			case 0:
				submission = lt.Act(api.Rollback, clusters...)
			case 1:
				submission.Hotfix = &api.Hotfix{Releases: allAt(10+len(intents), clusters...).Releases}
			}
			before, runs := d.Latest(lt.App), map[bool]bool{true: random.IntN(3) > 0, false: random.IntN(3) > 0}
			if d.Submit(submission).Refusal != nil { // the others may be why, and then the numbers differ
				break
			}
			for _, step := range d.Pair("b", lt.App).Steps {
				if intent := d.Intent(d.Pair("b", lt.App), step); step.Generation > before && step.Hotfix == nil {
					intents = append(intents, told{intent.Release, intent.Spec.Lacks, intent.Spec.Needs, step.Needs})
				} else if step.Generation > before {
					intents = append(intents, told{release: intent.Release, waits: step.Needs == (len(intent.Spec.Needs) > 0)})
				}
			}
			for _, cluster := range clusters {
				if step := d.Pair(cluster, lt.App).Newest(); runs[cluster == "b"] {
					status := message.AppStatus{App: lt.App, Generation: step.Generation, State: message.Running, Healthy: 1, Replicas: 1, Release: step.Release.Short()}
					d.Hear(cluster, message.Report{Machines: 3, Held: []digest.Short{status.Release}, Apps: []message.AppStatus{status}})
				}
			}
		}
		return intents
	}
	compared := 0
	for seed := range uint64(60) {
		alone := play(seed)
		for _, other := range []string{"a", "c"} {
			beside := play(seed, other)
			shared := min(len(alone), len(beside))
			compared += shared
			equal(t, fmt.Sprintf("seed %d, beside %s", seed, other), append([]told{}, beside[:shared]...), append([]told{}, alone[:shared]...))
		}
	}
	equal(t, "whether enough was compared", compared > 300, true)
}
