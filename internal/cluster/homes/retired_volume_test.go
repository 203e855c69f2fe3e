package homes

import (
	"testing"

	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/protocol/spec"
)

func TestAReplicaWithAVolumeIsInDoubtUnlessItsHomeMayHaveBeenRetired(t *testing.T) {
	version := &order.Version{Spec: spec.DefaultApp()}
	version.Spec.Stateful, version.Spec.Volumes = true, []spec.Volume{{Host: "/srv/db"}}
	version.Spec.Restore = spec.Restore{From: "db/dumps", Command: []string{"load"}}
	for vacated, want := range map[string]int{"": known.NoHome, "\x01": 1} {
		v := View{Target: version, Good: version, Rank: func(*order.Version) []int { return []int{1} }}
		v.Machines = []Machine{{Slot: &order.Slot{}, Retired: true}, {Slot: &order.Slot{}, Present: true}}
		v.Value.Floor.Vacated.Machines = vacated
		if homes, _ := v.houseInDoubt(known.Homes{}); homes.Of(0) != want {
			t.Errorf("with %q vacated, its home is %d", vacated, homes.Of(0))
		}
	}
}
