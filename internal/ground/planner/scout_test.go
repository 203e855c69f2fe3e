package planner

import (
	"slices"
	"testing"
	"time"

	"lodestar/api"
)

// name has some builds sent ahead to cluster 11, and no others.
func (r *aheadRig) name(builds ...string) {
	var prospects []Prospect
	for _, build := range builds {
		prospects = append(prospects, Prospect{Release: r.release(build), Size: 100 * mb, Named: epoch.Unix() + int64(build[0]), Until: epoch.Add(10 * 24 * time.Hour).Unix()})
	}
	r.tell(prospects...)
	r.Run(time.Hour)
}

func (r *aheadRig) hindrances() (all []api.Hindrance) {
	for _, ahead := range r.planner.Ahead(11, "app") {
		all = append(all, ahead.Hindrance)
	}
	return all
}

func TestNoBuildIsReachedByWayOfAnotherThatWasNotDeployed(t *testing.T) {
	r := newAheadRig(t)
	r.ship(r.demand(10, "a", "b:routine c:routine"))
	r.name("b", "c")
	r.mustSend(t, "a>b a>c b>c")
	r.atRelay("a>b", "a>c", "b>c")
	built := len(r.built)
	r.planner.Set(r.demand(11, "a", "c:routine"))
	r.name()
	if r.shipped(11) != "routine [a>c]" || len(r.built) != built {
		t.Fatalf("shipped %q, after building %v", r.shipped(11), r.built)
	}
	r.mustSend(t, "")
}

func TestABuildThatHasNotLeftStartsFromWhatHasBeenDeployedSince(t *testing.T) {
	r := newAheadRig(t)
	r.name("b", "c")
	r.atRelay("a>b")
	r.planner.Set(r.demand(11, "a", "b:routine"))
	r.name("c")
	r.mustSend(t, "b>c")
}

func TestABuildIsSentToAClusterThatHasNeverHadItsApp(t *testing.T) {
	r := newAheadRig(t)
	r.sizes[">b"] = 20 * mb
	r.planner.Set(Demand{Cluster: 11, App: "app"})
	r.Run(time.Second)
	r.name("b")
	r.mustSend(t, ">b")
	if e := r.planner.cluster(11).pairs["app"].ahead[0]; e.Patch.Key.IsZero() {
		t.Error("it is sent in the clear")
	}
	r.name()
	if len(r.planner.cluster(11).pairs) > 0 {
		t.Error("the pair outlives its withdrawal")
	}
}

func TestABuildWaitsForQuotaAndDisplacesNoneThatHasIt(t *testing.T) {
	r := newAheadRig(t)
	r.room = 13 * mb
	r.name("c")
	r.name("b", "c")
	r.mustSend(t, "a>c")
	if got := r.hindrances(); !slices.Equal(got, []api.Hindrance{api.AheadNoQuota, ""}) {
		t.Errorf("the hindrances are %q", got)
	}
	r.room = 0
	r.name("b")
	r.room = 100 * mb
	r.planner.ReviewRoom(11)
	r.Run(time.Hour)
	r.mustSend(t, "a>b")
}

func TestBuildsThatAreNeverDeployedTakeAtMostTwiceTheReleasesSize(t *testing.T) {
	r := newAheadRig(t)
	r.planner.lookUp = allSent
	for _, build := range []string{"p", "q", "r", "s"} {
		r.sizes["a>"+build] = 60 * mb
		r.name(build)
	}
	if got := r.hindrances(); len(r.built) != 3 || !slices.Equal(got, []api.Hindrance{api.AheadSpent}) {
		t.Errorf("built %v, and the hindrances are %q", r.built, got)
	}
}

func TestABuildStaysWhileItsDeployIsDeferred(t *testing.T) {
	r := newAheadRig(t)
	r.name("b")
	r.atRelay("a>b")
	away := r.demand(11, "a", "")
	r.deploy(11, r.release("b"))
	away.Until = epoch.Add(100 * time.Hour)
	r.planner.Set(away)
	r.name()
	r.mustSend(t, "a>b stopped")
}

