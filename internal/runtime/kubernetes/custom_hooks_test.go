package kubernetes

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"lodestar/internal/runtime/kube"
	"lodestar/internal/runtime/kubernetes/plan"
)

// operated is a cluster in memory, in which the test is the operator of the hook named "it".
type operated struct {
	*fake
	t *testing.T
}

var theHook = kube.Ref{APIVersion: "a.example/v1", Kind: "Backup", Namespace: "default", Name: "it"}

func customHook(events, annotations, spec string) string {
	return object(theHook.APIVersion, theHook.Kind, fmt.Sprintf("it, annotations: {helm.sh/hook: '%s', %s}", events, annotations), "spec: {v: "+spec+"}")
}

// runs checks for longer than any wait that ends by itself, and calls the operator between the checks.
func (o operated) runs(s step, operate ...func()) error {
	s.name = fmt.Sprint(s.generation, s.reverts)
	return o.pursues(s.desired(), operate...)
}

func (o operated) pursues(desired plan.Desired, operate ...func()) error {
	c := o.converger(desired)
	var verdict error
	for range 45 {
		verdict = c.check(o.t.Context()).Verdict
		for _, act := range operate {
			act()
		}
	}
	return verdict
}

func (o operated) deploys(generation uint64, manifests ...string) {
	o.t.Helper()
	if err := o.runs(step{generation: generation, manifests: manifests, good: true}); err != nil {
		o.t.Fatal(err)
	}
}

// gives makes an object that another owns.
func (o operated) gives(above kube.Object, version, kind, name string, spec kube.Object) kube.Object {
	made := kube.Ref{APIVersion: version, Kind: kind, Namespace: "default", Name: name}.Object()
	made["spec"] = spec
	made.Set(ownedBy(above), "metadata", "ownerReferences")
	return o.store(made).Clone()
}

func (o operated) set(ref kube.Ref, value any, path ...string) {
	next := o.objects[ref].Clone()
	next.Set(value, path...)
	o.store(next)
}

func (o operated) has(object kube.Object) bool { return o.objects[object.Ref()].UID() == object.UID() }

// Each way to delete a custom hook meets each thing that must not go with it.
func TestNoWayOfDeletingAHookLosesItsWork(t *testing.T) {
	const succeeded = "helm.sh/hook-delete-policy: hook-succeeded"
	chart := func(version, events, annotations string) []string {
		return []string{settings("v: " + version), customHook(events, annotations, version), hook("migrate", events, "helm.sh/hook-weight: '5'")}
	}
	upgrade := func(generation uint64, annotations string) step {
		return step{generation: generation, manifests: chart(fmt.Sprint("v", generation), "pre-upgrade", annotations), good: true}
	}
	lastBackup := func(annotations string) step {
		return step{generation: 2, manifests: chart("v2", "pre-delete", annotations), good: true}
	}
	ways := map[string][]step{
		"the next event":  {upgrade(2, ""), upgrade(3, "")},
		"hook-succeeded":  {upgrade(2, succeeded)},
		"pruning":         {upgrade(2, ""), {generation: 3, manifests: []string{settings("v: v3")}, good: true}},
		"a removal":       {upgrade(2, ""), {generation: 3}},
		"its own removal": {lastBackup(""), {generation: 3}},
		"its own policy":  {lastBackup(succeeded), {generation: 3}},
	}
	once := kube.Object{"restartPolicy": "Never"}
	// Each gives what must stay, which is the hook itself for work that has not ended.
	stakes := map[string]func(o operated, it kube.Object) kube.Object{
		"a claim": func(o operated, it kube.Object) kube.Object { return o.gives(it, "v1", kube.Claim, "dump", nil) },
		"a snapshot": func(o operated, it kube.Object) kube.Object {
			return o.gives(it, "snapshot.storage.k8s.io/v1", "VolumeSnapshot", "dump", nil)
		},
		"a pod": func(o operated, it kube.Object) kube.Object { o.gives(it, "v1", "Pod", "work", once); return it },
		"a task's pod": func(o operated, it kube.Object) kube.Object {
			o.gives(o.gives(it, "a.example/v1", "Task", "task", nil), "v1", "Pod", "work", once)
			return it
		},
		"a status": func(o operated, it kube.Object) kube.Object {
			o.set(theHook, "InProgress", "status", "phase")
			return it
		},
	}
	for way, steps := range ways {
		for name, stake := range stakes {
			t.Run(way+"/"+name, func(t *testing.T) {
				t.Parallel()
				o := operated{newFake(), t}
				o.deploys(1, settings("v: v1"))
				var staked kube.Object
				for _, s := range steps {
					_ = o.runs(s, func() { // it may rightly wait
						if it := o.objects[theHook]; staked == nil && it != nil {
							staked = stake(o, it)
						}
					})
				}
				if staked == nil || !o.has(staked) {
					t.Fatalf("%v is gone, or the operator never saw the hook", staked.Ref())
				}
				if isAtWork := staked.Ref() == theHook; isAtWork && len(o.ran) > 0 {
					t.Errorf("%v ran beside the hook", o.ran)
				}
			})
		}
	}
}

