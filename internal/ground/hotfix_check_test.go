package ground

import (
	"fmt"
	"strings"
	"testing"
	"time"

	oci "github.com/opencontainers/image-spec/specs-go/v1"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/image"
	it "lodestar/internal/content/image/imagetest"
	"lodestar/internal/content/release"
	"lodestar/internal/content/release/releasetest"
	"lodestar/internal/ground/inspect"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/platform/knownbug"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func TestAHotfixKeepsAStatefulContainersHome(t *testing.T) {
	old := spec.App{Runtime: spec.Container, Stateful: true, Env: map[string]string{"HOME": spec.ContainerData}}
	next := spec.App{Runtime: spec.Container, Stateful: true, Env: map[string]string{"MODE": "shut"}}
	if fixed, _ := next.Onto(old); fmt.Sprint(fixed.Env, next.Env) != "map[HOME:/lodestar/data MODE:shut] map[MODE:shut]" {
		t.Errorf("the hotfix has %v, and its file %v", fixed.Env, next.Env)
	}
}

func TestAHotfixIsRefusedAUserWhoseHomeTheOldImageDoesNotKeep(t *testing.T) {
	s := newTrio(t, 3)
	g := s.leader().ground
	var store releasetest.Memory
	manifests, users := map[digest.Sum]*release.Manifest{}, it.Layer(it.File("etc/passwd", "app:x:1000:1000::/home/app:/bin/sh\n"))
	for i, env := range [][]string{nil, {"HOME=" + spec.ContainerData}} {
		manifest, err := release.Read(t.Context(), it.Layout(it.Image{Config: oci.ImageConfig{Env: env}, Layers: [][]byte{users}}).Write(t.TempDir()), &store)
		if err != nil {
			t.Fatal(err)
		}
		manifests[lt.Release(i+1)] = manifest
	}
	g.config.Layers = new(image.Learnt)
	g.config.Open = func(id digest.Sum) (*release.Manifest, release.Source, error) { return manifests[id], &store, nil }
	deploy := func(version int, user string) api.Submission {
		submission := lt.Deploy(version, "a")
		submission.Spec.Runtime, submission.Spec.Stateful, submission.Spec.User = spec.Container, true, user
		return submission
	}
	status := message.AppStatus{App: lt.App, Generation: s.save(deploy(1, "")), State: message.Running, Release: lt.Release(1).Short()}
	g.commit(ledger.Command{Report: &ledger.Heard[message.Report]{Cluster: "a", Body: message.Report{Epoch: 1, Index: 1, Apps: []message.AppStatus{status}}}}, func(uint64, error) {})
	s.Run(time.Minute)
	for _, user := range []string{"app", "7"} {
		hotfix, answer := deploy(2, user), "none"
		hotfix.Hotfix = &api.Hotfix{}
		g.Submit(lt.Admin, hotfix, func(_ api.Saved, err error) { answer = fmt.Sprint(err) })
		if s.Run(time.Minute); strings.Contains(answer, "/home/app") != (user == "app") || (answer == "<nil>") == (user == "app") {
			t.Errorf("as %s: %s", user, answer)
		}
	}
}

func TestAHotfixMayNotDropTheVolumeOfTheHomeThatItKeeps(t *testing.T) {
	d, old := lt.New(), lt.Deploy(1, "a")
	old.Spec.Runtime, old.Spec.Stateful = spec.Container, true
	fix := old
	old.Spec.Env, old.Spec.Volumes, fix.Hotfix = map[string]string{"HOME": "/srv/db"}, []spec.Volume{{Host: "/disk", Path: "/srv/db"}}, &api.Hotfix{}
	d.Report("a", d.Submit(old).Number, message.Running, 1)
	g := &Ground{ledger: d.Ledger}
	if g.checkHotfixed(g.hotfixedReleases(ledger.Submit{Submission: fix})) == nil {
		t.Error("it is not refused")
	}
}

func TestAHotfixThatMovesAVolumeIsRefusedWhereTheClusterWouldMoveItToo(t *testing.T) {
	old := spec.App{Runtime: spec.Container, Stateful: true, Env: map[string]string{"HOME": "/"}, Volumes: []spec.Volume{{Path: "/old"}}}
	next := old
	next.Volumes = []spec.Volume{{Path: "/new"}}
	for _, site := range []level.Level{level.Fourth, level.Fifth} {
		if err := new(Ground).checkHotfixed([]hotfixed{{level: site, old: old, settings: next}}); (err != nil) != (site == level.Fourth) {
			t.Errorf("at level %v: %v", site, err)
		}
	}
}

func TestAHotfixsVariablesReplaceThoseOfWhicheverChartRuns(t *testing.T) {
	deploy := lt.Deploy(2, "a")
	deploy.Spec.Runtime, deploy.Spec.Env = spec.Kubernetes, map[string]string{"MODE": "shut"}
	for _, fix := range []*api.Hotfix{nil, {}} {
		deploy.Hotfix = fix
		marked := markAdapts(&Ground{ledger: lt.New().Ledger}, ledger.Submit{Submission: deploy}, lt.Release(2), inspect.Chart{})
		if adapts := marked.Submission.Spec.Derived.Adapts; adapts != (fix != nil) {
			t.Errorf("with the hotfix %v, it adapts: %v", fix, adapts)
		}
	}
}

func TestAHotfixMayNotSendTheOldImageToAnotherStore(t *testing.T) {
	var store releasetest.Memory
	manifests, g := map[digest.Sum]*release.Manifest{}, new(Ground)
	g.config.Open = func(id digest.Sum) (*release.Manifest, release.Source, error) { return manifests[id], &store, nil }
	declaring := func(path string) digest.Sum {
		layout := it.Layout(it.Image{Config: oci.ImageConfig{Volumes: map[string]struct{}{path: {}}}})
		manifest, err := release.Read(t.Context(), layout.Write(t.TempDir()), &store)
		if err != nil {
			t.Fatal(err)
		}
		manifests[digest.Of([]byte(path))] = manifest
		return digest.Of([]byte(path))
	}
	storing := func(path string) spec.App {
		return spec.App{Runtime: spec.Container, Stateful: true, Env: map[string]string{"STORE": path}}
	}
	for _, c := range []struct{ before, volume, after, want string }{
		{"", "/new", "/new/db", "STORE names /new"},
		{"/old/db", "/new", "", "names its volume /old"},
		{"/old/db", "/new", "/old/db", "<nil>"},
		{"/old/audit.log", "/old/", "", "<nil>"},
	} {
		fix := hotfixed{level: level.Fifth, release: declaring("/old"), old: storing(c.before), next: declaring(c.volume), settings: storing(c.after)}
		if got := fmt.Sprint(g.checkHotfixed([]hotfixed{fix})); !strings.Contains(got, c.want) {
			t.Errorf("%+v: got %s", c, got)
		}
	}
}

func TestKnownBugAHotfixMayListAVolumeThatTheRunningImageDeclares(t *testing.T) {
	old := spec.App{Runtime: spec.Container, Stateful: true} // its image has /data, which a cluster's controllers cannot see
	next := old
	next.Volumes, next.Env = []spec.Volume{{Path: "/data"}}, map[string]string{"AUDIT_LOG": "/data/audit.log"}
	knownbug.Shows(t, func() error { return spec.CheckOnto(next, old, nil) })
}
