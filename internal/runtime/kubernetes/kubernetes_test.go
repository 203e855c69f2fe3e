package kubernetes

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/cluster/agent/agenttest"
	"lodestar/internal/content/digest"
	it "lodestar/internal/content/image/imagetest"
	"lodestar/internal/runtime/kube"
	"lodestar/internal/runtime/kube/kubetest"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

const configMaps = "/api/v1/namespaces/default/configmaps/"

// machine runs the app that is named after its test.
type machine struct {
	*agenttest.Rig
	*Runtime
	t   testing.TB
	k   *kubetest.Cluster
	app string
	// releases has a directory for each, so that the same manifests are the same release.
	releases string
	// rollback is a generation that is one, revert one that has failed, abandon one with --abandon, and restart the last request for that.
	rollback, revert, abandon, restart uint64
	// kubeconfig reaches the cluster, and env and sealed are the next version's.
	kubeconfig string
	env        map[string]string
	sealed     map[string][]byte
	// adapts is the next version's too, and archives are further images in its release.
	adapts   bool
	archives it.Files
}

func newMachine(t testing.TB, k *kubetest.Cluster, kubeconfig string) *machine {
	m := &machine{t: t, k: k, app: filepath.Base(t.Name()), releases: t.TempDir(), kubeconfig: kubeconfig}
	ctx, cancel := context.WithCancel(context.Background())
	t.Cleanup(cancel) // after the rig's, which needs the runtime
	m.Rig = agenttest.New(t)
	config := Config{Loop: m.Loop, Dir: m.Dir, Install: m.Install}
	config.Kubeconfig, config.Certificate, config.Key = kubeconfig, k.Certificate, k.Key
	must(0, config.Registry.UnmarshalText([]byte(k.Address())))
	m.Runtime = must(New(ctx, config))
	m.Use(m.Runtime)
	t.Cleanup(func() {
		if text, _ := os.ReadFile(m.LogPath(m.app, false)); t.Failed() {
			t.Logf("the log of %s:\n%s", m.app, text)
		}
	})
	return m
}

// release writes one, and returns its directory.
func (m *machine) release(manifests ...string) string {
	built := it.Image{Name: "web", Layers: [][]byte{it.Layer()}}
	files := it.Files{"all.yaml": []byte(strings.Join(manifests, "\n---\n")), "web.tar": it.Layout(built).Tar()}
	maps.Copy(files, m.archives)
	return files.Write(filepath.Join(m.releases, digest.Of(files["all.yaml"]).String()))
}

func (m *machine) instance(generation uint64) agent.Instance {
	started := agent.Instance{App: m.app, Generation: generation, Env: m.env, Rollback: generation == m.rollback, Reverts: generation == m.revert, Restart: m.restart}
	started.Spec.Env, started.Spec.Sealed, started.Abandon = m.env, m.sealed, generation == m.abandon
	started.Spec.Derived.Adapts = m.adapts
	return started
}

func (m *machine) start(generation uint64, manifests ...string) string {
	return m.Rig.Start(m.instance(generation), m.release(manifests...))
}

// settle runs a version until it is healthy. It is the last good one, so its trial spares nothing.
func (m *machine) settle(generation uint64, manifests ...string) {
	m.t.Helper()
	id := m.start(generation, manifests...)
	m.Confirm(id)
	m.stopAtRest(id)
}

// tries runs a version until it is healthy, and ends it before its proof.
func (m *machine) tries(generation uint64, manifests ...string) {
	m.t.Helper()
	id := m.start(generation, manifests...)
	m.stopAtRest(id)
}

// stopAtRest stops an instance once it is healthy, and has pruned what it can.
func (m *machine) stopAtRest(id string) {
	m.t.Helper()
	m.Healthy(id)
	m.Loop.Await(func() bool { return strings.Contains(m.Log(m.app), allReady+"\n") })
	m.Rig.Stop(id)
}

// prunes runs a version until it is the last good one, and an object has gone.
func (m *machine) prunes(path string, generation uint64, manifests ...string) {
	m.t.Helper()
	m.has(true, path)
	id := m.start(generation, manifests...)
	m.Healthy(id)
	m.Confirm(id)
	m.k.Await("the pruning of "+path, func() bool { return m.k.Get(path) == nil })
	m.Rig.Stop(id)
}