func TestARemovalWaitsForItsLastBackupAndLeavesIt(t *testing.T) {
	for i, purge := range []bool{false, true, false, true} {
		o, removal := operated{newFake(), t}, step{generation: 2, purge: purge}
		o.deploys(1, configMap("app"), customHook(strings.Repeat("post-install,", i/2)+"pre-delete", "", "one"))
		app := o.objects[kube.Ref{APIVersion: "v1", Kind: "ConfigMap", Namespace: "default", Name: "app"}]
		for _, phase := range []string{"Running", "Failed", "Completed"} {
			err := o.runs(removal, func() {
				if o.objects[theHook] != nil {
					o.set(theHook, phase, "status", "phase")
				}
			})
			if isDone := phase == "Completed"; o.has(app) == isDone || isDone != (err == nil) {
				t.Fatalf("with a backup that is %s, the app is there: %v; %v", phase, o.has(app), err)
			}
		}
		if (o.objects[theHook] == nil) != purge {
			t.Errorf("with purge %v, the backup is %v", purge, o.objects[theHook])
		}
	}
}

func TestAHookThatAnEarlierReleaseKeptIsDeletedOnlyByAStatedPolicy(t *testing.T) {
	o, both := operated{newFake(), t}, "pre-install,pre-upgrade"
	o.deploys(1, settings("v: one"), customHook(both, "", "one"))
	o.set(theHook, "", "metadata", "annotations", "lodestar/disposable")
	database, before := o.objects[theHook], o.clock
	err := o.runs(step{generation: 2, manifests: []string{settings("v: two"), customHook(both, "", "two")}})
	if !strings.Contains(fmt.Sprint(err), "an earlier Lodestar may have kept") || o.clock != before {
		t.Fatalf("got %v, after %d writes", err, o.clock-before)
	}
	o.deploys(3, customHook(both, "helm.sh/hook-delete-policy: before-hook-creation", "three"))
	if o.has(database) {
		t.Error("its policy was not followed")
	}
	o.deploys(4, customHook(both, "", "four"))
}

func TestAFailedHandoverGivesBackACustomHook(t *testing.T) {
	for events, want := range map[string]string{"pre-install,pre-upgrade": "it failed", "pre-upgrade": "delete that first"} {
		o := operated{newFake(), t}
		o.deploys(1, configMap("first"))
		theirs := kube.Object{"spec": kube.Object{"v": "theirs"}}
		theirs.Annotate("helm.sh/hook", events)
		theirs.Set("shop", "metadata", "labels", ownerLabel)
		theirs = must(o.Write(t.Context(), kube.Write{Verb: kube.Merging, Ref: theHook, Manager: "helm", Body: theirs}))
		err := o.runs(step{generation: 2, manifests: []string{customHook(events, "", "ours"), job("migrate", "broken", "helm.sh/hook: pre-upgrade", "")}})
		reverted := o.runs(step{generation: 2, manifests: []string{configMap("first")}, reverts: true})
		if !strings.Contains(fmt.Sprint(err), want) || reverted != nil || !o.has(theirs) || o.objects[theHook].Text("spec", "v") != "theirs" {
			t.Errorf("%s: got %v and %v, which leave %v", events, err, reverted, o.objects[theHook])
		}
	}
}

// hookless lets no hook be applied.
type hookless struct{ server }

func (r hookless) Write(ctx context.Context, w kube.Write) (kube.Object, error) {
	if w.Ref == theHook && w.Verb == kube.Applying {
		return nil, kube.ErrInvalid
	}
	return r.server.Write(ctx, w)
}

