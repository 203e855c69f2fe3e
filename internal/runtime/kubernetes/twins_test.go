package kubernetes

import "testing"

func TestAManifestThatWouldHaveNoEffect(t *testing.T) {
	inNamespaces(t, map[string]func(*machine){"twins": anObjectWithTwoManifestsIsRefused, "once": aPodThatRunsOnceRunsItsNewImage})
}

func anObjectWithTwoManifestsIsRefused(m *machine) {
	m.settle(1, configMap("web"), configMap("web, namespace: twins"))
	id := m.start(2, settings("a: one"), configMap("web, namespace: twins"))
	m.Loop.Await(func() bool { return m.Last[id].Healthy || m.Last[id].Exited })
	m.equal("the problem", m.Last[id].Problem, "ConfigMap twins/web is there twice")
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
