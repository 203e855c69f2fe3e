package node

import (
	"testing"

	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func TestASiteThatGrowsKeepsItsAddedStandbyAndGainsNone(t *testing.T) {
	three := message.Charter{Members: []message.Member{{Addresses: []string{"a:7400", "b:7400", "c:7400"}}}}
	for _, has := range []bool{false, true} {
		if standby := new(process).addedStandby(spec.Address{Host: "a", Port: 7400}, three, has); (standby.Host == "b") != has {
			t.Errorf("if it has one is %v, the standby is %v", has, standby)
		}
	}
}
