package ground

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/image"
	it "lodestar/internal/content/image/imagetest"
	"lodestar/internal/content/release"
	"lodestar/internal/content/release/releasetest"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func TestADeployIsReadInFullAtAnyLevelAndStaysUnchanged(t *testing.T) {
	refers := map[string]string{"A": ":$(PORT)"}
	for _, at := range []level.Level{level.Second, level.Top} {
		s := newTrioAt(t, 3, at)
		for i, edit := range []func(*spec.App){
			func(a *spec.App) { a.Env = refers },
			func(a *spec.App) { a.Overrides = []spec.Override{{Clusters: []string{"a"}, Env: refers}} },
			func(a *spec.App) { a.Job, a.Schedule = true, "0 0 */2 * 1" },
		} {
			g, deploy := s.leader().ground, lt.Deploy(1, "a", "b")
			edit(&deploy.Spec)
			g.Submit(lt.Admin, deploy, func(_ api.Saved, err error) {
				if err != nil {
					t.Errorf("at level %v, file %d is refused: %v", at, i, err)
				}
			})
			s.Run(time.Minute)
			saved, _ := g.ledger.Generation(lt.App, g.ledger.Latest(lt.App))
			if saved.SpecOn("a").Derived == (spec.Derived{}) {
				t.Errorf("at level %v, file %d is read literally", at, i)
			}
			if difference := g.compare(g.ledger, lt.Admin, deploy, func(checkouts) bool { return false }); difference.Refusal != nil || len(difference.Differing) > 0 {
				t.Errorf("at level %v, file %d gives %+v", at, i, difference)
			}
		}
	}
}

func TestOnlyAClusterOfMixedProcessorsIsToldWhichAreForeign(t *testing.T) {
	s, amd, arm := newTrio(t, 3), spec.ArchitectureNamed("amd64"), spec.ArchitectureNamed("arm64")
	var store releasetest.Memory
	chunks, splitErr := release.Split([]byte("\x7fELF\x02\x01"+strings.Repeat("\x00", 12)+"\x3e\x00"), &store)
	manifest, err := release.New([]release.Entry{{Path: "run", Mode: 0o755, Chunks: chunks}})
	if err := errors.Join(splitErr, err); err != nil {
		t.Fatal(err)
	}
	g := s.leader().ground
	g.config.Open = func(digest.Sum) (*release.Manifest, release.Source, error) { return manifest, &store, nil }
	for cluster, has := range map[string]spec.Architectures{"a": amd | arm, "b": amd, "c": arm} {
		body := message.Report{Epoch: 1, Index: 1, Machines: 3, Architectures: has}
		g.commit(ledger.Command{Report: &ledger.Heard[message.Report]{Cluster: cluster, Body: body}}, func(uint64, error) {})
		s.Run(time.Minute)
	}
	deploy := lt.Deploy(1, "a", "b")
	deploy.Spec.Command, deploy.Spec.Env = []string{"./run"}, map[string]string{"A": "$(PORT)"}
	saved, _ := g.ledger.Generation(lt.App, s.save(deploy))
	for cluster, want := range map[string]spec.Derived{"a": {FillsEnv: true, Foreign: arm}, "b": {FillsEnv: true}} {
		if got := saved.SpecOn(cluster).Derived; got != want {
			t.Errorf("%s has %+v", cluster, got)
		}
	}

	derived := deploy
	derived.RequestID, derived.Sources = "derived", map[string]digest.Sum{"b": digest.Of([]byte("an archive"))}
	saved, _ = g.ledger.Generation(lt.App, s.save(derived))
	if foreign := saved.SpecOn("b").Derived.Foreign; foreign&(amd|arm) != arm {
		t.Errorf("of a release that was made for b's processors, a machine that joins is told %v", foreign.Names())
	}

	var warned []string
	hear := func(saved api.Saved, _ error) {
		for _, warning := range saved.Warnings {
			if warning.Kind == api.WarnProcessor {
				warned = append(warned, warning.Clusters...)
			}
		}
	}
	deploy.Targets = lt.On("a", "b", "c")
	g.Try(lt.Admin, api.Trial{Submission: deploy}, hear)
	g.Submit(lt.Admin, deploy, hear)
	if s.Run(time.Minute); !slices.Equal(warned, []string{"c", "c"}) {
		t.Errorf("a dry run and a deploy warn of the processors of %v", warned)
	}
}

