package ground

import (
	"io/fs"
	"reflect"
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

func TestARemovalsDryRunSaysWhatItCannotKnow(t *testing.T) {
	added := []string{"Service added"}
	if got := removalAfterUpgrade(t, message.RollingOut); !slices.Equal(got.Unsure, added) || got.Unread != "" {
		t.Errorf("during an upgrade: %+v", got)
	}
	if got := removalAfter(t, upgraded(1, unreadable, message.RollingOut)); len(got.Deletes) != 1 || got.Unread == "" {
		t.Errorf("during an upgrade that cannot be read: %+v", got)
	}
	if got := removalAfter(t, upgraded(2, 1, message.Running)); len(got.Deletes) != 1 || len(got.Unsure) != 0 {
		t.Errorf("after an upgrade that has pruned: %+v", got)
	}
	d := upgraded(2, 1, message.RollingOut)
	status := message.AppStatus{App: lt.App, Generation: 2, State: message.Running, Unproven: true, Probation: message.Probation{Left: 1}}
	d.Hear("a", message.Report{Machines: 3, Heard: d.Reformed(), Apps: []message.AppStatus{status}})
	if got := removalAfter(t, d); len(got.Deletes) != 2 || !slices.Equal(got.Unsure, added) {
		t.Errorf("on probation: %+v", got)
	}
}

func TestARemovalsDryRunNamesWhatPruningCouldNotDelete(t *testing.T) {
	d := upgraded(2, 1, message.Running)
	status := message.AppStatus{App: lt.App, Generation: 2, State: message.Running, Note: "still to prune: Service default/added"}
	d.Hear("a", message.Report{Machines: 3, Heard: d.Reformed(), Apps: []message.AppStatus{status}})
	if got := removalAfter(t, d); got.Unpruned != "Service default/added" {
		t.Errorf("got %+v", got)
	}
}

func TestARemovalsDryRunLooksPastAnyNumberOfOtherClustersDeploys(t *testing.T) {
	d := upgraded(1, 2, message.Running)
	want := removalAfter(t, d)
	for range 1000 {
		d.Submit(lt.Deploy(1, "b"))
	}
	if got := removalAfter(t, d); !reflect.DeepEqual(got, want) {
		t.Errorf("it says %+v, and not %+v", got, want)
	}
}

const unreadable = 3

func upgraded(from, to int, upgrade message.State) *lt.Fixture {
	d := lt.New()
	for i, state := range []message.State{message.Running, upgrade} {
		number := []int{from, to}[i]
		deploy := lt.Deploy(number, "a")
		deploy.Spec.Runtime = spec.Kubernetes
		d.Submit(deploy)
		d.Report("a", uint64(i+1), state, number)
	}
	return d
}

func removalAfterUpgrade(t *testing.T, upgrade message.State) api.Removal {
	t.Helper()
	return removalAfter(t, upgraded(1, 2, upgrade))
}

func removalAfter(t *testing.T, d *lt.Fixture) (removal api.Removal) {
	t.Helper()
	open := func(id digest.Sum) (*release.Manifest, release.Source, error) {
		if id == lt.Release(unreadable) {
			return nil, nil, fs.ErrNotExist
		}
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