func TestGoingBackRestoresOnlyTheCustomHooksThatTheAppNeeds(t *testing.T) {
	chart := func(version, source string) []string {
		web := strings.Replace(workload("Deployment", "d", version, ""), "image: web", "image: web, envFrom: [{secretRef: {name: "+source+"}}]", 1)
		return []string{web, customHook("pre-install,pre-upgrade", "", version)}
	}
	for _, c := range []struct {
		source, want string
		isCutShort   bool
	}{{"it", "one", false}, {"other", "two", false}, {"it", "one", true}, {"other", "one", true}} {
		o := operated{newFake(), t}
		o.deploys(1, chart("one", c.source)...)
		upgrade := o.converger(step{name: "upgrade", generation: 2, manifests: chart("two", c.source)}.desired())
		if c.isCutShort {
			upgrade.server = hookless{o.fake}
		}
		upgrade.check(t.Context())
		err := o.runs(step{generation: 2, manifests: chart("one", c.source), reverts: true})
		if got := o.objects[theHook].Text("spec", "v"); err != nil || got != c.want {
			t.Errorf("%+v: the hook has %q; %v", c, got, err)
		}
	}
}

// strict finds a Backup invalid if its spec says so.
type strict struct{ server }

func (s strict) Try(ctx context.Context, w kube.Write) (kube.Object, error) {
	if w.Body.Text("spec", "v") == "invalid" {
		return nil, kube.ErrUnfit
	}
	return s.server.Try(ctx, w)
}

func TestAnInvalidCustomHookIsRefusedBeforeAnythingRuns(t *testing.T) {
	o := operated{newFake(), t}
	o.deploys(1, customHook("post-install,post-upgrade", "", "one"))
	upgrade := o.converger(step{name: "upgrade", generation: 2, manifests: []string{hook("migrate", "pre-upgrade", ""), customHook("post-install,post-upgrade", "", "invalid")}}.desired())
	upgrade.server = strict{o.fake}
	if verdict := upgrade.check(t.Context()); !isFinal(verdict) || verdict.Verdict == nil || o.ran != nil {
		t.Errorf("got %v, after %v ran", verdict.Verdict, o.ran)
	}
}

func TestAHooksConfigMapFollowsTheRegistry(t *testing.T) {
	o, pinned := operated{newFake(), t}, "shop@sha256:"+strings.Repeat("a", 64)
	chart := step{name: "first", generation: 1, manifests: []string{object("v1", "ConfigMap", "it, annotations: {helm.sh/hook: pre-install}", "data: {worker: 'registry:1/"+pinned+"'}")}}
	for _, registry := range []string{"registry:1", "next:1"} {
		desired := chart.desired()
		desired.Holder, desired.Registry, desired.Images = registry, registry, map[string]bool{pinned: true}
		err := o.rest(t, o.converger(desired))
		if got := o.objects[kube.Ref{APIVersion: "v1", Kind: "ConfigMap", Namespace: "default", Name: "it"}].Text("data", "worker"); err != nil || got != registry+"/"+pinned {
			t.Errorf("got %s, %v", got, err)
		}
	}
}

func TestNoJobStartsBesideAHookThatAnInstallMakesToo(t *testing.T) {
	o, both := operated{newFake(), t}, "pre-install,pre-upgrade"
	err := o.runs(step{generation: 1, manifests: []string{customHook(both, "", "one"), hook("migrate", both, "helm.sh/hook-weight: '5'")}}, func() {
		o.gives(o.objects[theHook], "v1", "Pod", "work", kube.Object{"restartPolicy": "Never"})
	})
	if err == nil || o.ran != nil {
		t.Errorf("got %v, after %v ran", err, o.ran)
	}
}

func TestARollbackRunsItsHooksPastACustomOneThatItMayNotDelete(t *testing.T) {
	for name, c := range map[string]struct {
		events string
		path   []string
		value  string
	}{
		"an earlier release's":      {"pre-install,pre-upgrade,pre-rollback", []string{"metadata", "annotations", "lodestar/disposable"}, ""},
		"a slow one":                {"pre-upgrade", []string{"status", "phase"}, "InProgress"},
		"a slow one of its own too": {"pre-upgrade,pre-rollback", []string{"status", "phase"}, "InProgress"},
	} {
		chart := func(version string) []string {
			return []string{settings("v: " + version), customHook(c.events, "", version), hook("down", "pre-rollback", "helm.sh/hook-weight: '5'")}
		}
		o := operated{newFake(), t}
		o.deploys(1, chart("one")...)
		o.deploys(2, chart("two")...)
		o.set(theHook, c.value, c.path...)
		it := o.objects[theHook]
		back := step{name: "back", generation: 3, manifests: chart("one")}.desired()
		back.Deadline = time.Minute
		if err := o.pursues(back); err != nil || len(o.ran) != 1 || !o.has(it) {
			t.Errorf("%s: got %v after %v ran, and the hook is there: %v", name, err, o.ran, o.has(it))
		}
	}
}

