package kubernetes

import (
	"context"
	"encoding/base64"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"

	"lodestar/internal/content/digest"
	it "lodestar/internal/content/image/imagetest"
	"lodestar/internal/runtime/kube"
	"lodestar/internal/runtime/kube/kubetest"
)

func TestWhatChartsDo(t *testing.T) {
	inNamespaces(t, map[string]func(*machine){
		"schema": aDefinitionKeepsItsFields, "filled": whatAJobFilledInStays, "standing": aHookThatServesFollowsATakeover,
		"lists": aChartsListsAreApplied, "references": referencesInEnvAreFilledIn, "helms": aHandoverFromHelmIsAnUpgrade,
		"dataless": anUndoneRemovalWithNoDataInstallsAgain, "became": aSecretThatBecameAHookIsKept, "stopped": aRevertUndoesWhatAHookChanged,
		"database": aHookThatServesMustBeReady, "counted": aFullQuotaStopsNoChangeInPlace,
		"marked": aPurgeSparesEachClaimThatIsMarked, "unlisted": aLostInventoryInstallsNothingAgain, "bound": aBoundClaimKeepsItsVolume,
		"partition": anImageBelowAPartitionStaysServed,
	})
}

func TestAnAccountWithFewRights(t *testing.T) {
	inNamespaces(t, map[string]func(*machine){
		"secretless": aDeleteHookWithoutSecretsBlocksNothing, "column": aReadyColumnIsSeenWithoutItsDefinition,
		"unwritable": whatMayNotBeWrittenIsRefusedFirst, "initial": aHookInItsInitContainerStays, "unseen": aRemovalKeepsClaimsThatItCannotSee,
	})
}

func aDefinitionKeepsItsFields(m *machine) {
	const widget = "schema.example/widgets/crews"
	chart := func(more, inItems string) string {
		spec := "{type: object, properties: {" + more + "disks: {type: array, items: {type: object, properties: {" + inItems + "size: {type: string}}}}}}"
		return definition("schema.example", "{name: v1, served: true, storage: true, schema: {openAPIV3Schema: {type: object, properties: {spec: "+spec+"}}}}")
	}
	old, next := chart("", ""), chart("backups: {type: object, properties: {keep: {type: string}}}, ", "class: {type: string}, ")
	m.settle(1, next)
	spec := kube.Object{"backups": kube.Object{"keep": "all"}, "disks": []any{kube.Object{"class": "fast"}}}
	m.k.Await("the kind", func() bool {
		body := kube.Object{"apiVersion": "schema.example/v1", "kind": "Widget", "metadata": kube.Object{"name": "crews"}, "spec": spec}
		return m.k.Send(http.MethodPost, m.path("schema.example/widgets/"), body) != nil
	})
	for generation, release := range []string{old, old + "\n---\n" + configMap("more")} {
		m.settle(uint64(generation)+2, release)
		stored := m.k.Get("/apis/apiextensions.k8s.io/v1/customresourcedefinitions/widgets.schema.example").List("spec", "versions")[0]
		fields := stored.Map("schema", "openAPIV3Schema", "properties", "spec", "properties")
		m.equal("whether the schema has them", []bool{fields["backups"] != nil, fields.Get("disks", "items", "properties", "class") != nil}, "[true true]")
		m.equal("the crew's object", m.get(widget)["spec"], "map[backups:map[keep:all] disks:[map[class:fast]]]")
	}
}

func whatAJobFilledInStays(m *machine) {
	chart := func(data string) []string { return []string{settings(data), hook("keygen", "post-install", "")} }
	install := m.driven(1, chart("key: none, v: one")...)
	install.before = func(write kube.Write) {
		if write.Ref.Name == "keygen" {
			m.edit("configmaps/web", kube.Object{"data": kube.Object{"key": "made"}})
		}
	}
	install.ends()
	m.edit("configmaps/web", kube.Object{"data": kube.Object{"v": "by hand"}})
	install.ends()
	m.restart = 1
	m.settle(1, chart("key: none, v: one")...)
	m.equal("after a restart", m.get("configmaps/web")["data"], "map[key:made v:one]")
	m.other().tries(2, chart("key: none, v: two")...)
	m.settle(2, chart("key: none, v: one")...)
	m.equal("after a move and a revert", m.get("configmaps/web")["data"], "map[key:made v:one]")
	m.settle(3, chart("key: given, v: one")...)
	m.equal("once a manifest has a value", m.get("configmaps/web")["data"], "map[key:given v:one]")
}

