package scenario_test

import (
	"testing"

	"lodestar/internal/lab/scenario"
)

func TestTilesShareOnlyTheGround(t *testing.T) {
	s, err := scenario.Load("drift")
	if err != nil {
		t.Fatal(err)
	}
	big, err := s.Tile(3)
	if err != nil {
		t.Fatal(err)
	}
	if err := big.Fleet.Validate(); err != nil {
		t.Fatal(err)
	}
	ground := s.Fleet.Ground.Node
	if len(big.Ops) != 3*len(s.Ops) || len(big.Plan.Neighbours(ground)) != 3*len(s.Plan.Neighbours(ground)) || len(big.Plan.Nodes()) != len(big.Fleet.Sites()) {
		t.Fatalf("%d ops and nodes %v", len(big.Ops), big.Plan.Nodes())
	}
	if n := len(s.Weather.Actual); n == 0 || len(big.Weather.Actual) != 3*n {
		t.Errorf("%d real windows became %d", n, len(big.Weather.Actual))
	}
	for _, op := range big.Ops {
		if big.App(op.App) == nil || big.Cluster(op.Clusters[0]) == nil {
			t.Fatalf("op %d names %s on %v", op.Line, op.App, op.Clusters)
		}
	}
}