func TestAHotfixUpdatesAnEarlierReleasesHookInPlace(t *testing.T) {
	o, it := operated{newFake(), t}, customHook("pre-install,pre-upgrade", "", "one")
	o.deploys(1, settings("v: one"), it)
	o.set(theHook, "", "metadata", "annotations", "lodestar/disposable")
	database, fix := o.objects[theHook], step{name: "fix", generation: 2, manifests: []string{settings("v: two"), it}}.desired()
	fix.Hotfix = true
	if err := o.rest(t, o.converger(fix)); err != nil || !o.has(database) {
		t.Errorf("got %v, and the hook is there: %v", err, o.has(database))
	}
}

func TestWhatAnInstallLeftRunningHoldsUpNoUpgradeOrRemoval(t *testing.T) {
	o, machine, migrate := operated{newFake(), t}, customHook("post-install", "", "one"), hook("migrate", "pre-upgrade", "")
	o.deploys(1, settings("v: one"), machine, migrate)
	o.gives(o.objects[theHook], "v1", "Pod", "launcher", kube.Object{"restartPolicy": "Never"})
	o.deploys(2, settings("v: two"), machine, migrate)
	if err := o.runs(step{generation: 3}); err != nil || len(o.ran) != 1 {
		t.Errorf("got %v, after %v ran", err, o.ran)
	}
}

func TestARollbackRunsEachOfItsJobsBesideASlowBackup(t *testing.T) {
	chart := func(version string) []string {
		return []string{settings("v: " + version), customHook("pre-upgrade", "", version), hook("dump", "pre-rollback", "slow: 'yes'"), hook("down", "pre-rollback", "helm.sh/hook-weight: '5'")}
	}
	o := operated{newFake(), t}
	o.deploys(1, chart("one")...)
	o.deploys(2, chart("two")...)
	o.set(theHook, "InProgress", "status", "phase")
	back := step{name: "back", generation: 3, manifests: chart("one")}.desired()
	back.Deadline = time.Minute
	checks := 0
	slowDump := func() {
		for ref := range o.objects {
			if ref.Type() == kube.Job && strings.HasPrefix(ref.Name, "dump") {
				checks++
				o.set(ref, []any{map[string]any{"type": "Complete", "status": map[bool]string{true: "True", false: "False"}[checks > 2]}}, "status", "conditions")
			}
		}
	}
	if err := o.pursues(back, slowDump); err != nil || len(o.ran) != 2 {
		t.Errorf("got %v after %v ran", err, o.ran)
	}
}

func TestAnUpgradeThatDropsAnInstallsHookLeavesItWhileItWorks(t *testing.T) {
	o := operated{newFake(), t}
	o.deploys(1, settings("v: one"), customHook("post-install", "", "one"))
	it := o.objects[theHook]
	o.gives(it, "v1", "Pod", "import", kube.Object{"restartPolicy": "Never"})
	if err := o.runs(step{generation: 2, manifests: []string{settings("v: two")}, good: true}); !o.has(it) {
		t.Errorf("it is gone, and the upgrade got %v", err)
	}
}

func TestARemovalWaitsForALastBackupThatSaysItIsReady(t *testing.T) {
	for _, event := range []string{"pre-delete", "post-delete"} {
		for _, hasPod := range []bool{true, false} {
			o := operated{newFake(), t}
			o.deploys(1, configMap("app"), customHook("post-install,"+event, "", "one"))
			first, working := o.objects[theHook].UID(), kube.Object(nil)
			err := o.runs(step{generation: 2}, func() {
				last := o.objects[theHook]
				if working != nil || last == nil || last.UID() == first {
					return
				}
				working = last
				if hasPod {
					o.gives(last, "v1", "Pod", "dump", kube.Object{"restartPolicy": "Never"})
					o.set(theHook, []any{map[string]any{"type": "Ready", "status": "True"}}, "status", "conditions")
				} else {
					o.set(theHook, "InProgress", "status", "phase")
				}
			})
			if err == nil && event == "pre-delete" || working == nil || !o.has(working) {
				t.Errorf("%s, with a pod (%v): the removal got %v, and its backup was %v", event, hasPod, err, working.Ref())
			}
		}
	}
}

