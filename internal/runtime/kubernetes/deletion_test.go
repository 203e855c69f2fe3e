package kubernetes

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"lodestar/internal/runtime/kube"
	"lodestar/internal/runtime/kube/kubetest"
	"lodestar/internal/runtime/kubernetes/plan"
)

func TestWhatIsDeletedAndWhatIsSpared(t *testing.T) {
	inNamespaces(t, map[string]func(*machine){
		"given": whatWasHandedOverOutlivesAFailure, "unfit": whatWasJustHandedOverIsNotReplaced, "heir": anotherAppsFieldsStay,
		"old-pods": oldPodsKeepWhatTheyUse, "partition": aPartitionKeepsWhatItsPodsWouldUse, "borrowed": aRemovalLeavesWhatOthersUse,
		"mid-run": workInMidRunOutlivesItsMachine, "stranded": workThatHasNotBegunMovesWithTheApp, "retired": aRetiredVersionHidesNothing,
		"claims": aPurgeDeletesTheClaimsThatASetMade, "successor": aPurgeSparesClaimsThatAnotherSetUses, "overtaken": pruningStopsWhenOvertaken,
		"bound": aPurgeSparesTheVolumeOfAClaimThatStays, "redirected": aSparedJobsNextPodPullsFromTheNewMachine, "older": anOlderClaimIsPurgedOnceItIsHandedOver,
		"restored": aFailureRestoresWhatWasHandedOver, "restored-set": aRestoredSetLosesItsBrokenPod, "again": aSecondHandoverTakesNoFieldOfTheFirst,
		"unseen": aRollbackToAVersionThatNeverRanGivesBack, "retried": aFailedTakeoverTakesNoField, "scaled": aWorkloadKeepsTheReplicasThatOthersGaveIt,
		"renamed-set": aSetThatIsPrunedLeavesItsClaims, "on-trial": whatARevertCannotMakeOutlastsTheTrial,
		"inherited": aHandoverToTheReleasedVersionIsKnown, "unawaited": aJobThatIsNotWaitedForExpires, "restarted": aRestartMakesABarePodAnew,
		"refused": aRefusalIsNeverTakenForAbsence, "narrow": aNarrowAccountDoesWhatItMay,
	})
}

// other is a second machine, with a registry of its own.
func (m *machine) other() *machine {
	other := newMachine(m.t, m.k, m.kubeconfig)
	other.releases = m.releases
	return other
}

// byHand makes an object as the crew would.
func (m *machine) byHand(collection, name string, labels, fields kube.Object) {
	m.t.Helper()
	fields["metadata"] = kube.Object{"name": name, "labels": labels}
	if m.k.Send(http.MethodPost, m.path(collection), fields) == nil {
		m.t.Fatalf("cannot make %s/%s", collection, name)
	}
}

func (m *machine) alive(name string) bool {
	live := m.get(name)
	return live != nil && !live.Deleting()
}

func (m *machine) are(want bool, names ...string) {
	m.t.Helper()
	for _, name := range names {
		m.equal("whether "+name+" is there", m.alive(name), fmt.Sprint(want))
	}
}

func claimFields() kube.Object {
	return kube.Object{"spec": kube.Object{"accessModes": []any{"ReadWriteOnce"}, "resources": kube.Object{"requests": kube.Object{"storage": "1Gi"}}}}
}

func whatWasHandedOverOutlivesAFailure(m *machine) {
	ours := kube.Object{ownerLabel: m.app}
	for _, name := range []string{"a", "hook"} {
		m.byHand("configmaps", name, ours, kube.Object{})
	}
	m.byHand("persistentvolumeclaims", "data", ours, claimFields())
	claim := object("v1", "PersistentVolumeClaim", "data", "spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 1Gi}}}")

	// Each of these versions is ready, and fails before it is proven.
	m.tries(1, configMap("a"), configMap("own"), configMap("hook, annotations: {helm.sh/hook: pre-install, helm.sh/hook-delete-policy: hook-succeeded}"))
	m.withdraw(1, false)
	m.are(true, "configmaps/a", "configmaps/hook")
	m.are(false, "configmaps/own")
	m.settle(2, configMap("own"))
	m.tries(3, configMap("own"), configMap("a"), claim)
	m.settle(3, configMap("own"))
	m.are(true, "configmaps/a")

	m.settle(4, configMap("own"), configMap("a"))
	m.settle(5, configMap("own")) // a rollback
	m.withdraw(6, true)
	m.are(true, "configmaps/a", "persistentvolumeclaims/data")

	m.settle(7, configMap("a"))
	m.withdraw(8, false)
	m.are(false, "configmaps/a")
}