func aHookThatServesFollowsATakeover(m *machine) {
	database := strings.Replace(workload("Deployment", "d", "one", ""), "{name: web}", "{name: web, annotations: {helm.sh/hook: pre-install}}", 1)
	m.settle(1, database)
	other := m.other()
	id := other.start(1, database)
	m.k.Await("the other's registry", func() bool {
		return strings.HasPrefix(kube.Containers(kube.PodOf(m.get(theWorkload)))[0].Text("image"), other.config.Registry.String()+"/")
	})
	other.stopAtRest(id)
}

func aChartsListsAreApplied(m *machine) {
	const lists = "imagePullSecrets: [{name: a}, {name: a}], hostAliases: [{ip: 10.0.0.1, hostnames: [a]}, {ip: 10.0.0.1, hostnames: [b]}], containers: [{" +
		"ports: [{containerPort: 80, protocol: null}], env: [{name: A, value: a}, {name: A, value: b}, {name: B, value: $(A)}], "
	for n, version := range []string{"one", "two"} {
		m.settle(uint64(n)+1, object("v1", "Service", "web", "spec: {ports: [{port: 80, protocol: null}]}"),
			strings.Replace(workload("Deployment", "d", version, ""), "containers: [{", lists, 1))
	}
	pod := kube.PodOf(m.get(theWorkload))
	m.equal("the aliases and variables", []any{pod.Get("spec", "hostAliases"), kube.Containers(pod)[0]["env"]},
		"[[map[hostnames:[a b] ip:10.0.0.1]] [map[name:A value:b] map[name:B value:$(A)]]]")
}

func referencesInEnvAreFilledIn(m *machine) {
	const typed, filled = "$(HOST):$(PORT)", "db:$(PORT)"
	m.env = map[string]string{"HOST": "db", "URL": typed}
	release := m.release(workload("Deployment", "d", "one", ""), hook("migrate", "pre-upgrade", ""))
	names := map[string]bool{}
	for _, step := range []struct {
		what           string
		generation     uint64
		fills, reverts bool
		want, rolls    string
	}{
		{"as release 3.0 applies it", 1, false, false, typed, "1"},
		{"after an upgrade of Lodestar", 1, true, false, typed, "1"},
		{"after a deploy", 2, true, false, filled, "2"},
		{"after its revert", 2, false, true, typed, "3"},
		{"after another deploy", 3, true, false, filled, "4"},
		{"after a rollback", 4, false, false, typed, "5"},
	} {
		started := m.instance(step.generation)
		started.Spec.Runtime, started.Spec.Derived.FillsEnv, started.Reverts = "kubernetes", step.fills, step.reverts
		m.stopAtRest(m.Rig.Start(started, release))
		name := kube.Containers(kube.PodOf(m.get(theWorkload)))[0].List("envFrom")[0].Text("secretRef", "name")
		m.equal("the value "+step.what, string(must(base64.StdEncoding.DecodeString(m.get("secrets/"+name).Text("data", "URL")))), step.want)
		m.equal("how often its pods were made "+step.what, m.get(theWorkload).Get("metadata", "generation"), step.rolls)
		names[name+m.get(theWorkload).Annotation("lodestar/applied")] = true
	}
	m.equal("the names and stamps that release 3.1 would find", len(names), "1")
	m.are(false, "batch/jobs/migrate")
}

func aDeleteHookWithoutSecretsBlocksNothing(m *machine) {
	narrow := m.limited("narrow", "* configmaps,jobs")
	narrow.driven(1, configMap("web"), hook("tidy", "pre-delete", "")).ends()
	narrow.removal(2, false).ends()
	m.are(false, "configmaps/web", "configmaps/lodestar."+m.app)

	m.settle(3, configMap("web"), hook("tidy", "pre-delete", "")) // so the inventory lists the Secret, as release 3.0 has it
	narrow.driven(4, configMap("web")).lastGood().ends()
	narrow.removal(5, false).ends()
	m.are(false, "configmaps/web")
}

