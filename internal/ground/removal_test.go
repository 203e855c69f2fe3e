package ground

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/content/release/releasetest"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/platform/knownbug"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func TestKnownBugARemovalsDryRunFollowsAnUnfinishedUpgrade(t *testing.T) {
	d := lt.New()
	for i, state := range []message.State{message.Running, message.RollingOut} {
		deploy := lt.Deploy(i+1, "a")
		deploy.Spec.Runtime = spec.Kubernetes
		d.Submit(deploy)
		d.Report("a", uint64(i+1), state, i+1)
	}
	open := func(id digest.Sum) (*release.Manifest, release.Source, error) {
		text, source := "--- {apiVersion: v1, kind: Service, metadata: {name: web}}\n", &releasetest.Memory{}
		if id == lt.Release(2) {
			text += "--- {apiVersion: v1, kind: Service, metadata: {name: added}}\n"
		}
		chunks, _ := release.Split([]byte(text), source)
		manifest, err := release.OfFiles(map[string][]release.Chunk{"all.yaml": chunks})
		return manifest, source, err
	}
	s := newTrio(t, 3)
	g := &Ground{loop: s.leader().ground.loop, ledger: d.Ledger, config: Config{Open: open}}
	var deletes []string
	g.foreseeRemoval(lt.Act(api.Remove, "a"), api.Saved{Clusters: []api.Target{{Name: "a"}}}, func(saved api.Saved, _ error) {
		deletes = saved.Clusters[0].Removal.Deletes
	})
	if s.Run(time.Minute); !slices.Contains(deletes, "Service web") {
		t.Fatalf("it lists %q", deletes)
	}
	knownbug.Shows(t, func() error {
		if !slices.Contains(deletes, "Service added") {
			return fmt.Errorf("it lists only %q", deletes)
		}
		return nil
	})
}