func whatWasJustHandedOverIsNotReplaced(m *machine) {
	ours := kube.Object{ownerLabel: m.app}
	m.byHand("secrets", "typed", ours, kube.Object{"type": "a"})
	m.byHand("batch/jobs/", "migrate", ours, kube.Object{"spec": kube.Object{"suspend": true, "template": kube.Object{
		"spec": kube.Object{"restartPolicy": "Never", "containers": []any{kube.Object{"name": "a", "image": "a"}}},
	}}})
	uids := func() string { return m.uid("secrets/typed") + m.uid("batch/jobs/migrate") }
	before := uids()
	m.fails("only just been handed over", 1, object("v1", "Secret", "typed", "type: b"))
	m.stalls("handed over to end", 2, job("migrate", "fine", "", ""))
	m.equal("the objects", uids(), before)
}

func anotherAppsFieldsStay(m *machine) {
	earlier := m.other()
	earlier.app = "earlier"
	earlier.settle(1, object("v1", "ConfigMap", "web", "data: {both: a, theirs: b}"))
	m.k.Send(http.MethodPatch, m.path("configmaps/web"), kube.Object{"metadata": kube.Object{"labels": kube.Object{ownerLabel: m.app}}})
	m.settle(1, object("v1", "ConfigMap", "web", "data: {both: a}"))
	m.settle(2, configMap("web"))
	m.equal("the data", m.get("configmaps/web")["data"], "map[theirs:b]")
}

// mounting is a StatefulSet, and what its pods use.
func mounting(name, more string) []string {
	set := strings.Replace(workload("StatefulSet", "s", "one", more), "spec: {containers",
		fmt.Sprintf("spec: {serviceAccountName: %s, volumes: [{name: a, projected: {sources: [{configMap: {name: %[1]s}}]}}], containers", name), 1)
	return []string{set, configMap(name), object("v1", "ServiceAccount", name, "")}
}

func (m *machine) variables(pod string) string {
	return "secrets/" + m.get("pods/"+pod).List("spec", "containers")[0].List("envFrom")[0].Text("secretRef", "name")
}

func oldPodsKeepWhatTheyUse(m *machine) {
	const onDelete = "updateStrategy: {type: OnDelete}"
	m.env = map[string]string{"LEVEL": "info"}
	m.settle(1, append(mounting("old", onDelete), configMap("unused"))...)
	used := []string{m.variables("web-0"), "configmaps/old", "serviceaccounts/old"}
	m.env = map[string]string{"LEVEL": "debug"}
	id := m.start(2, mounting("new", onDelete)...)
	m.Confirm(id)
	m.Healthy(id)
	m.k.Await("the pruning of what is unused", func() bool { return !m.alive("configmaps/unused") })
	m.are(true, used...)
	m.k.Send(http.MethodDelete, m.path("pods/web-0"), kube.Object{})
	for _, name := range used {
		m.k.Await("the pruning of "+name, func() bool { return !m.alive(name) })
	}
	m.are(true, "configmaps/new")
}

func aPartitionKeepsWhatItsPodsWouldUse(m *machine) {
	const partition = "updateStrategy: {rollingUpdate: {partition: 1}}"
	m.settle(1, mounting("old", partition)...)
	m.settle(2, mounting("new", partition)...)
	// With the pod on its way out, only the set's revision says what the next one will use.
	m.k.Send(http.MethodPatch, m.path("pods/web-0"), kube.Object{"metadata": kube.Object{"finalizers": []any{"a.example/slow"}}})
	m.k.Send(http.MethodDelete, m.path("pods/web-0"), kube.Object{})
	next := mounting("new", partition)
	next[0] = strings.Replace(next[0], "name: web}", "name: web, annotations: {lodestar/wait: 'false'}}", 1)
	m.settle(3, next...)
	m.are(true, "configmaps/old")
	m.withdraw(4, false)
	m.are(false, "configmaps/old", "configmaps/new", "configmaps/lodestar.partition")
}