func TestAnImageIsNotPromotedToProcessorsThatItHasNoBuildFor(t *testing.T) {
	s := newTrio(t, 3)
	g := s.leader().ground
	artifact, err := release.Open(t.Context(), it.Layout(it.Image{Architecture: "amd64", Layers: [][]byte{it.Layer(it.File("app", "x"))}}).Write(t.TempDir()))
	if err != nil {
		t.Fatal(err)
	}
	defer artifact.Close()
	g.config.Layers = new(image.Learnt)
	g.config.Open = func(digest.Sum) (*release.Manifest, release.Source, error) { return artifact.Manifest, artifact, nil }
	for cluster, has := range map[string]string{"a": "amd64", "b": "amd64", "c": "arm64"} {
		body := message.Report{Epoch: 1, Index: 1, Machines: 3, Architectures: spec.ArchitectureNamed(has)}
		g.commit(ledger.Command{Report: &ledger.Heard[message.Report]{Cluster: cluster, Body: body}}, func(uint64, error) {})
		s.Run(time.Minute)
	}
	deploy := lt.Deploy(1, "a")
	deploy.Spec.Runtime, deploy.Spec.Command = spec.Container, []string{"/app"}
	first := s.save(deploy)
	deploy.Release, deploy.ReleaseOf, deploy.RequestID = digest.Sum{}, first, ""
	for cluster, want := range map[string]string{"b": "<nil>", "c": "not built for linux/arm64, which c has"} {
		var answer string
		deploy.Targets = lt.On(cluster)
		g.Submit(lt.Admin, deploy, func(_ api.Saved, err error) { answer = fmt.Sprint(err) })
		if s.Run(time.Minute); !strings.Contains(answer, want) {
			t.Errorf("the promotion to %s gives %s", cluster, answer)
		}
	}
}

func TestAChartIsAdaptedOnlyWhereThatChangesIt(t *testing.T) {
	const pod = "{apiVersion: v1, kind: Pod, metadata: {name: a}, spec: {containers: [{image: 'web:1', env: [{name: KEY, value: a}], args: [%s]}]}}"
	one, two := it.Layout(it.Image{Name: "web:1"}), it.Layout(it.Image{Name: "web:1", Architecture: "amd64"}, it.Image{Name: "web:1", Architecture: "arm64"})
	for _, at := range []level.Level{level.Third, level.Fourth} {
		s := newTrioAt(t, 3, at)
		g := s.leader().ground
		for _, c := range []struct {
			what, argument string
			images         it.Files
			edit           func(*api.Submission)
			// adapted are the clusters where it would differ.
			adapted string
		}{
			{"a plain chart", "", one, func(d *api.Submission) { d.Spec.Env = map[string]string{"OTHER": "b"} }, ""},
			{"a secret", "", one, func(d *api.Submission) { d.Secrets = map[string]string{"KEY": "b"} }, "ab"},
			{"an override", "", one, func(d *api.Submission) {
				d.Spec.Overrides = []spec.Override{{Clusters: []string{"b"}, Env: map[string]string{"KEY": "b"}}}
			}, "b"},
			{"an argument", "'--image=web:1'", one, func(*api.Submission) {}, "ab"},
			{"two processors", "", two, func(*api.Submission) {}, "ab"},
		} {
			artifact, err := release.Open(t.Context(), it.Files{"a.yaml": fmt.Appendf(nil, pod, c.argument), "web.tar": c.images.Tar()}.Write(t.TempDir()))
			if err != nil {
				t.Fatal(err)
			}
			g.config.Open = func(digest.Sum) (*release.Manifest, release.Source, error) { return artifact.Manifest, artifact, nil }
			deploy, adapted := lt.Deploy(1, "a", "b"), ""
			deploy.Spec.Runtime, deploy.Spec.Command = spec.Kubernetes, nil
			c.edit(&deploy)
			s.save(deploy)
			artifact.Close()
			saved, _ := g.ledger.Generation(lt.App, g.ledger.Latest(lt.App))
			for _, cluster := range []string{"a", "b"} {
				if saved.SpecOn(cluster).Derived.Adapts {
					adapted += cluster
				}
			}
			if adapted != c.adapted {
				t.Errorf("at level %v, %s is adapted on %q", at, c.what, adapted)
			}
		}
	}
}

