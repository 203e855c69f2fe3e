package kubernetes

import "testing"

func TestAManifestThatWouldHaveNoEffect(t *testing.T) {
	inNamespaces(t, map[string]func(*machine){"once": aPodThatRunsOnceRunsItsNewImage})
}

func aPodThatRunsOnceRunsItsNewImage(m *machine) {
	pod := func(image string) string {
		return object("v1", "Pod", "once", "spec: {restartPolicy: Never, containers: [{name: a, image: "+image+"}]}")
	}
	m.settle(1, pod("web"))
	uid := m.uid("pods/once")
	m.other().settle(2, pod("web"), configMap("more"))
	m.equal("the Pod, after a move and another release", m.uid("pods/once"), uid)
	m.stalls("out of reach", 3, pod("absent"))
	m.settle(3, pod("web"), configMap("more"))
	m.equal("what ran", m.k.Ran(m.app), "[a a a]")
}
