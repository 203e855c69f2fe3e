package cluster

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/platform/knownbug"
)

// Once a release is proven, the loss of its machine looks like any other, and the replica is replaced.
func TestReleaseThatBringsMachinesDownAfterItsProofStopsSpreading(t *testing.T) {
	s := installed(t, 8)
	s.deploy(intent(2, "b"))
	felled := map[int]bool{}
	s.RunUntil(6*time.Hour, func() bool {
		for _, p := range s.instancesOf("b") {
			if !felled[p.machine] {
				felled[p.machine] = true
				s.After(20*time.Minute, s.machines[p.machine].powerOff)
			}
		}
		return false
	})
	knownbug.Shows(t, func() error {
		if len(felled) > 3 {
			return fmt.Errorf("with 3 replicas, it brought down %d machines", len(felled))
		}
		return nil
	})
}
