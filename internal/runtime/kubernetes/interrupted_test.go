package kubernetes

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/filetree"
	it "lodestar/internal/content/image/imagetest"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/runtime/kube"
	"lodestar/internal/runtime/kube/kubetest"
	"lodestar/internal/runtime/kubernetes/plan"
)

// step is one generation, or the revert of one. With no manifests, it is a removal.
type step struct {
	name       string
	generation uint64
	manifests  []string
	// crew comes before it.
	crew                 func(*fake)
	good, reverts, purge bool
	// verdict is part of the last check's. ran are the Jobs that it runs, and lost the claims that it deletes.
	verdict, ran, lost string
	// replicas are the Deployment's afterwards.
	replicas int64
}

func (s step) desired() plan.Desired {
	if s.manifests == nil {
		return plan.Desired{App: "shop", Generation: s.generation, Purge: s.purge, Deadline: deadline}
	}
	text := []byte(strings.Join(s.manifests, "\n---\n"))
	dir := must(os.MkdirTemp("", "release"))
	defer os.RemoveAll(dir)
	started := agent.Instance{ID: "first of " + s.name, App: "shop", Generation: s.generation, Release: digest.Of(text), Spec: spec.DefaultApp(), Good: s.good, Reverts: s.reverts}
	started.Env = map[string]string{"RELEASE": started.Release.String()}
	started.Spec.Env = started.Env
	return must(plan.Render(started, must(kube.Open(must(filetree.Dir(it.Files{"all.yaml": text}.Write(dir))))), "registry"))
}

// converger has a clock that moves a second with each plan.
func (f *fake) converger(desired plan.Desired) *converger {
	now := time.Unix(0, 0)
	tick := func() time.Time {
		now = now.Add(time.Second)
		return now
	}
	desired.Speed = 1
	return &converger{server: f, desired: desired, now: tick, log: &logbook{out: io.Discard, now: time.Now, noted: map[string]bool{}}}
}

func isFinal(p plan.Plan) bool {
	return !errors.Is(p.Verdict, kube.ErrNotYet) && !errors.Is(p.Verdict, kube.ErrUnavailable)
}

// rest checks until one check writes nothing.
func (f *fake) rest(t *testing.T, c *converger) error {
	for range 10 {
		before := f.clock
		if verdict := c.check(t.Context()).Verdict; f.clock == before && !errors.Is(verdict, kube.ErrUnavailable) {
			return verdict
		}
	}
	t.Fatal("it never stops writing")
	return nil
}

func (f *fake) clone() *fake { return &fake{objects: maps.Clone(f.objects), clock: f.clock} }

var accidental = regexp.MustCompile(`uid-\d+|first|second`)

// state leaves out what depends on the number of writes, and on which instance made them.
func (f *fake) state() []string {
	lines := []string{fmt.Sprint(f.ran, slices.Sorted(slices.Values(f.lost)))}
	for _, object := range f.sorted() {
		object = object.Clone()
		object["scaledBy"] = kube.Managers(object, "spec", "replicas")
		for _, field := range []string{"resourceVersion", "creationTimestamp", "managedFields"} {
			delete(object.Map("metadata"), field)
		}
		var inventory kube.Object
		if kube.Decode([]byte(object.Text("data", inventoryKey)), &inventory) == nil {
			listed := inventory.List("objects")
			slices.SortFunc(listed, func(x, y kube.Object) int { return strings.Compare(fmt.Sprint(x), fmt.Sprint(y)) })
			inventory["objects"], object["data"] = listed, inventory
		}
		lines = append(lines, accidental.ReplaceAllString(fmt.Sprint(object), "*"))
	}
	return lines
}

// failing loses the answer to one write, which the server may have made or not.
type failing struct {
	server
	left  *int
	lands bool
}

func (f failing) Write(ctx context.Context, w kube.Write) (kube.Object, error) {
	if *f.left--; *f.left != 0 {
		return f.server.Write(ctx, w)
	} else if f.lands {
		_, _ = f.server.Write(ctx, w) // nobody hears the answer
	}
	return nil, kube.ErrUnavailable
}