func aReadyColumnIsSeenWithoutItsDefinition(m *machine) {
	kind := m.other()
	kind.app = "column.example"
	const column = `storage: true, additionalPrinterColumns: [{name: Ready, type: string, jsonPath: '.status.conditions[?(@.type=="Ready")].status'}]`
	kind.settle(1, definition(kind.app, served("v1", column)))
	m.k.Await("the kind", func() bool {
		return m.k.Get("/apis/column.example/v1") != nil && m.get("column.example/widgets/") != nil
	})
	const waiting = "no controller has given it a status"
	m.limited("narrow", "* configmaps,widgets").driven(1, object("column.example/v1", "Widget", "db", "")).waits(waiting).skip(deadline).waits(waiting)
}

func whatMayNotBeWrittenIsRefusedFirst(m *machine) {
	m.limited("narrow", "* configmaps,jobs", "get limitranges").refuses("cannot patch resource", 1, object("v1", "LimitRange", "limits", ""))
}

func aHookInItsInitContainerStays(m *machine) {
	narrow := m.limited("narrow", "* configmaps,jobs")
	migrate := strings.Replace(job("migrate", kubetest.Endless, "helm.sh/hook: pre-upgrade", ""), "containers:", "initContainers: [{name: schema, image: web, args: ["+kubetest.Endless+"]}], containers:", 1)
	narrow.settle(1, configMap("web"))
	narrow.driven(2, configMap("web"), migrate).waits("it has not completed")
	m.k.Await("its pod", func() bool { return m.get("batch/jobs/migrate").Get("status", "active") != nil })
	revert := narrow.driven(2, configMap("web")).lastGood()
	revert.server = neverReady{revert.server}
	revert.ends()
	m.are(true, "batch/jobs/migrate")
}

// neverReady shows each Job as it is while its pods are in their init containers.
type neverReady struct{ server }

func (s neverReady) Get(ctx context.Context, ref kube.Ref) (kube.Object, error) {
	live, err := s.server.Get(ctx, ref)
	delete(live.Map("status"), "ready")
	return live, err
}

func password(value, events string) string {
	if events != "" {
		events = ", annotations: {helm.sh/hook: " + events + "}"
	}
	return object("v1", "Secret", "password"+events, "data: {a: "+value+"}")
}

func aHandoverFromHelmIsAnUpgrade(m *machine) {
	m.workloadByHand("apps/deployments/", "d")
	m.edit(theWorkload, kube.Object{"metadata": kube.Object{"annotations": kube.Object{"meta.helm.sh/release-name": "shop"}}})
	m.byHand("secrets", "password", kube.Object{ownerLabel: m.app}, kube.Object{"data": kube.Object{"a": "AAAA"}})
	m.settle(1, password("BBBB", "pre-install"), workload("Deployment", "d", "one", ""), hook("seed", "post-install", ""), hook("migrate", "pre-upgrade", ""))
	m.equal("the password, and which Jobs ran", []any{m.get("secrets/password")["data"], m.alive("batch/jobs/seed"), m.alive("batch/jobs/migrate")}, "[map[a:AAAA] false true]")
}

func anUndoneRemovalWithNoDataInstallsAgain(m *machine) {
	chart := []string{password("AAAA", "pre-install"), hook("certgen", "post-install", "")}
	m.settle(1, chart...)
	m.withdraw(2, false)
	m.rollback = 3
	m.settle(3, chart...)
	m.equal("what ran", m.k.Ran(m.app), "[certgen certgen]")
}

func aSecretThatBecameAHookIsKept(m *machine) {
	m.settle(1, password("AAAA", ""))
	m.settle(2, password("BBBB", "pre-install"))
	m.withdraw(3, false)
	m.equal("the password", m.get("secrets/password")["data"], "map[a:AAAA]")
}

func aRevertUndoesWhatAHookChanged(m *machine) {
	good := strings.Replace(workload("Deployment", "d", "one", ""), "selector:", "replicas: 2, selector:", 1)
	m.settle(1, good)
	m.fails("it failed", 2, good, job("migrate", kubetest.Broken, "helm.sh/hook: pre-upgrade", ""))
	m.edit(theWorkload, kube.Object{"spec": kube.Object{"replicas": 0}})
	m.settle(2, good)
	m.equal("the replicas", m.get(theWorkload).Get("spec", "replicas"), "2")
}

func aHookThatServesMustBeReady(m *machine) {
	database := strings.Replace(workload("Deployment", "d", kubetest.Broken, ""), "{name: web}", "{name: web, annotations: {helm.sh/hook: pre-install}}", 1)
	m.driven(1, database).waits("0 of 1 pods")
}