func (m *machine) fails(want string, generation uint64, manifests ...string) {
	m.t.Helper()
	if exit := m.Exit(m.start(generation, manifests...)); !strings.Contains(exit.Problem, want) || exit.Refused {
		m.t.Errorf("got %+v, want %q", exit, want)
	}
}

func (m *machine) withdraw(generation uint64, data bool) (left string) {
	m.t.Helper()
	m.k.Await("the removal", func() (over bool) { // as the agent does, it asks again while that waits
		m.Do(func(done func(error)) {
			m.Withdraw(agent.Withdrawal{App: m.app, Generation: generation, Data: data, Undoes: generation == m.rollback}, func(note string, err error) {
				if left, over = note, !errors.Is(err, kube.ErrNotYet); !over {
					m.t.Log(err)
					err = nil
				}
				done(err)
			})
		})
		return over
	})
	return left
}

func (m *machine) has(want bool, paths ...string) {
	m.t.Helper()
	for _, path := range paths {
		if got := m.k.Get(path) != nil; got != want {
			m.t.Errorf("whether %s exists: %v", path, got)
		}
	}
}

func configMap(name string) string {
	return fmt.Sprintf("{apiVersion: v1, kind: ConfigMap, metadata: {name: %s}}", name)
}

func TestAgainstARealControlPlane(t *testing.T) {
	k := kubetest.Start(t, kubetest.Exec)
	for app, test := range map[string]func(*machine){
		"owner": touchesOnlyItsOwn, "fenced": olderWorkUndoesNothing, "custom": definesKindsAndKeepsTheirData,
		"mistaken": mistakesFailTheRelease, "stateful": aStatefulSetIsTurnedBack, "jobs": aJobRunsAgainOnlyForOtherWork,
		"outage": anOutageIsNotTheReleasesFault,
	} {
		t.Run(app, func(t *testing.T) {
			t.Parallel()
			test(newMachine(t, k, k.Kubeconfig))
		})
	}
}

func touchesOnlyItsOwn(m *machine) {
	label := func(name string, owner any) {
		m.k.Send(http.MethodPatch, configMaps+name, kube.Object{"metadata": kube.Object{"labels": kube.Object{ownerLabel: owner}}})
	}
	m.k.Send(http.MethodPost, configMaps, kube.Object{"metadata": kube.Object{"name": "theirs"}})
	m.fails("ConfigMap default/theirs: it exists, and is not this app's", 1, configMap("first"), configMap("theirs"))
	label("theirs", "other")
	m.fails("it belongs to the app other", 1, configMap("first"), configMap("theirs"))
	m.has(false, configMaps+"first")
	label("theirs", m.app)
	m.settle(2, configMap("first"), configMap("theirs"), configMap("given"))

	label("given", nil)
	m.k.Send(http.MethodPost, configMaps, kube.Object{"metadata": kube.Object{"name": "copied", "labels": kube.Object{ownerLabel: m.app}}})
	m.prunes(configMaps+"theirs", 3, configMap("first"))
	m.withdraw(4, true)
	m.has(false, configMaps+"first", configMaps+"lodestar.owner")
	m.has(true, configMaps+"given", configMaps+"copied")
}

func olderWorkUndoesNothing(m *machine) {
	const slow = "{apiVersion: v1, kind: Pod, metadata: {name: slow}, spec: {containers: [{name: a, image: web, args: [" + kubetest.Broken + "]}]}}"
	cutOff := m.start(1, slow, configMap("old"))
	m.Loop.Await(func() bool { return strings.Contains(m.Log(m.app), kubetest.LastWords) })
	other := newMachine(m.t, m.k, m.k.Kubeconfig)
	newer := other.start(2, slow, configMap("new"))
	other.Loop.Await(func() bool { return other.Last[newer].Problem != "" })
	m.has(true, configMaps+"old") // nothing is pruned before the new version works

	m.k.Send(http.MethodPatch, "/api/v1/namespaces/default/pods/slow/status", kube.Object{"status": kube.Object{"conditions": []any{kube.Object{"type": "Ready", "status": "True"}}}})
	m.isOvertaken(cutOff)
	other.Healthy(newer)
	m.fails("generation 2 has been applied", 1, configMap("old"))
	m.withdraw(1, true)
	m.has(true, configMaps+"new")
	m.has(false, configMaps+"old")
}