func aRemovalLeavesWhatOthersUse(m *machine) {
	m.env = map[string]string{"LEVEL": "info"}
	m.settle(1, append(mounting("own", ""), object("v1", "Secret", "lent", ""))...)
	variables := m.variables("web-0")
	m.byHand("pods", "theirs", nil, kube.Object{"spec": kube.Object{
		"containers": []any{kube.Object{"name": "a", "image": "a"}}, "volumes": []any{kube.Object{"name": "a", "secret": kube.Object{"secretName": "lent"}}},
	}})
	m.withdraw(2, false)
	m.are(true, "secrets/lent")
	m.are(false, variables, "configmaps/own", "serviceaccounts/own")
	m.k.Send(http.MethodDelete, m.path("pods/theirs"), kube.Object{})
	m.withdraw(3, false)
	m.are(false, "secrets/lent", "configmaps/lodestar.borrowed")
}

func (m *machine) awaitPods(count int, holds func(pod kube.Object) bool) {
	m.t.Helper()
	m.k.Await("the pods", func() bool {
		found := 0
		for _, pod := range m.get("pods").List("items") {
			if holds(pod) {
				found++
			}
		}
		return found == count
	})
}

func workInMidRunOutlivesItsMachine(m *machine) {
	release := []string{
		job("migrate", kubetest.Endless, "", ""),
		object("v1", "Pod", "once", "spec: {restartPolicy: Never, containers: [{name: a, image: web, args: ["+kubetest.Endless+"]}]}"),
	}
	m.stalls("it has not completed", 1, release...)
	m.awaitPods(2, kube.IsUnderWay)
	state := func() string {
		return m.uid("batch/jobs/migrate") + m.get("pods/once").List("spec", "containers")[0].Text("image")
	}
	before := state()
	m.other().stalls("it has not completed", 1, release...)
	m.equal("the Job and the Pod's image", state(), before)
}

func aSparedJobsNextPodPullsFromTheNewMachine(m *machine) {
	release := []string{job("first", kubetest.Endless, "", ""), job("second", kubetest.Endless, "", "completions: 2")}
	m.stalls("it has not completed", 1, release...)
	m.awaitPods(2, kube.IsUnderWay)
	m.Do(func(done func(error)) { m.Retain(nil); done(nil) }) // it serves the image no more
	other := m.other()
	other.start(1, release...)
	other.Loop.Await(func() bool { return strings.Contains(other.Log(m.app), "it has not completed") })
	m.k.Send(http.MethodPatch, m.path("batch/jobs/second"), kube.Object{"spec": kube.Object{"parallelism": 2}})
	from := func(on *machine) func(kube.Object) bool {
		return func(pod kube.Object) bool {
			return strings.HasPrefix(kube.Containers(pod)[0].Text("image"), on.config.Registry.String()+"/")
		}
	}
	m.awaitPods(1, func(pod kube.Object) bool {
		return from(other)(pod) && m.k.Pull(kube.Containers(pod)[0].Text("image")) == nil
	})
	m.awaitPods(2, from(m))
}

func workThatHasNotBegunMovesWithTheApp(m *machine) {
	for generation, annotations := range []string{"", "helm.sh/hook: pre-upgrade"} {
		release := job(fmt.Sprint("job", generation), "fine", annotations, "suspend: true")
		name := fmt.Sprint("batch/jobs/job", generation)
		for _, on := range []*machine{m, m.other()} {
			id := on.start(uint64(generation+1), release)
			m.k.Await("the image of "+name, func() bool {
				return strings.Contains(fmt.Sprint(m.get(name)["spec"]), on.config.Registry.String())
			})
			if annotations == "" {
				on.Healthy(id)
			}
			on.Rig.Stop(id)
		}
	}
}

