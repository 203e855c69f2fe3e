package kubernetes

import (
	"encoding/json"
	"io"
	"net/http"
	"testing"

	"lodestar/internal/runtime/kube"
)

func TestAnInventoryWithNoRecordOfVersionsIsNoInstall(t *testing.T) {
	const released = `{"format":1,"generation":4,"holder":"shop-1","objects":[{"apiVersion":"v1","kind":"Secret","namespace":"default","name":"a"}]}`
	for generation, want := range map[uint64]string{4: "", 5: upgrade} {
		var v inventory
		must(0, json.Unmarshal([]byte(released), &v))
		if v.begin(generation, "shop-2", "a"); v.Change.Event != want || len(v.Objects) != 1 {
			t.Errorf("generation %d: got %+v, want the event %q", generation, v, want)
		}
	}
}

func TestTheLastGoodVersionRunsNoHookOverAnInventoryOfTheReleasedProgram(t *testing.T) {
	inNamespaces(t, map[string]func(*machine){"released": func(m *machine) {
		m.settle(1, configMap("own"))
		for good, want := range map[bool]string{true: "", false: upgrade} {
			m.k.Send(http.MethodPatch, m.path("configmaps/lodestar.released"), kube.Object{"data": kube.Object{inventoryKey: `{"format":1,"generation":1,"holder":"a"}`}})
			in := m.driven(2, io.Discard)
			in.Good = good
			must(0, in.begin(m.t.Context(), nil))
			m.equal("the event", in.change.Event, want)
		}
	}})
}