func definesKindsAndKeepsTheirData(m *machine) {
	const definition = "/apis/apiextensions.k8s.io/v1/customresourcedefinitions/widgets.a.example"
	const widget = "/apis/a.example/v1/namespaces/made/widgets/w"
	m.settle(1, "{apiVersion: a.example/v1, kind: Widget, metadata: {name: w, namespace: made}, spec: {image: web}}",
		"{apiVersion: v1, kind: Namespace, metadata: {name: made}}", `apiVersion: apiextensions.k8s.io/v1
kind: CustomResourceDefinition
metadata: {name: widgets.a.example, namespace: ignored}
spec:
  group: a.example
  scope: Namespaced
  names: {kind: Widget, plural: widgets}
  versions: [{name: v1, served: true, storage: true, schema: {openAPIV3Schema: {type: object, x-kubernetes-preserve-unknown-fields: true}}}]`)
	if err := m.k.Pull(m.k.Get(widget).Text("spec", "image")); err != nil {
		m.t.Error(err)
	}
	m.withdraw(2, false)
	m.has(false, widget)
	m.has(true, definition)
	m.withdraw(3, true)
	m.Loop.Await(func() bool { return m.k.Get(definition) == nil })
	if m.k.Get("/api/v1/namespaces/made").Text("status", "phase") != "Active" {
		m.t.Error("the namespace was deleted")
	}
}

func mistakesFailTheRelease(m *machine) {
	m.fails("no such kind in v1", 1, "{apiVersion: v1, kind: ConfigMop, metadata: {name: a}}")
	m.fails(`namespaces "absent" not found`, 1, "{apiVersion: v1, kind: ConfigMap, metadata: {name: a, namespace: absent}}")
	m.fails(".dta: field not declared", 1, configMap("half"), "{apiVersion: v1, kind: ConfigMap, metadata: {name: a}, dta: {}}")
	m.withdraw(1, false)
	m.has(false, configMaps+"half", configMaps+"lodestar.mistaken")
}

func aStatefulSetIsTurnedBack(m *machine) {
	set := func(argument string) string {
		return `{apiVersion: apps/v1, kind: StatefulSet, metadata: {name: db}, spec: {replicas: 2, selector: {matchLabels: {app: db}},
  template: {metadata: {labels: {app: db}}, spec: {containers: [{name: a, image: web, args: [` + argument + `]}]}}}}`
	}
	m.settle(1, set("good"))
	broken := m.start(2, set(kubetest.Broken))
	m.Loop.Await(func() bool { return strings.Contains(m.Log(m.app), "db-1, container a: exit status 2") })
	if m.Last[broken].Healthy {
		m.t.Error("a broken set is healthy")
	}
	m.Rig.Stop(broken)
	m.settle(2, set("good"))
}

func aJobRunsAgainOnlyForOtherWork(m *machine) {
	run := func(on *machine, generation uint64, argument string) (uid string) {
		on.settle(generation, `{apiVersion: batch/v1, kind: Job, metadata: {name: migrate},
  spec: {template: {spec: {restartPolicy: Never, containers: [{name: a, image: web, args: [`+argument+`]}]}}}}`)
		job := m.k.Get("/apis/batch/v1/namespaces/default/jobs/migrate")
		if !job.Is("Complete") {
			m.t.Errorf("the app was healthy beside %v", job)
		}
		return job.Text("metadata", "uid")
	}
	first := run(m, 1, "one")
	if run(newMachine(m.t, m.k, m.k.Kubeconfig), 2, "one") != first {
		m.t.Error("it ran again on a move to another machine")
	}
	if run(m, 3, "two") == first {
		m.t.Error("it did not run again")
	}
}

func anOutageIsNotTheReleasesFault(m *machine) {
	good, path := string(must(os.ReadFile(m.k.Kubeconfig))), m.k.Kubeconfig+".replaced"
	m = newMachine(m.t, m.k, path)
	for _, bad := range []string{strings.Replace(good, m.k.Host+":6443", m.k.Address(), 1), strings.Replace(good, "token: ", "token: expired", 1)} {
		must(0, os.WriteFile(path, []byte(bad), 0o600))
		if exit := m.Exit(m.start(1, configMap("later"))); !exit.Refused || !strings.Contains(exit.Problem, "API is unavailable") {
			m.t.Errorf("got %+v", exit)
		}
	}
	must(0, os.WriteFile(path, []byte(good), 0o600))
	m.settle(1, configMap("later"))
}
