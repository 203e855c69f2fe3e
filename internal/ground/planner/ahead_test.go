package planner

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/protocol/message"
)

// aheadRig has a canary, 10, and another cluster, 11, that both run a.
type aheadRig struct {
	*rig
	room int64
}

func newAheadRig(t *testing.T) *aheadRig {
	r := &aheadRig{newRig(t, map[string]int64{"a>b": 10 * mb, "b>c": 2 * mb, "a>c": 12 * mb, "Z>b": 15 * mb}), 1000 * mb}
	r.allEncrypted = true
	r.planner.unpromised = func(contact.Node) int64 { return r.room }
	r.ship(r.demand(11, "a", ""))
	return r
}

// demand has its patches encrypted, as are those of every app that is sent ahead.
func (r *aheadRig) demand(cluster contact.Node, held, intents string) Demand {
	d := r.rig.demand(cluster, held, intents)
	d.Encrypted = true
	return d
}

// try deploys to the canary.
func (r *aheadRig) try(intents string) {
	d := r.demand(10, "a", intents)
	r.planner.Set(d)
	r.expect(Prospect{Release: d.Intents[len(d.Intents)-1].Release, Size: 100 * mb})
}

func (r *aheadRig) expect(prospect Prospect) {
	prospect.Until = epoch.Add(10 * 24 * time.Hour).Unix()
	r.tell(prospect)
	r.Run(time.Hour)
}

func (r *aheadRig) tell(prospects ...Prospect) {
	r.planner.Expect(Expectation{Cluster: 11, App: "app", Prospects: prospects})
}

func (r *aheadRig) mustSend(t *testing.T, want string) {
	t.Helper()
	var names []string
	for _, job := range r.planner.listAhead(11, []*pair{r.planner.cluster(11).pairs["app"]}) {
		for _, patch := range job.Patches {
			names = append(names, r.names[patch.ID.Short()])
		}
		if !job.Goal {
			names = append(names, "stopped")
		}
	}
	if got := strings.Join(names, " "); got != want {
		t.Fatalf("%q is sent ahead, not %q, after building %v", got, want, r.built)
	}
}

func TestAPromotionTakesThePatchThatWasSentAhead(t *testing.T) {
	r := newAheadRig(t)
	r.try("b:routine")
	r.atRelay("a>b", "a>c")
	r.try("b:routine c:routine")
	r.mustSend(t, "a>c")
	built := len(r.built)
	if got := r.ship(r.demand(11, "a", "c:routine")); got != "routine [a>c]" || len(r.built) != built {
		t.Fatalf("shipped %q, after building %v", got, r.built)
	}
	r.mustSend(t, "")
}

func TestAReleaseThatWasOnlySentAheadIsNotBuiltOnTheWayToALaterOne(t *testing.T) {
	r := newAheadRig(t)
	r.try("b:routine")
	r.atRelay("a>b")
	r.ship(r.demand(10, "a", "b:routine c:routine"))
	r.planner.Set(r.demand(11, "a", "c:routine"))
	r.tell()
	if r.Run(time.Hour); r.shipped(11) != "routine [a>c]" {
		t.Fatalf("shipped %q, after building %v", r.shipped(11), r.built)
	}
}

func TestAPatchThatWasToGoAheadTakesThePriorityOfItsDeploy(t *testing.T) {
	for _, priority := range []string{"urgent", "routine"} {
		r := newAheadRig(t)
		r.ship(r.demand(11, "Z", ""))
		r.ship(r.demand(10, "a", "b:routine"))
		r.fillBuilders()
		r.tell(Prospect{Release: r.release("b"), Size: 100 * mb, Until: epoch.Add(24 * time.Hour).Unix()})
		r.Run(time.Second)
		r.planner.Set(r.demand(11, "Z", "b:"+priority))
		r.Run(time.Hour)
		if at := slices.IndexFunc(r.built, func(name string) bool { return strings.HasSuffix(name, "Z>b") }); at < 0 || at > 3 {
			t.Errorf("for a deploy that is %s, built %v", priority, r.built)
		}
	}
}

func TestAClusterThatIsBehindGetsAPatchOfItsOwnAfterTheCanarys(t *testing.T) {
	r := newAheadRig(t)
	r.ship(r.demand(11, "Z", ""))
	r.try("b:routine")
	if r.mustSend(t, "Z>b"); !slices.Equal(r.built, []string{"a>b", "Z>b"}) {
		t.Fatalf("built %v", r.built)
	}
}

func TestSendingAheadKeepsToTheUnpromisedQuota(t *testing.T) {
	r := newAheadRig(t)
	r.try("b:routine")
	r.atRelay("a>b", "a>c")
	r.try("b:routine c:routine")
	for _, c := range []struct{ room, sent int64 }{{13 * mb, 12 * mb}, {11 * mb, 0}, {12 * mb, 12 * mb}} {
		r.room = c.room
		r.planner.ReviewRoom(11)
		r.Run(time.Second)
		var sent int64
		for _, ahead := range r.planner.Ahead(11, "") {
			sent += ahead.Bytes
		}
		if sent != c.sent {
			t.Errorf("with room for %d bytes, %d are sent", c.room, sent)
		}
	}
}

func TestWhatWasSentAheadStaysAfterAStopUntilItsTimeIsUp(t *testing.T) {
	r := newAheadRig(t)
	r.try("b:routine")
	r.atRelay("a>b")
	r.expect(Prospect{})
	r.Run(9 * 24 * time.Hour)
	r.mustSend(t, "a>b stopped")
	r.Run(24 * time.Hour)
	if r.mustSend(t, ""); len(r.planner.cluster(11).busy) > 0 {
		t.Error("the pair does not rest")
	}
}

func TestAClusterThatIsLeftBehindIsSentOnlySoMuch(t *testing.T) {
	for size, want := range map[int64]int{mb: mostAhead, 60 * mb: 3} {
		r, intents, sent := newAheadRig(t), "", map[*edge]bool{}
		r.planner.lookUp = allSent
		for name := 'b'; name <= 'z'; name++ {
			r.sizes[string([]rune{name - 1, '>', name})], r.sizes["a>"+string(name)] = size, size
			intents += " " + string(name) + ":routine"
			r.try(intents)
			for _, e := range r.planner.cluster(11).pairs["app"].ahead {
				sent[e] = true
			}
		}
		if ahead := r.planner.Ahead(11, "app"); len(ahead) != 1 || ahead[0].Bytes != size || len(sent) != want {
			t.Errorf("it is sent %+v, after %d patches of %d bytes", ahead, len(sent), size)
		}
	}
}

func TestAForecastLeavesOutWhatHasArrivedAhead(t *testing.T) {
	r := newAheadRig(t)
	r.try("b:routine")
	r.planner.lookUp = func(contact.Node, message.Patch) custody.Progress { return custody.Progress{Lacking: mb} }
	for name, bytes := range map[string][2]int64{"b": {11 * mb, mb}, "c": {12 * mb, 12 * mb}, "a fix of a": {1000, 1000}} {
		if got := r.planner.Quote([]custody.Guess{{Cluster: 11, App: "app", Release: r.release(name), Bytes: bytes[0]}})[0].Bytes; got != bytes[1] {
			t.Errorf("for %s, %d bytes are forecast, not %d", name, got, bytes[1])
		}
	}
}
