package kubernetes

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	oci "github.com/opencontainers/image-spec/specs-go/v1"

	"lodestar/internal/content/image"
	it "lodestar/internal/content/image/imagetest"
	"lodestar/internal/runtime/kube"
)

func TestHowAChartIsAdapted(t *testing.T) {
	inNamespaces(t, map[string]func(*machine){
		"variables": theAppsVariablesReplaceTheCharts, "taken": aVariableOfAWorkloadThatIsHandedOverIsReplaced,
		"named": anImageIsServedWhereverItIsNamed, "moved": aMoveRepeatsNoWorkThatNamesAnImage, "mixed": eachProcessorGetsItsBuild,
	})
}

func withContainerFields(manifest, fields string) string {
	return strings.Replace(manifest, "containers: [{", "containers: [{"+fields+", ", 1)
}

// givenVariables gives each of a workload's as its value, or the key that it is read from.
func (m *machine) givenVariables() (all []string) {
	for _, variable := range kube.Containers(kube.PodOf(m.get(theWorkload)))[0].List("env") {
		secret, _, _ := strings.Cut(variable.Text("valueFrom", "secretKeyRef", "name"), ".")
		all = append(all, variable.Text("value")+secret+variable.Text("valueFrom", "secretKeyRef", "key"))
	}
	return all
}

func theAppsVariablesReplaceTheCharts(m *machine) {
	m.env, m.sealed = map[string]string{"KEY": "real", "SITE": "davis", "OPTIONS": "-a"}, map[string][]byte{"KEY": []byte("sealed")}
	web := withContainerFields(workload("Deployment", "d", "one", ""),
		"env: [{name: KEY, valueFrom: {secretKeyRef: {name: chart, key: .key}}}, {name: SITE, value: any}, {name: OPTIONS, value: $(OPTIONS) -b}, {name: OWN, value: own}]")
	const asTyped = "[chart.key any $(OPTIONS) -b own]"
	m.settle(1, web)
	m.equal("the variables as release 3.1 has them", m.givenVariables(), asTyped)
	m.adapts = true
	m.tries(2, web)
	m.equal("the variables", m.givenVariables(), "[lodestarKEY lodestarSITE $(OPTIONS) -b own]")
	m.adapts, m.revert = false, 2
	m.settle(2, web)
	m.equal("the variables after a revert", m.givenVariables(), asTyped)
}

func aVariableOfAWorkloadThatIsHandedOverIsReplaced(m *machine) {
	pod := kube.Object{"metadata": kube.Object{"labels": kube.Object{"app": "d"}}, "spec": kube.Object{"containers": []any{
		kube.Object{"name": "web", "image": "web", "env": []any{
			kube.Object{"name": "KEY", "value": "changeme"}, kube.Object{"name": "SITE", "valueFrom": kube.Object{"fieldRef": kube.Object{"fieldPath": "metadata.name"}}},
		}},
	}}}
	m.byHand("apps/deployments/", "web", kube.Object{ownerLabel: m.app}, kube.Object{"spec": kube.Object{"selector": kube.Object{"matchLabels": kube.Object{"app": "d"}}, "template": pod}})
	m.env, m.adapts = map[string]string{"KEY": "real", "SITE": "davis"}, true
	m.tries(1, withContainerFields(workload("Deployment", "d", "one", ""), "env: [{name: KEY, value: changeme}, {name: SITE, valueFrom: {fieldRef: {fieldPath: metadata.name}}}]"))
	m.equal("the variables", m.givenVariables(), "[lodestarKEY lodestarSITE]")
	m.withdraw(1, false)
	m.equal("those that are given back", kube.Containers(kube.PodOf(m.get(theWorkload)))[0]["env"],
		"[map[name:KEY value:changeme] map[name:SITE valueFrom:map[fieldRef:map[apiVersion:v1 fieldPath:metadata.name]]]]")
}

func tool(architecture string) it.Image {
	return it.Image{Name: "tool:2", Architecture: architecture, Layers: [][]byte{it.Layer(it.File("tool", architecture))}}
}

