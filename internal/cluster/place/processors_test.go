package place

import (
	"fmt"
	"testing"

	"lodestar/internal/cluster/app"
	"lodestar/internal/protocol/spec"
)

func TestAMachineWithAForeignProcessorIsChosenLast(t *testing.T) {
	arm := spec.ArchitectureNamed("arm64")
	next := version("b", 1, func(s *spec.App) { s.Derived.Foreign = arm })
	for _, machines := range []string{"- - -", "a - -"} {
		r := newRig(machines, app.Held, version("a", 1), next)
		r.Machines[0].Architecture = arm
		if got := fmt.Sprint(r.Best(next, 1, nil), r.Best(next, 3, nil)); got != "[1] [1 2 0]" {
			t.Errorf("among %q, it chose %s", machines, got)
		}
	}
	stateful := version("b", 1, func(s *spec.App) { s.Derived.Foreign, s.Stateful = arm, true })
	r := newRig("a - -", app.Held, version("a", 1), stateful)
	if r.Machines[0].Architecture = arm; r.Best(stateful, 1, nil)[0] != 0 {
		t.Error("a stateful app left its data")
	}
	if next.ID != version("b", 1).ID {
		t.Error("a machine that joins with another processor would restart the instances")
	}
}