func life() []step {
	set := func(name, argument, more string) string {
		return strings.Replace(workload("StatefulSet", name, argument, "volumeClaimTemplates: [{metadata: {name: data}}], persistentVolumeClaimRetentionPolicy: {whenDeleted: "+more+"}"), "{name: web}", "{name: "+name+"}", 1)
	}
	chart := func(version string, more ...string) []string {
		return append(more, definition("a.example", served("v1", "storage: true")), settings("v: "+version), job("once", "fine", "", "ttlSecondsAfterFinished: 9"),
			hook("migrate", "pre-install,pre-upgrade", "helm.sh/hook-delete-policy: hook-succeeded"), hook("seed", "post-install,post-upgrade", ""),
			hook("undo", "pre-rollback", ""), hook("backup", "pre-delete", ""), hook("sweep", "post-delete", ""),
			object("v1", "ConfigMap", "schema, annotations: {helm.sh/hook: 'pre-install,pre-upgrade'}", "data: {v: "+version+"}"))
	}
	byHand := func(kind, name string, value any, path ...string) func(*fake) {
		return func(f *fake) {
			ref, patch := kube.Ref{APIVersion: "v1", Kind: kind, Namespace: "default", Name: name}, kube.Object{}
			if kind == "Deployment" {
				ref.APIVersion = "apps/v1"
			}
			if patch.Set(value, path...); kind == kube.Claim {
				patch.Set(ownedBy(must(f.List(context.Background(), kube.Ref{Kind: "Widget"}, ""))[0]), "metadata", "ownerReferences")
			} else {
				patch.Set("shop", "metadata", "labels", ownerLabel)
			}
			must(f.Write(context.Background(), kube.Write{Verb: kube.Merging, Ref: ref, Manager: "crew", Body: patch}))
		}
	}
	widget, given := object("a.example/v1", "Widget", "db", ""), object("v1", "ConfigMap", "given", "data: {a: ours}")
	namespace := func(level string) string { return object("v1", "Namespace", "default, labels: {level: "+level+"}", "") }
	one := chart("one", namespace("low"), workload("Deployment", "d", "one", ""), set("db", "one", "Delete"), widget, configMap("old"))
	broken := chart("broken", namespace("high"), workload("Deployment", "other", kubetest.Broken, "replicas: 2"), set("db", "two", "Delete"), widget, given,
		object("admissionregistration.k8s.io/v1", "ValidatingWebhookConfiguration", "policy", ""))
	return []step{
		{name: "a broken install", replicas: 1, generation: 1, manifests: []string{given, namespace("high"), workload("Deployment", "d", kubetest.Broken, "")}, verdict: "0 of 1 pods",
			crew: byHand("ConfigMap", "given", "theirs", "data", "a")},
		{name: "its undoing", generation: 1},
		{name: "an install", replicas: 1, generation: 2, manifests: one, good: true, ran: "migrate once seed"},
		{name: "a broken upgrade", replicas: 2, generation: 3, manifests: broken, verdict: "0 of 2 pods", ran: "migrate once", crew: byHand("Deployment", "web", 5, "spec", "replicas")},
		{name: "its revert", replicas: 5, generation: 3, manifests: one, reverts: true, ran: "undo once"},
		{name: "a broken migration", replicas: 5, generation: 4, manifests: []string{job("migrate", kubetest.Broken, "helm.sh/hook: pre-upgrade, helm.sh/hook-delete-policy: hook-failed", "")}, verdict: "it failed", ran: "migrate"},
		{name: "that one's revert", replicas: 5, generation: 4, manifests: one, reverts: true, ran: "undo"},
		{name: "an upgrade that names the replicas", replicas: 3, generation: 5, manifests: chart("two", workload("Deployment", "d", "two", "replicas: 3"), set("next", "two", "Retain")), good: true,
			ran: "migrate once seed", crew: byHand(kube.Claim, "operated", "1Gi", storagePath...)},
		{name: "one that does not", replicas: 3, generation: 6, manifests: chart("three", workload("Deployment", "d", "two", ""), set("next", "two", "Retain")), good: true, ran: "migrate once seed"},
		{name: "a removal", generation: 7, ran: "backup sweep"},
		{name: "a purge", generation: 8, purge: true, lost: "data-db-0 data-next-0 operated"},
	}
}

// Each write of an app's life is cut short in turn, before or after it lands. The same instance goes on, or a new one with no memory.
func TestAPlanConvergesWhereverItIsInterrupted(t *testing.T) {
	start := newFake()
	for _, s := range life() {
		if s.crew != nil {
			s.crew(start)
		}
		whole, desired := start.clone(), s.desired()
		verdict := whole.rest(t, whole.converger(desired))
		want := whole.state()
		if (verdict == nil) != (s.verdict == "") || !strings.Contains(fmt.Sprint(verdict), s.verdict) || want[0] != "["+s.ran+"] ["+s.lost+"]" {
			t.Fatalf("%s: the verdict is %v, and it ran and deleted %s", s.name, verdict, want[0])
		}
		if got := whole.objects[kube.Ref{APIVersion: "apps/v1", Kind: "Deployment", Namespace: "default", Name: "web"}].Number("spec", "replicas"); got != s.replicas {
			t.Fatalf("%s leaves %d replicas", s.name, got)
		}
		before := start
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			interruptEachWrite(t, before, desired, verdict, want)
		})
		start = whole
	}
	if left := fmt.Sprint(slices.Collect(maps.Keys(start.objects))); len(start.objects) != 2 || !strings.Contains(fmt.Sprint(start.state()), "data:map[a:theirs]") {
		t.Errorf("want only the Namespace, and the ConfigMap as it was handed over; got %s", left)
	}
}

func interruptEachWrite(t *testing.T, start *fake, desired plan.Desired, verdict error, want []string) {
	for write, reached := 1, true; reached; write++ {
		for way := range 3 { // a crash before a write is one after the write before
			f, left, lands, crashes := start.clone(), write, way%2 == 0, way >= 2
			c := f.converger(desired)
			c.server = failing{f, &left, lands}
			if c.check(t.Context()); crashes {
				c = f.converger(desired)
				c.desired.Holder = strings.Replace(desired.Holder, "first", "second", 1)
			}
			again, got := f.rest(t, c), f.state()
			if reached = left <= 0; fmt.Sprint(again) != fmt.Sprint(verdict) || !slices.Equal(got, want) {
				t.Fatalf("at write %d (it lands: %v, and the agent crashes: %v): %v\nonly here: %s\nnot here: %s", write, lands, crashes, again, without(got, want), without(want, got))
			}
		}
		if !reached {
			t.Logf("%d writes", write-1)
		}
	}
}

func without(lines, others []string) string {
	return strings.Join(slices.DeleteFunc(slices.Clone(lines), func(line string) bool { return slices.Contains(others, line) }), "\n")
}