func anImageIsServedWhereverItIsNamed(m *machine) {
	m.archives = it.Files{"tool.tar": tool("").Docker().Tar()}
	web := withContainerFields(workload("Deployment", "d", "'--image=tool:2', 'tool:2', tool, 'tool:3', 'run tool:2', 'other:80'", ""), "env: [{name: TOOL, value: 'tool:2'}]")
	web = strings.Replace(web, "metadata: {labels:", "metadata: {annotations: {sidecar: 'tool:2'}, labels:", 1)
	web = strings.Replace(web, "containers:", "volumes: [{name: model, image: {reference: 'tool:2', pullPolicy: Never}}], containers:", 1)
	rendered := func() string {
		desired := m.driven(1, web, settings("tool: 'docker.io/library/tool:2'")).desired
		pod, own := kube.PodOf(desired.Objects[0]), m.images()[0].Digests[0]
		text := fmt.Sprint(kube.Containers(pod)[0]["args"], kube.Containers(pod)[0]["env"], pod.Get("spec", "volumes"), desired.Objects[1]["data"], pod.Annotation("sidecar"))
		return strings.NewReplacer(m.config.Registry.String(), "here", own.String(), "sum").Replace(text)
	}
	m.equal("as release 3.1 has it", rendered(), "[--image=tool:2 tool:2 tool tool:3 run tool:2 other:80] [map[name:TOOL value:tool:2]] "+
		"[map[image:map[pullPolicy:Never reference:tool:2] name:model]] map[tool:docker.io/library/tool:2]tool:2")
	m.adapts = true
	m.equal("adapted", rendered(), "[--image=here/named:2@sum here/named:2@sum tool tool:3 run tool:2 other:80] [map[name:TOOL value:here/named:2@sum]] "+
		"[map[image:map[pullPolicy:IfNotPresent reference:here/named@sum] name:model]] map[tool:here/named:2@sum]here/named:2@sum")
}

func aMoveRepeatsNoWorkThatNamesAnImage(m *machine) {
	const argument = "'--image=tool:2'"
	chart := []string{
		workload("Deployment", "d", argument, ""), job("migrate", argument, "", ""), job("backup", argument, "helm.sh/hook: pre-delete", ""),
		object("v1", "Pod", "seed", "spec: {restartPolicy: Never, containers: [{name: seed, image: web, args: ["+argument+"]}]}"),
	}
	next, last := m.other(), m.other()
	for _, on := range []*machine{m, next, last} {
		on.adapts, on.archives = true, it.Files{"tool.tar": tool("").Docker().Tar()}
	}
	m.settle(1, chart...)
	work := m.uid("batch/jobs/migrate") + m.uid("pods/seed")
	next.settle(1, chart...)
	m.equal("the Job and the Pod", m.uid("batch/jobs/migrate")+m.uid("pods/seed"), work)
	m.equal("whether the argument follows", strings.Contains(fmt.Sprint(m.argument(theWorkload)), next.config.Registry.String()), "true")
	last.Lay(m.app, last.release(chart...))
	last.openInstalled()
	last.removal(2, false).waits("it has not completed")
	m.equal("whether a hook's follows", strings.Contains(fmt.Sprint(m.argument("batch/jobs/backup")), last.config.Registry.String()), "true")
}

func eachProcessorGetsItsBuild(m *machine) {
	m.adapts, m.archives = true, it.Files{"tool.tar": it.Layout(tool("amd64"), tool("arm64")).Tar()}
	m.settle(1, strings.Replace(workload("Deployment", "d", "one", ""), "image: web", "image: 'tool:2'", 1))
	pull := func(kind string, sum any, into any) {
		answer := httptest.NewRecorder()
		image.Registry(m.images).ServeHTTP(answer, httptest.NewRequestWithContext(m.t.Context(), http.MethodGet, fmt.Sprint("/v2/mixed/", kind, "/", sum), nil))
		must(0, json.Unmarshal(answer.Body.Bytes(), into))
	}
	_, sum, _ := strings.Cut(kube.Containers(kube.PodOf(m.get(theWorkload)))[0].Text("image"), "@")
	var index oci.Index
	var builds []string
	pull("manifests", sum, &index)
	for _, entry := range index.Manifests {
		var manifest oci.Manifest
		var config oci.Image
		pull("manifests", entry.Digest, &manifest)
		pull("blobs", manifest.Config.Digest, &config)
		builds = append(builds, entry.Platform.Architecture+"="+config.Architecture)
	}
	m.equal("the builds", builds, "[amd64=amd64 arm64=arm64]")
}
