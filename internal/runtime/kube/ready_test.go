package kube

import (
	"fmt"
	"testing"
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
