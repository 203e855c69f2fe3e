package kubernetes

import (
	"testing"

	"lodestar/internal/runtime/kube"
)

func (m *machine) inventory() (stored kube.Object) {
	must(0, kube.Decode([]byte(m.get("configmaps/lodestar."+m.app).Text("data", inventoryKey)), &stored))
	return stored
}

// inherit leaves the inventory as 1.0 wrote it.
func (m *machine) inherit(objects string) {
	m.edit("configmaps/lodestar."+m.app, kube.Object{"data": kube.Object{inventoryKey: `{"format":1,"generation":1,"holder":"a","objects":[` + objects + `]}`}})
}

// begins returns the event of a version that never becomes ready.
func (m *machine) begins(generation uint64, name string, good bool) string {
	d := m.driven(generation, object("v1", "Pod", name, "spec: {containers: [{name: a, image: absent}]}"))
	d.desired.LastGood = good
	d.waits("it is not ready")
	return m.inventory().Text("change", "event")
}

func TestAnInventoryWithNoRecordOfVersions(t *testing.T) {
	inNamespaces(t, map[string]func(*machine){
		"released": func(m *machine) {
			m.settle(1, configMap("own"))
			for _, c := range []struct {
				generation uint64
				good       bool
				want       string
			}{{1, false, ""}, {2, true, ""}, {2, false, "upgrade"}} {
				m.inherit(`{"apiVersion":"v1","kind":"ConfigMap","namespace":"released","name":"own"}`)
				m.equal("the event", m.begins(c.generation, "one", c.good), c.want)
				m.equal("what it listed", m.inventory().List("objects")[0]["name"], "own")
			}
		},
		"sick": func(m *machine) {
			m.settle(1, configMap("own"))
			m.inherit("")
			m.equal("the inherited version", m.begins(2, "one", true), "")
			m.equal("its restart", m.begins(2, "one", true), "")
			m.equal("the next", m.begins(3, "two", false), "upgrade")
			m.equal("its revert", m.begins(3, "one", true), "rollback")
			m.equal("the next again", m.begins(4, "two", false), "upgrade")
			m.inherit("")
			m.equal("an upgrade that comes first", m.begins(5, "two", false), "upgrade")
			m.equal("its revert", m.begins(5, "one", true), "rollback")
		},
	})
}