func aRetiredVersionHidesNothing(m *machine) {
	const group = "retired.example"
	widget := func(version, name string) string {
		return "/apis/" + group + "/" + version + "/namespaces/retired/widgets/" + name
	}
	operator := m.other()
	operator.app = "operator"
	serve := func(generation uint64, version, retired string) {
		operator.settle(generation, definition(group, served(version, "storage: true"), strings.Replace(served(retired, "storage: false"), "served: true", "served: false", 1)))
		m.k.Await("only "+version+" to be served", func() bool {
			listed := fmt.Sprint(m.k.Get("/apis"))
			return strings.Contains(listed, group+"/"+version) && m.k.Get("/apis/"+group+"/"+version) != nil && m.k.Get(widget(version, "")) != nil &&
				!strings.Contains(listed, group+"/"+retired) && m.k.Get("/apis/"+group+"/"+retired) == nil && m.k.Get(widget(retired, "")) == nil
		})
	}
	serve(1, "v1", "v2")
	m.settle(1, object(group+"/v1", "Widget", "pruned", ""), object(group+"/v1", "Widget", "removed", ""))
	serve(2, "v2", "v1")
	m.prunes(widget("v2", "pruned"), 2, object(group+"/v2", "Widget", "removed", ""))
	serve(3, "v1", "v2")
	m.has(true, widget("v1", "removed"))
	m.withdraw(3, false)
	m.has(false, widget("v1", "removed"))
}

func storing(replicas int) string {
	return workload("StatefulSet", "s", "one", fmt.Sprintf("replicas: %d, volumeClaimTemplates: [{metadata: {name: data}, %s}]", replicas, claimSpec("1Gi")))
}

func aPurgeDeletesTheClaimsThatASetMade(m *machine) {
	const claims = "persistentvolumeclaims/"
	m.byHand(claims, "data-web-0", kube.Object{"app": "s"}, claimFields())
	made := must(time.Parse(time.RFC3339, m.get(claims+"data-web-0").Text("metadata", "creationTimestamp")))
	m.k.Await("the next second", func() bool { return time.Since(made) > time.Second })
	m.settle(1, storing(2))
	m.byHand(claims, "data-web-copy", kube.Object{"app": "s"}, claimFields())
	m.k.Send(http.MethodPatch, m.path("apps/statefulsets/web"), kube.Object{"spec": kube.Object{"replicas": 3}})
	m.k.Await("the third claim", func() bool { return m.alive(claims + "data-web-2") })
	m.withdraw(2, false)
	m.are(true, claims+"data-web-1", claims+"data-web-2")
	m.other().withdraw(3, true)
	m.are(false, claims+"data-web-1", claims+"data-web-2")
	m.are(true, claims+"data-web-0", claims+"data-web-copy")
}

// Nothing tells the claim of a set that 1.0 removed from one that someone else made.
func anOlderClaimIsPurgedOnceItIsHandedOver(m *machine) {
	const claim = "persistentvolumeclaims/data-web-0"
	m.byHand("persistentvolumeclaims", "data-web-0", kube.Object{"app": "s"}, claimFields())
	made := must(time.Parse(time.RFC3339, m.get(claim).Text("metadata", "creationTimestamp")))
	m.k.Await("the next second", func() bool { return time.Since(made) > time.Second })
	m.settle(1, storing(1))
	m.equal("whether the log names it", strings.Contains(m.Log(m.app), "data-web-0 is older than its set"), "true")
	m.k.Send(http.MethodPatch, m.path(claim), kube.Object{"metadata": kube.Object{"labels": kube.Object{ownerLabel: m.app}}})
	m.withdraw(2, true)
	m.are(false, claim)
}