func TestARollbackRunsItsJobsBehindAHookThatServes(t *testing.T) {
	chart := func(version string) []string {
		const annotations = "helm.sh/hook-weight: '-5', helm.sh/hook-delete-policy: before-hook-creation"
		return []string{settings("v: " + version), customHook("pre-install,pre-upgrade,pre-rollback", annotations, version), hook("down", "pre-rollback", "")}
	}
	o := operated{newFake(), t}
	o.deploys(1, chart("one")...)
	o.deploys(2, chart("two")...)
	it := o.objects[theHook]
	o.gives(it, "v1", "Pod", "db-0", kube.Object{"restartPolicy": "Always"})
	err := o.runs(step{generation: 3, manifests: chart("one")})
	if got := o.objects[theHook].Text("spec", "v"); err != nil || len(o.ran) != 1 || !o.has(it) || got != "one" {
		t.Errorf("got %v after %v ran, and the hook has %q", err, o.ran, got)
	}
}

func TestARollbackMakesItsOwnBackupThoughTheLastSaysItIsReady(t *testing.T) {
	chart := func(version string) []string {
		const annotations = "helm.sh/hook-weight: '-5', helm.sh/hook-delete-policy: before-hook-creation"
		return []string{settings("v: " + version), customHook("post-install,post-upgrade,pre-rollback", annotations, version), hook("down", "pre-rollback", "")}
	}
	for _, ends := range []bool{true, false} {
		o := operated{newFake(), t}
		o.deploys(1, chart("one")...)
		o.deploys(2, chart("two")...)
		last := o.objects[theHook]
		pod := o.gives(last, "v1", "Pod", "dump", kube.Object{"restartPolicy": "Never"})
		o.set(theHook, []any{map[string]any{"type": "Ready", "status": "True"}}, "status", "conditions")
		back, checks := step{name: "back", generation: 3, manifests: chart("one")}.desired(), 0
		back.Deadline = 90 * time.Second // so its hooks have 30 checks
		err := o.pursues(back, func() {
			checks++
			if ends && checks == 6 && o.has(pod) {
				o.set(pod.Ref(), "Succeeded", "status", "phase")
			}
		})
		if err != nil || len(o.ran) != 1 || o.has(last) == ends {
			t.Errorf("with a pod that ends (%v), got %v after %v ran; the last backup was kept: %v", ends, err, o.ran, o.has(last))
		}
	}
}

func TestARollbackWaitsForItsOwnBackupAfterASlowJob(t *testing.T) {
	chart := func(version string) []string {
		return []string{settings("v: " + version), hook("drain", "pre-rollback", "slow: 'yes'"), customHook("pre-rollback", "helm.sh/hook-weight: '2'", version), hook("down", "pre-rollback", "helm.sh/hook-weight: '3'")}
	}
	for _, ends := range []bool{true, false} {
		o := operated{newFake(), t}
		o.deploys(1, chart("one")...)
		o.deploys(2, chart("two")...)
		back := step{name: "back", generation: 3, manifests: chart("one")}.desired()
		back.Deadline = 90 * time.Second // so its hooks have 30 checks
		checks, backupChecks, beside := 0, 0, false
		err := o.pursues(back, func() {
			checks++
			for ref := range o.objects {
				if ref.Type() == kube.Job && strings.HasPrefix(ref.Name, "drain") {
					o.set(ref, []any{map[string]any{"type": "Complete", "status": map[bool]string{true: "True", false: "False"}[checks > 16]}}, "status", "conditions")
				}
			}
			if o.objects[theHook] != nil {
				backupChecks++
				works := !ends || backupChecks < 4
				beside = beside || works && len(o.ran) == 2
				o.set(theHook, map[bool]string{true: "InProgress", false: "Completed"}[works], "status", "phase")
			}
		})
		if err != nil || len(o.ran) != 2 || beside == ends {
			t.Errorf("with a backup that ends (%v), got %v after %v ran; the last ran beside it: %v", ends, err, o.ran, beside)
		}
	}
}