func aFullQuotaStopsNoChangeInPlace(m *machine) {
	m.settle(1, workload("Deployment", "d", "one", ""))
	one := kube.Object{"count/deployments.apps": "1"}
	m.byHand("resourcequotas", "team", nil, kube.Object{"spec": kube.Object{"hard": one}})
	m.k.Send(http.MethodPatch, m.path("resourcequotas/team")+"/status", kube.Object{"status": kube.Object{"hard": one, "used": one}})
	m.driven(2, strings.Replace(workload("Deployment", "d", "one", ""), "selector:", "strategy: {type: Recreate}, selector:", 1)).ends()
}

func aRemovalKeepsClaimsThatItCannotSee(m *machine) {
	const added = "persistentvolumeclaims/data-web-1"
	narrow := m.limited("narrow", "* configmaps,statefulsets")
	narrow.settle(1, storingWith("whenDeleted", 2))
	m.k.Await("the set to own it", func() bool { return kube.Owns(m.get("apps/statefulsets/web"), m.get(added)) })
	narrow.settle(2, storingWith("whenDeleted", 1))
	narrow.withdraw(3, false)
	m.k.Await("the set to go", func() bool { return m.get("apps/statefulsets/web") == nil })
	for _, claim := range []string{firstClaim, added} {
		m.equal("whether the claim stays, and its owners", []any{m.alive(claim), m.get(claim).Get("metadata", "ownerReferences")}, "[true <nil>]")
	}
	m.are(false, "pods/web-0")
}

func aPurgeSparesEachClaimThatIsMarked(m *machine) {
	chart := func(mark string) []string {
		return []string{storingWith("whenDeleted", 1), object("v1", "PersistentVolumeClaim", "data, annotations: {helm.sh/hook: pre-install"+mark+"}", claimSpec("1Gi"))}
	}
	m.settle(1, chart("")...)
	m.settle(2, chart(", helm.sh/resource-policy: keep")...)
	m.edit(firstClaim, kube.Object{"metadata": kube.Object{"annotations": kube.Object{"helm.sh/resource-policy": "keep"}}})
	m.withdraw(3, true)
	m.are(true, theClaim, firstClaim)
	m.equal("whether the garbage collector leaves the set's", kube.Owns(m.get(firstClaim), m.get(firstClaim)), "true")
}

func aLostInventoryInstallsNothingAgain(m *machine) {
	chart := []string{workload("Deployment", "d", "one", ""), hook("seed", "pre-install", "")}
	m.settle(1, chart...)
	m.k.Send(http.MethodDelete, m.path("configmaps/lodestar."+m.app), nil)
	m.driven(1, chart...).lastGood().ends()
	m.equal("what ran", m.k.Ran(m.app), "[seed web]")
}

func aBoundClaimKeepsItsVolume(m *machine) {
	claim := object("v1", "PersistentVolumeClaim", "data", strings.Replace(claimSpec("1Gi"), "spec: {", "spec: {volumeName: '', ", 1))
	m.settle(1, claim)
	m.edit(theClaim, kube.Object{"spec": kube.Object{"volumeName": "disk"}})
	m.restart = 1
	m.driven(1, claim).ends()
}

func anImageBelowAPartitionStaysServed(m *machine) {
	var ids []digest.Sum
	deploy := func(version, partition string) {
		set := workload("StatefulSet", "s", "one", "replicas: 2, updateStrategy: {rollingUpdate: {partition: "+partition+"}}")
		built := it.Image{Name: "web", Layers: [][]byte{it.Layer(it.File("version", version))}}
		dir := it.Files{"all.yaml": []byte(set), "web.tar": it.Layout(built).Tar()}.Write(m.t.TempDir())
		ids = append(ids, m.Lay(m.app, dir))
		m.stopAtRest(m.Rig.Start(m.instance(uint64(len(ids))), dir))
	}
	staysInstalled := func() bool {
		m.Retain(ids[len(ids)-1:])
		return slices.Contains(slices.Collect(maps.Keys(maps.Collect(m.Installed))), ids[0])
	}
	deploy("one", "1")
	deploy("two", "1")
	m.equal("whether the first release stays below a partition", staysInstalled(), "true")
	deploy("three", "0")
	m.equal("whether it stays with none", staysInstalled(), "false")
}
