package kubernetes

import (
	"fmt"
	"strings"
	"testing"

	"lodestar/internal/platform/knownbug"
	"lodestar/internal/runtime/kube"
)

func TestKnownBugsOfKubernetes(t *testing.T) {
	inNamespaces(t, map[string]func(*machine){
		"late": aFrozenMachineWritesNothingLate, "argument": anImageInAnArgumentIsServed,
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

func anImageInAnArgumentIsServed(m *machine) {
	m.settle(1, workload("Deployment", "d", "--image=web", ""))
	m.lacksSoFar(kube.Containers(kube.PodOf(m.get(theWorkload)))[0]["args"], m.config.Registry.String())
}
