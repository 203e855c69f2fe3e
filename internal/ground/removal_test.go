package ground

import (
	"slices"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/content/release/releasetest"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func TestARemovalsDryRunListsWhatALaterUpgradeMayHaveLeft(t *testing.T) {
	both, claim := []string{"Service web", "Service added"}, []string{"PersistentVolumeClaim data"}
	for state, deletes := range map[message.State][]string{message.RollingOut: both, message.Running: both, message.Failed: both[:1]} {
		if got := removalAfterUpgrade(t, state); !slices.Equal(got.Deletes, deletes) || !slices.Equal(got.Keeps, claim) {
			t.Errorf("after an upgrade that is %v, it deletes %q and keeps %q", state, got.Deletes, got.Keeps)
		}
	}
}

func removalAfterUpgrade(t *testing.T, upgrade message.State) (removal api.Removal) {
	t.Helper()
	d := lt.New()
	for i, state := range []message.State{message.Running, upgrade} {
		deploy := lt.Deploy(i+1, "a")
		deploy.Spec.Runtime = spec.Kubernetes
		d.Submit(deploy)
		d.Report("a", uint64(i+1), state, i+1)
	}
	open := func(id digest.Sum) (*release.Manifest, release.Source, error) {
		text, source := "--- {apiVersion: v1, kind: Service, metadata: {name: web}}\n", &releasetest.Memory{}
		if id == lt.Release(2) {
			text += "--- {apiVersion: v1, kind: Service, metadata: {name: added}}\n"
			text += "--- {apiVersion: v1, kind: PersistentVolumeClaim, metadata: {name: data}}\n"
		}
		chunks, _ := release.Split([]byte(text), source)
		manifest, err := release.OfFiles(map[string][]release.Chunk{"all.yaml": chunks})
		return manifest, source, err
	}
	s := newTrio(t, 3)
	g := &Ground{loop: s.leader().ground.loop, ledger: d.Ledger, config: Config{Open: open}}
	g.foreseeRemoval(lt.Act(api.Remove, "a"), api.Saved{Clusters: []api.Target{{Name: "a"}}}, func(saved api.Saved, _ error) {
		removal = *saved.Clusters[0].Removal
	})
	s.Run(time.Minute)
	return removal
}
