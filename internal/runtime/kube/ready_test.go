package kube

import (
	"errors"
	"fmt"
	"testing"

	"lodestar/internal/platform/knownbug"
)

func TestAStatefulSetWaitsOutItsMinReadySeconds(t *testing.T) {
	for available, want := range []string{"0 of 1 pods are available", "<nil>"} {
		var set Object
		if err := Decode(fmt.Appendf(nil, `{"apiVersion": "apps/v1", "kind": "StatefulSet", "spec": {"replicas": 1, "minReadySeconds": 60},
			"status": {"observedGeneration": 1, "updatedReplicas": 1, "readyReplicas": 1, "availableReplicas": %d}}`, available), &set); err != nil {
			t.Fatal(err)
		}
		if got := fmt.Sprint(Unready(set)); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

// holdsUp is for an unready pod of the current revision, in a set that is being updated.
func holdsUp(t *testing.T, replicas int, state string) bool {
	var set, pod Object
	err := errors.Join(Decode(fmt.Appendf(nil, `{"apiVersion": "apps/v1", "kind": "StatefulSet", "metadata": {"uid": "a"},
		"spec": {"replicas": %d, "updateStrategy": {"rollingUpdate": {"partition": 0}}},
		"status": {"replicas": 1, "currentRevision": "old", "updateRevision": "new"}}`, replicas), &set),
		Decode(fmt.Appendf(nil, `{"metadata": {"ownerReferences": [{"uid": "a"}], "labels": {"controller-revision-hash": "old"}},
		"status": {"containerStatuses": [{"state": %s}]}}`, state), &pod))
	if err != nil {
		t.Fatal(err)
	}
	return HoldsUp(set, pod)
}

func TestAnUpdateSparesAPodThatIsUnreadyWhileAnotherIsReplaced(t *testing.T) {
	if alone, among := holdsUp(t, 1, `{"running": {}}`), holdsUp(t, 2, `{"running": {}}`); !alone || among {
		t.Errorf("whether it is deleted: %v alone, and %v among others", alone, among)
	}
}

func TestKnownBugACrashingPodHoldsUpASetOfSeveral(t *testing.T) {
	deleted := holdsUp(t, 3, `{"terminated": {"exitCode": 2}}`)
	knownbug.Shows(t, func() error {
		if !deleted {
			return errors.New("no release reaches the pod")
		}
		return nil
	})
}

func TestKnownBugARevertDeletesEveryPodThatIsUnreadyWhileOneIsReplaced(t *testing.T) {
	var set, pod Object
	err := errors.Join(Decode([]byte(`{"apiVersion": "apps/v1", "kind": "StatefulSet", "metadata": {"uid": "a"},
		"spec": {"replicas": 3, "updateStrategy": {"rollingUpdate": {"partition": 0}}},
		"status": {"replicas": 2, "currentRevision": "good", "updateRevision": "good"}}`), &set),
		Decode([]byte(`{"metadata": {"ownerReferences": [{"uid": "a"}], "labels": {"controller-revision-hash": "failed"}},
		"status": {"containerStatuses": [{"state": {"running": {}}}]}}`), &pod))
	if err != nil {
		t.Fatal(err)
	}
	knownbug.Shows(t, func() error {
		if HoldsUp(set, pod) {
			return errors.New("a running pod is deleted while another of its set is away")
		}
		return nil
	})
}
