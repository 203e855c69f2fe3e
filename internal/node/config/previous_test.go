package config

import (
	"slices"
	"testing"

	"lodestar/internal/platform/yamlfile"
	"lodestar/internal/protocol/spec"
)

func TestAGroundWithAStandbyStillListsThreeReplicasInItsFile(t *testing.T) {
	addresses := []spec.Address{{Host: "a", Port: 1}, {Host: "b", Port: 1}, {Host: "c", Port: 1}, {Host: "d", Port: 1}}
	for index, listed := range []int{3, 3, 3, 4} {
		node := Node{APIVersion: apiVersion, Role: Ground, Site: spec.GroundName, Index: index, Data: "data", Listen: addresses[index], Replicas: addresses, Dir: t.TempDir()}
		if err := node.Write(); err != nil {
			t.Fatal(err)
		}
		var stored Node
		if _, err := yamlfile.Read(node.Path(), &stored); err != nil || len(stored.Replicas) != listed {
			t.Errorf("ground/%d lists %v: %v", index, stored.Replicas, err)
		}
		if read, err := Read(node.Path()); err != nil || !slices.Equal(read.Replicas, addresses) || read.Machines != nil {
			t.Errorf("ground/%d reads %v and %v: %v", index, read.Replicas, read.Machines, err)
		}
	}
}