func TestAContainerThatRanUnderThePreviousRulesKeepsThemUntilItsFileAsks(t *testing.T) {
	artifact, err := release.Open(t.Context(), it.Layout(it.Image{Layers: [][]byte{it.Layer(it.File("run", ""))}}).Write(t.TempDir()))
	if err != nil {
		t.Fatal(err)
	}
	defer artifact.Close()
	for _, c := range []struct {
		what string
		at   level.Level
		// earlier is what became of a generation with no mark, as release 3.1 saved them.
		earlier message.State
		hosts   map[string]string
		want    bool
	}{
		{what: "a new app", at: level.Fourth, want: true},
		{what: "a site whose raise was lost", at: level.Third, want: true},
		{what: "an app that ran", at: level.Fourth, earlier: message.Running},
		{what: "an app that failed", at: level.Fourth, earlier: message.Failed, want: true},
		{what: "an app that ran, and asks", at: level.Fourth, earlier: message.Running, hosts: map[string]string{"plc": "10.0.0.7"}, want: true},
	} {
		s, deploy := newTrioAt(t, 3, c.at), lt.Deploy(1, "a", "b")
		g := s.leader().ground
		deploy.Spec.Runtime, g.config.Layers = spec.Container, &image.Learnt{}
		hear := func(generation uint64, state message.State) {
			status := message.AppStatus{App: lt.App, Generation: generation, State: state, Release: deploy.Release.Short(), Healthy: 1, Replicas: 1}
			body := message.Report{Epoch: 1, Index: generation, Machines: 3, Apps: []message.AppStatus{status}}
			s.commit(ledger.Command{Report: &ledger.Heard[message.Report]{Cluster: "a", Body: body}})
		}
		if c.earlier != 0 {
			hear(s.save(deploy), c.earlier)
		}
		g.config.Open = func(digest.Sum) (*release.Manifest, release.Source, error) { return artifact.Manifest, artifact, nil }
		for i, hosts := range []map[string]string{c.hosts, nil} {
			deploy.Spec.Hosts, deploy.RequestID = hosts, fmt.Sprint("again-", i)
			saved, _ := g.ledger.Generation(lt.App, s.save(deploy))
			if a, b := saved.SpecOn("a").Derived.LikeDocker, saved.SpecOn("b").Derived.LikeDocker; a != c.want || b != c.want {
				t.Errorf("deploy %d of %s is marked: %v, %v", i, c.what, a, b)
			}
			hear(saved.Number, message.Running)
		}
	}
}

func TestANewSiteChangesNoOtherSitesContainer(t *testing.T) {
	d, both := lt.New(), lt.Deploy(2, "a", "b")
	for _, cluster := range []string{"a", "b"} {
		deploy := lt.Deploy(1, cluster)
		deploy.Spec.Runtime, deploy.Spec.Derived.LikeDocker = spec.Container, cluster == "b"
		d.Report(cluster, d.Submit(deploy).Number, message.Running, 1)
	}
	both.Spec.Runtime = spec.Container
	specs := markLikeDocker(&Ground{ledger: d.Ledger}, ledger.Submit{Submission: both}).Specs
	if specs["a"].Derived.LikeDocker || !specs["b"].Derived.LikeDocker {
		t.Errorf("got %+v", specs)
	}
}