func TestAFirstInstallThatComesAfterItsBuildHasExpiredIsPlannedOnce(t *testing.T) {
	r := newAheadRig(t)
	r.planner.Set(Demand{Cluster: 11, App: "app"})
	r.room = 0
	r.name("b")
	r.Run(11 * 24 * time.Hour)
	r.planner.Set(r.demand(11, "", "b:routine"))
	r.Run(time.Hour)
	if c := r.planner.cluster(11); c.pairs["app"] == nil || r.shipped(11) != "routine [>b]" {
		t.Errorf("the pair is lost, after building %v", r.built)
	}
}

func TestBuildsThatAreDeployedInOrderTakeOnlyTheirOwnChanges(t *testing.T) {
	r := newAheadRig(t)
	r.sizes["c>d"], r.sizes["b>d"], r.sizes["a>d"] = mb, 3*mb, 13*mb
	r.atRelay("a>b", "b>c", "c>d")
	r.name("b", "c", "d")
	r.mustSend(t, "a>b a>d b>c c>d")
	if ahead := r.planner.Ahead(11, "app"); len(ahead) != 3 || ahead[1].Follows != r.release("b").Short() || ahead[2].Follows != 0 {
		t.Errorf("it shows %+v", ahead)
	}
	built := len(r.built)
	r.planner.Set(r.demand(11, "a", "b:routine"))
	r.name("c", "d")
	r.mustSend(t, "b>c c>d")
	r.planner.Set(r.demand(11, "a", "b:routine c:routine"))
	r.name("d")
	r.mustSend(t, "c>d")
	if r.shipped(11) != "routine [a>b] routine [b>c]" || len(r.built) != built {
		t.Errorf("shipped %q, after building %v", r.shipped(11), r.built)
	}
}

func TestADeployDoesNotWaitForALargerPatchThatWasToGoAhead(t *testing.T) {
	r := newAheadRig(t)
	r.atRelay("a>b")
	r.name("c")
	both := r.demand(11, "a", "b:routine c:routine")
	both.Intents[1].Needed, both.Intents[2].Work.Guess = true, 2*mb
	r.planner.Set(both)
	r.name()
	if r.shipped(11) != "routine [a>b] routine [b>c]" {
		t.Errorf("shipped %q, after building %v", r.shipped(11), r.built)
	}
}

func TestABuildIsSentThoughAnotherClustersFirstInstallIsSmaller(t *testing.T) {
	r := newAheadRig(t)
	r.sizes[">b"] = 9 * mb
	r.ship(r.demand(10, "", "b:routine"))
	r.name("b")
	r.mustSend(t, "a>b")
}

func TestWhatADeployRecallsDoesNotCountAgainstLaterBuilds(t *testing.T) {
	r := newAheadRig(t)
	r.planner.lookUp = allSent
	r.sizes["a>p"], r.sizes["b>q"] = 150*mb, 90*mb
	r.name("p")
	deployed := r.demand(11, "b", "")
	deployed.Intents[0].Generation = 2
	r.planner.Set(deployed)
	r.name("q")
	r.mustSend(t, "b>q")
}

func TestABuildThatHasLeftServesItsDeployFromTheReleaseBefore(t *testing.T) {
	for intents, want := range map[string]string{"c:routine": "routine [a>c]", "d:routine! c:routine": "routine [b>d] routine [d>c]"} {
		r := newAheadRig(t)
		r.sizes["b>c"], r.sizes["b>d"], r.sizes["d>c"] = 13*mb, mb, 13*mb
		r.name("c")
		r.atRelay("a>c")
		r.ship(r.demand(11, "a b", ""))
		deployed := r.demand(11, "a b", intents)
		deployed.Keep = deployed.Keep[1:]
		r.planner.Set(deployed)
		r.name()
		if got := r.shipped(11); got != want {
			t.Errorf("for %s, shipped %q", intents, got)
		}
	}
}
