package kubernetes

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"lodestar/internal/platform/loop/looptest"
	"lodestar/internal/runtime/kube"
)

func TestEachDeletedObjectHasItsOwnTimeToFinalize(t *testing.T) {
	in := &instance{runtime: &Runtime{config: Config{Loop: looptest.New(t, 1)}}, log: io.Discard}
	awaits := func(name string) bool {
		return in.awaitsFinalizers(kube.Object{"apiVersion": "a.example/v1", "kind": "Widget", "metadata": map[string]any{"name": name}})
	}
	synctest.Test(t, func(t *testing.T) {
		first := awaits("a")
		time.Sleep(in.deadline())
		if again, other := awaits("a"), awaits("b"); !first || again || !other {
			t.Errorf("it waits for one object: %v; still after its time: %v; for the next: %v", first, again, other)
		}
	})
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
