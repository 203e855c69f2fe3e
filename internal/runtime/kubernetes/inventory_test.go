package kubernetes

import (
	"encoding/json"
	"testing"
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
