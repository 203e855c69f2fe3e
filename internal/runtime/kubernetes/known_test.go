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
		"mounted": anUndoneRemovalRunsTheJobThatAlsoMountsAClaim,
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

func anUndoneRemovalRunsTheJobThatAlsoMountsAClaim(m *machine) {
	const pod = "serviceAccountName: keygen, volumes: [{name: data, persistentVolumeClaim: {claimName: data}}], restartPolicy:"
	chart := []string{
		object("v1", "Secret", "keys", `data: {key: ""}`), object("v1", "PersistentVolumeClaim", "data", claimSpec("1Gi")), object("v1", "ServiceAccount", "keygen", ""),
		strings.Replace(hook("keygen", "post-install", ""), "restartPolicy:", pod, 1),
	}
	m.settle(1, chart...)
	m.edit("secrets/keys", kube.Object{"data": kube.Object{"key": "bWFkZQ=="}})
	m.settle(1, chart...)
	m.withdraw(2, false)
	m.rollback = 3
	m.settle(3, chart...)
	m.lacksSoFar(m.k.Ran(m.app), "[keygen keygen]")
}
