package plan

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"lodestar/internal/runtime/kube"
)

// later is the planner of the next check.
func (p *planner) later(by time.Duration) *planner {
	next := &planner{Desired: Desired{Deadline: 5 * time.Minute, Speed: 1}, now: p.now.Add(by), was: p.out.Memory}
	next.out.Memory.Waits = map[string]time.Time{}
	return next
}

func TestAWaitBeginsAnewOnceAPlanHasNotMentionedIt(t *testing.T) {
	var got []time.Duration
	p := new(planner)
	for _, state := range []string{"a", "a", "b", "b", "b", "a"} {
		p = p.later(time.Second)
		got = append(got, p.waited("db", state))
		p.waited("another", "c")
	}
	if fmt.Sprint(got) != "[0s 1s 0s 1s 2s 0s]" {
		t.Errorf("it has waited %v", got)
	}
}

func TestEachDeletedObjectHasItsOwnTimeToFinalize(t *testing.T) {
	p := new(planner).later(time.Second)
	awaits := func(name string) bool {
		return errors.Is(p.awaitCustom(kube.Ref{APIVersion: "a.example/v1", Kind: "Widget", Name: name}, new(pruning), errDeleting), kube.ErrNotYet)
	}
	first := awaits("a")
	p = p.later(p.WallDeadline())
	if again, other := awaits("a"), awaits("b"); !first || again || !other {
		t.Errorf("it waits for one object: %v; still after its time: %v; for the next: %v", first, again, other)
	}
}

func TestAnObjectOfADefinedKindGoesBeforeItsOperatorWhateverItsGroup(t *testing.T) {
	for version, custom := range map[string]bool{
		"a.example/v1": true, "gateway.networking.k8s.io/v1": true, "snapshot.storage.k8s.io/v1": true, "autoscaling.k8s.io/v1": true,
		"v1": false, "autoscaling/v2": false, "networking.k8s.io/v1": false, "rbac.authorization.k8s.io/v1": false, "storage.k8s.io/v1": false,
	} {
		if got := layerOf(kube.Ref{APIVersion: version, Kind: "Thing"}) == operated; got != custom {
			t.Errorf("whether a kind of %s has an operator: %v", version, got)
		}
	}
}

func TestTheHistoryOfNamespacesIsBounded(t *testing.T) {
	history := marks{}.ready("first")
	for _, versions := range []int{2, 1000} {
		for i := range 1000 {
			history = history.with(mark{Namespace: "n", Key: "a", Was: i}).ready(fmt.Sprint(i % versions))
		}
		if len(history) > 2*(min(versions, mostGood)+1) {
			t.Errorf("%d versions leave %d marks", versions, len(history))
		}
	}
	if undo := history.undoing("990", nil); len(undo) != 1 || undo[0].Was != 991 {
		t.Errorf("got %v", undo)
	}
}
