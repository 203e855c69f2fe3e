package ground

import (
	"fmt"
	"slices"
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
	if _, err := g.checkHotfixed(g.hotfixedReleases(ledger.Submit{Submission: fix})); err == nil {
		t.Error("it is not refused")
	}
}

func TestAHotfixThatMovesAVolumeIsRefusedWhereTheClusterWouldMoveItToo(t *testing.T) {
	old := spec.App{Runtime: spec.Container, Stateful: true, Env: map[string]string{"HOME": "/"}, Volumes: []spec.Volume{{Path: "/old"}}}
	next := old
	next.Volumes = []spec.Volume{{Path: "/new"}}
	for _, site := range []level.Level{level.Fourth, level.Fifth} {
		if _, err := new(Ground).checkHotfixed([]hotfixed{{level: site, old: old, settings: next}}); (err != nil) != (site == level.Fourth) {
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

// imaged is a ground that opens an image for each text, such as "/volume NAME=value #tag".
func imaged(t *testing.T, g *Ground) func(text string) digest.Sum {
	var store releasetest.Memory
	manifests := map[digest.Sum]*release.Manifest{}
	g.config.Open = func(id digest.Sum) (*release.Manifest, release.Source, error) { return manifests[id], &store, nil }
	return func(text string) digest.Sum {
		config := oci.ImageConfig{Volumes: map[string]struct{}{}}
		for _, word := range strings.Fields(text) {
			if word[0] == '/' {
				config.Volumes[word] = struct{}{}
			} else {
				config.Env = append(config.Env, word)
			}
		}
		manifest, err := release.Read(t.Context(), it.Layout(it.Image{Config: config}).Write(t.TempDir()), &store)
		if err != nil {
			t.Fatal(err)
		}
		manifests[digest.Of([]byte(text))] = manifest
		return digest.Of([]byte(text))
	}
}

// storing is a stateful container with volumes and variables, written in the same way.
func storing(text string) spec.App {
	app := spec.App{Runtime: spec.Container, Stateful: true, Env: map[string]string{}}
	app.Derived.FillsEnv = true
	for _, word := range strings.Fields(text) {
		if name, value, isVariable := strings.Cut(word, "="); isVariable {
			app.Env[name] = value
		} else {
			app.Volumes = append(app.Volumes, spec.Volume{Path: word})
		}
	}
	return app
}

func TestAHotfixMayNotSendTheOldImageToAnotherStore(t *testing.T) {
	g := new(Ground)
	image := imaged(t, g)
	for _, c := range []struct{ old, before, next, after, want string }{
		{"/old", "", "/new", "STORE=/new/db", "STORE names /new/db"},
		{"/old", "", "/new", "URL=sqlite:///new/db?mode=rwc", "URL names /new/db,"},
		{"/old", "LOG=/new/log", "/new", "LOG=/new/log STORE=/new/db", "STORE names /new/db"},
		{"/old", "STORE=/old/db", "/new", "", "its spec.env.STORE names /old/db"},
		{"/old", "STORE=/old/db LOG=/old/log", "/new", "LOG=/old/log", "its spec.env.STORE names /old/db"},
		{"/old", "STORE=/old/17", "/old #2", "STORE=/old/18", "moves from /old/17"},
		{"/old STORE=/old/17", "", "/old #2", "STORE=/old/18", "moves from /old/17"},
		{"/old", "STORE=/old/db", "/old #2", "DIR=/old/db", "its spec.env.STORE names /old/db"},
		{"/old", "STORE=/old/db", "/old STORE=/old/db", "", "its spec.env.STORE names /old/db"},
		{"/old", "STORE=/old/db", "/old #2", "STORE=/lodestar/data/db", "moves from /old/db"},
		{"", "STORE=/lodestar/data/1", "#2", "STORE=/lodestar/data/2", "moves from /lodestar/data/1"},
		{"", "", "#2", "STORE=/lodestar/data/2", "STORE is new"},
		{"/old", "", "/old #2", "STORE=/old", "STORE is new"},
		{"", "STORE=/lodestar/data/db", "#2", "", "its spec.env.STORE names"},
		{"", "V=17 STORE=$(LODESTAR_DATA)/$(V)", "#2", "V=18 STORE=$(LODESTAR_DATA)/$(V)", "moves from /lodestar/data/17"},
		{"", "STORE=$(HOME)/17", "#2", "STORE=$(HOME)/18", "moves from /lodestar/data/17"},
		{"/old V=17", "STORE=/old/$(V)", "/old #2", "V=18 STORE=/old/$(V)", "moves from /old/17"},
		{"/old", "DIR=/old STORE=$(DIR)/17", "/old #2", "DIR=/old STORE=$(DIR)/18", "moves from /old/17"},
		{"/old", "STORE=/old/$(LODESTAR_APP)/17", "/old #2", "STORE=/old/$(LODESTAR_APP)/18", "STORE moves from"},
		{"/old", "WAL=/old/17/rows.log", "/old #2", "WAL=/old/18/rows.log", "moves from /old/17/rows.log"},

		{"/old", "STORE=/old/db", "/new", "STORE=/old/db/", ""},
		{"/old", "STORE=/old/17", "/old #2", "V=17 STORE=/old/$(V)", ""},
		{"/old", "V=1 LOG=/old/$(V).log", "/old #2", "V=2 LOG=/old/$(V).log", ""},
		{"/old", "LOG=/old/audit.log", "/old/", "", ""},
		{"/old", "", "/old #2", "LOG=/old/audit.log", ""},
		{"/old", "LOG=/old/a.log STORE=/old/db", "/old #2", "LOG=/old/b.log STORE=/old/db DUMP=/old/db", ""},
		{"/old STORE=/old/db", "STORE=/old/db", "/new", "", ""},
		{"/pg/data STORE=/pg/data", "", "/pg STORE=/pg/18", "STORE=/pg/data", ""},
		{"/pg/data", "", "/pg", "STORE=/pg/data", ""},
		{"/old", "", "/old #2", "/old LOG=/old/audit.log", ""},
		{"/old", "PEER=http://old/a", "/new", "PEER=http://new/b DIR=/newer", ""},
	} {
		for _, own := range []digest.Sum{{}, image(c.old + " #fixed")} {
			fix := hotfixed{level: level.Fourth, release: image(c.old), old: storing(c.before), own: own, next: image(c.next), settings: storing(c.after)}
			if _, err := g.checkHotfixed([]hotfixed{fix}); (err == nil) != (c.want == "") || !strings.Contains(fmt.Sprint(err), c.want) {
				t.Errorf("%+v, of code %v: got %v", c, fix.ofCode(), err)
			}
		}
	}
	for name, fix := range map[string]hotfixed{
		"a fix that declares the volume": {release: image("/old"), own: image("/new #fixed"), next: image("/new")},
		"the same image":                 {release: image("/old /new"), next: image("/old /new")},
	} {
		fix.old, fix.settings = storing("STORE=/old"), storing("STORE=/new")
		if _, err := g.checkHotfixed([]hotfixed{fix}); err != nil {
			t.Errorf("%s may not move the store: %v", name, err)
		}
	}
}

func TestAClusterTakesAHotfixThatListsAVolumeOfTheRunningImage(t *testing.T) {
	d := lt.New()
	g := &Ground{ledger: d.Ledger}
	old, fix := lt.Deploy(1, "a"), lt.Deploy(2, "a")
	old.Spec.Runtime, old.Spec.Stateful = spec.Container, true
	fix.Spec, fix.Hotfix = old.Spec, &api.Hotfix{}
	fix.Spec.Volumes, fix.Spec.Env = []spec.Volume{{Path: "/data"}}, map[string]string{"AUDIT_LOG": "/data/audit.log"}
	d.Report("a", d.Submit(old).Number, message.Running, 1)
	id, open := imaged(t, g)("/data"), g.config.Open
	g.config.Open = func(digest.Sum) (*release.Manifest, release.Source, error) { return open(id) }
	submit := ledger.Submit{Submission: fix}
	declared, refusal := g.checkHotfixed(g.hotfixedReleases(submit))
	if refusal != nil {
		t.Fatal(refusal)
	}
	submit.Declared = declared
	if result := d.Do(ledger.Command{Caller: &lt.Admin, Submit: &submit}); result.Refusal != nil {
		t.Fatal(result.Refusal)
	}
	pair := d.Pair("a", lt.App)
	first, second := d.Intent(pair, pair.Steps[1]), d.Intent(pair, pair.Steps[2])
	if err := spec.CheckOnto(first.Spec, old.Spec, nil); err != nil || len(second.Spec.Volumes) != 1 {
		t.Errorf("the cluster's check gives %v, and the second generation has the volumes %v", err, second.Spec.Volumes)
	}
}

func TestTheGroundChecksAHotfixOnAnImageThatIsOnItsWay(t *testing.T) {
	for store, refused := range map[string]bool{"/data/17": false, "/data/18": true} {
		d := lt.New()
		g := &Ground{ledger: d.Ledger}
		old, unheard, fix := lt.Deploy(1, "a"), lt.Deploy(2, "a"), lt.Deploy(3, "a")
		old.Spec, unheard.Spec = storing("STORE=/data/17 ALLOW=/"), storing("ALLOW=/ STORE="+store)
		fix.Spec, fix.Hotfix = storing("STORE=/data/17 ALLOW=/public"), &api.Hotfix{}
		d.Report("a", d.Submit(old).Number, message.Running, 1)
		d.Submit(unheard)
		id, open := imaged(t, g)("/data"), g.config.Open
		g.config.Open = func(digest.Sum) (*release.Manifest, release.Source, error) { return open(id) }
		if _, refusal := g.checkHotfixed(g.hotfixedReleases(ledger.Submit{Submission: fix})); (refusal != nil) != refused {
			t.Errorf("with the store at %s meanwhile, the check gives %v", store, refusal)
		}
		d.Submit(fix)
		steps := d.Pair("a", lt.App).Steps
		if checked := steps[len(steps)-2].Hotfix.Replaces; !slices.Contains(checked, lt.Release(2).Short()) {
			t.Errorf("the hotfix is said to be checked on %v alone", checked)
		}
	}
}
