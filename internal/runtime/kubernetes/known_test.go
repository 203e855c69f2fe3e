package kubernetes

import (
	"fmt"
	"strings"
	"testing"

	"lodestar/internal/platform/knownbug"
)

func TestKnownBugsOfKubernetes(t *testing.T) {
	inNamespaces(t, map[string]func(*machine){
		"late": aFrozenMachineWritesNothingLate,
	})
}

func (m *machine) lacksSoFar(got any, want string) {
	knownbug.Shows(m.t, func() error {
		if !strings.Contains(fmt.Sprint(got), want) {
			return fmt.Errorf("got %v, want %s", got, want)
		}
		return nil
	})
}

func aFrozenMachineWritesNothingLate(m *machine) {
	m.driven(1, versioned("old")...).writesLate("a", func() { m.other().settle(2, versioned("new")...) })
	m.lacksSoFar(m.get("configmaps/a")["data"], "new")
}