func aSetThatIsPrunedLeavesItsClaims(m *machine) {
	const claim = "persistentvolumeclaims/data-db-0"
	set := func(name, argument, ports string) string {
		policy := "persistentVolumeClaimRetentionPolicy: {whenDeleted: Delete}, volumeClaimTemplates: [{metadata: {name: data}, " + claimSpec("1Gi") + "}]"
		return strings.NewReplacer("{name: web}", "{name: "+name+"}", "args:", "ports: ["+ports+"], args:").Replace(workload("StatefulSet", name, argument, policy))
	}
	const port = "{containerPort: 5432, hostPort: 5432}"
	good := set("db", "one", port)
	m.settle(1, good)
	before := m.uid(claim)
	kept := func(when string) {
		m.are(false, "apps/statefulsets/db")
		m.equal("the claim "+when, []any{m.uid(claim), m.alive(claim), m.get(claim).Get("metadata", "ownerReferences")}, "["+before+" true <nil>]")
	}
	m.stalls(kubetest.LastWords, 2, set("broken", kubetest.Broken, port))
	kept("of a set that made way")
	m.settle(2, good)
	m.settle(3, set("unproven", "one", ""))
	kept("once another is ready")
	m.withdraw(4, true)
	m.are(false, claim)
}

func whatARevertCannotMakeOutlastsTheTrial(m *machine) {
	const group = "trial.example"
	const widget = "/apis/" + group + "/v1/namespaces/on-trial/widgets/db"
	kind := definition(group, served("v1", "storage: true"))
	good := []string{kind, object(group+"/v1", "Widget", "db", ""), job("migrate", "fine", "", ""), object("v1", "Secret", "made", "")}
	m.settle(1, good...)
	m.k.Send(http.MethodPatch, m.path("secrets/made"), kube.Object{"stringData": kube.Object{"password": "a"}})
	uids := func() string {
		return m.k.Get(widget).Text("metadata", "uid") + m.uid("batch/jobs/migrate") + m.uid("secrets/made")
	}
	before := uids()
	m.tries(2, kind)
	m.settle(2, good...)
	m.equal("the objects after a revert", uids(), before)

	id := m.start(3, kind)
	m.Healthy(id)
	m.equal("the objects on trial", uids(), before)
	m.Confirm(id)
	m.k.Await("the pruning", func() bool { return uids() == "" })
}

func aPurgeSparesClaimsThatAnotherSetUses(m *machine) {
	m.settle(1, storing(1))
	m.withdraw(2, false)
	renamed := m.other()
	renamed.app = "renamed"
	renamed.settle(1, storing(0))
	m.withdraw(3, true)
	m.are(true, "persistentvolumeclaims/data-web-0")
	renamed.withdraw(2, false)
	m.withdraw(4, true)
	m.are(false, "persistentvolumeclaims/data-web-0")
}

func aPurgeSparesTheVolumeOfAClaimThatStays(m *machine) {
	const volumes = "/api/v1/persistentvolumes/bound-"
	var release []string
	for name, more := range map[string]string{"kept": ", annotations: {helm.sh/resource-policy: keep}", "own": ""} {
		release = append(release, object("v1", "PersistentVolumeClaim", name+more, claimSpec("1Gi")),
			object("v1", "PersistentVolume", "bound-"+name, "spec: {accessModes: [ReadWriteOnce], capacity: {storage: 1Gi}, hostPath: {path: /"+name+"}}"))
	}
	m.settle(1, release...)
	for _, name := range []string{"kept", "own"} {
		claim := kube.Object{"namespace": m.app, "name": name, "uid": m.uid("persistentvolumeclaims/" + name)}
		m.k.Send(http.MethodPatch, volumes+name, kube.Object{"spec": kube.Object{"claimRef": claim}})
	}
	m.withdraw(2, true)
	for name, want := range map[string]string{"kept": "true", "own": "false"} {
		live := m.k.Get(volumes + name)
		m.equal("whether the volume of "+name+" is there", live != nil && !live.Deleting(), want)
	}
}

func pruningStopsWhenOvertaken(m *machine) {
	all := []string{configMap("web"), configMap("first")}
	m.settle(1, all...)
	late := m.driven(2, configMap("next")).lastGood()
	late.before = func(write kube.Write) {
		if write.Ref.Name == "first" {
			m.other().settle(3, all...)
		}
	}
	uid := m.uid("configmaps/web")
	m.equal("its end", late.until("its end", isFinal).Verdict, plan.ErrOvertaken.Error())
	m.equal("the next object", m.uid("configmaps/web"), uid)
}
