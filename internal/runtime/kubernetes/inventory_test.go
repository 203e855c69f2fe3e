package kubernetes

import (
	"encoding/json"
	"io"
	"net/http"
	"testing"

	"lodestar/internal/content/digest"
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

func TestAnInheritedVersionThatIsNeverReadyWasStillInstalled(t *testing.T) {
	inNamespaces(t, map[string]func(*machine){"sick": func(m *machine) {
		m.settle(1, configMap("own"))
		m.k.Send(http.MethodPatch, m.path("configmaps/lodestar.sick"), kube.Object{"data": kube.Object{inventoryKey: `{"format":1,"generation":1,"holder":"a"}`}})
		begins := func(generation uint64, release string, good bool) string {
			in := m.driven(generation, io.Discard)
			in.Release, in.Good = digest.Of([]byte(release)), good
			must(0, in.begin(m.t.Context(), nil))
			return in.change.Event
		}
		m.equal("the inherited version", begins(2, "one", true), "")
		m.equal("its restart", begins(2, "one", true), "")
		m.equal("the next", begins(3, "two", false), upgrade)
		m.equal("its revert", begins(3, "one", true), rollback)
		m.equal("the next again", begins(4, "two", false), upgrade)
	}})
}
