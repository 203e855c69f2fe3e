package node

import (
	"testing"

	"lodestar/internal/platform/seating"
)

func TestANewcomerMustLookForEachReplicaWhereItIs(t *testing.T) {
	for name, c := range map[string]struct {
		ours, its sighting
		refused   bool
	}{
		"at the same address":           {sighting{"c", "c"}, sighting{"c", ""}, false},
		"through a proxy":               {sighting{"c", "c"}, sighting{"proxy", "c"}, false},
		"on another new computer":       {sighting{"c", "c"}, sighting{"y", "y"}, true},
		"on one that is not yet there":  {sighting{"c", "c"}, sighting{"y", ""}, true},
		"elsewhere, but that is no use": {sighting{"c", ""}, sighting{"y", ""}, false},
	} {
		newcomer := whereabouts{Number: 1, Peers: []sighting{{"a", "a"}, {"x", "x"}, c.its}}
		if err := checkPeers(seating.Seating{}, []sighting{{"a", "a"}, {"b", "b"}, c.ours}, newcomer); (err != nil) != c.refused {
			t.Errorf("if it looks %s: %v", name, err)
		}
	}
}
