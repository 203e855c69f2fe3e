package main

import (
	"os"
	"path/filepath"
	"testing"

	"lodestar/internal/node/config"
)

func TestAReplicaWhosePeersRunSetsAnotherFleetsDataAside(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	s.awaitReplicas("three healthy replicas", allHealthy)
	s.ground[2].interrupt().exits(0)
	node := must(config.Read(s.config("ground/2")))
	stranger := must(node.Secrets()).Owner
	stranger.Fleet[0]++
	must(0, node.ClaimData(stranger))

	s.startGround(2)
	s.awaitReplicas("the replica to catch up", allHealthy)
	aside := must(filepath.Glob(filepath.Join(node.Data, "of-another-fleet", "*", "kv")))
	if len(aside) != 1 || len(must(os.ReadDir(aside[0]))) == 0 {
		t.Errorf("the other fleet's state is in %v", aside)
	}
}
