package kubernetes

import (
	"fmt"
	"strings"
	"testing"

	"lodestar/internal/runtime/kube"
	"lodestar/internal/runtime/kube/kubetest"
	"lodestar/internal/runtime/kubernetes/plan"
)

func TestWhichHooksMakeWayForTheNext(t *testing.T) {
	inNamespaces(t, map[string]func(*machine){
		"policies": aCustomHookFollowsItsPolicy, "workflow": aCustomHookAtWorkStays, "selector": aHookWithItsOwnSelectorStays,
	})
}

// defines has another app bring a kind.
func (m *machine) defines(group, manifest, plural string) {
	kind := m.other()
	kind.app = group
	kind.settle(1, manifest)
	m.k.Await("the kind", func() bool { return m.get(group+"/"+plural+"/") != nil })
}

func aCustomHookFollowsItsPolicy(m *machine) {
	const group, snapshots = "policies.example", "snapshot.storage.k8s.io"
	m.defines(group, definition(group, served("v1", "storage: true")), "widgets")
	asSnapshot := strings.NewReplacer("Widget", "VolumeSnapshot", "widgets", "volumesnapshots")
	approved := strings.Replace(definition(snapshots, served("v1", "storage: true")), "}, spec", ", annotations: {api-approved.kubernetes.io: unapproved}}, spec", 1)
	m.defines(snapshots, asSnapshot.Replace(approved), "volumesnapshots")
	const events, policy = "helm.sh/hook: 'pre-install,pre-upgrade', ", "helm.sh/hook-delete-policy: "
	hooks := []struct{ group, name, annotations, made string }{
		{group, "default", events, "3"},
		{group, "asked", events + policy + "before-hook-creation", "3"},
		{group, "unasked", events + policy + "hook-failed", "1"},
		{group, "kept", events + "helm.sh/resource-policy: keep", "1"},
		{snapshots, "default", events, "3"},
		{snapshots, "passing", events + policy + "hook-succeeded", "3"},
	}
	var chart, paths []string
	for _, hook := range hooks {
		manifest, path := object(hook.group+"/v1", "Widget", hook.name+", annotations: {"+hook.annotations+"}", ""), hook.group+"/widgets/"+hook.name
		if hook.group == snapshots {
			manifest, path = asSnapshot.Replace(manifest), asSnapshot.Replace(path)
		}
		chart, paths = append(chart, manifest), append(paths, path)
	}
	uids := map[string]map[string]bool{}
	for _, generation := range []uint64{1, 2, 2, 3} { // the agent restarts once
		m.settle(generation, append(chart, configMap(fmt.Sprint("version", generation)))...)
		for _, path := range paths {
			if uids[path] == nil {
				uids[path] = map[string]bool{}
			}
			uids[path][m.uid(path)] = true
		}
	}
	for i, path := range paths {
		m.equal("how often "+path+" was made", len(uids[path]), hooks[i].made)
	}
}

func aCustomHookAtWorkStays(m *machine) {
	const group, flow = "workflow.example", "workflow.example/widgets/flow"
	m.defines(group, definition(group, served("v1", "storage: true")), "widgets")
	workflow := object(group+"/v1", "Widget", "flow, annotations: {helm.sh/hook: 'pre-install,pre-upgrade'}", "")
	m.settle(1, workflow)
	first := m.uid(flow)
	m.byHand("pods", "step", nil, kube.Object{"spec": kube.Object{"containers": []any{kube.Object{"name": "a", "image": "absent"}}}})
	m.edit("pods/step", kube.Object{"metadata": kube.Object{"ownerReferences": []any{kube.Object{"apiVersion": group + "/v1", "kind": "Widget", "name": "flow", "uid": first}}}})
	next := m.driven(2, workflow, configMap("next")).waits("Pod workflow/step, which the earlier one owns")
	m.equal("the hook", m.uid(flow), first)
	next.abandoning().ends()
	m.equal("whether it is the same", m.uid(flow) == first, "false")
}

func aHookWithItsOwnSelectorStays(m *machine) {
	migrate := job("migrate", kubetest.Endless, "helm.sh/hook: pre-upgrade", "manualSelector: true, selector: {matchLabels: {task: migrate}}")
	migrate = strings.Replace(migrate, "template: {", "template: {metadata: {labels: {task: migrate}}, ", 1)
	m.settle(1, configMap("first"))
	m.driven(2, migrate).waits("it has not completed")
	m.k.Await("its pod", func() bool { return m.get("batch/jobs/migrate").Get("status", "ready") == 1.0 })
	first := m.uid("batch/jobs/migrate")
	m.driven(3, migrate, configMap("next")).until("a verdict", func(p plan.Plan) bool {
		return m.uid("batch/jobs/migrate") != first || strings.Contains(fmt.Sprint(p.Verdict), "an earlier rollout's hook")
	})
	m.equal("the hook", m.uid("batch/jobs/migrate"), first)
}
