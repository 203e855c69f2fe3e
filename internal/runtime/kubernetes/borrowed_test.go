package kubernetes

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"lodestar/internal/runtime/kube"
	"lodestar/internal/runtime/kube/kubetest"
)

func TestARevertReturnsTheFieldsThatOthersHadSet(t *testing.T) {
	inNamespaces(t, map[string]func(*machine){
		"keys": borrowedKeysReturn, "items": borrowedItemsReturn, "dropped": whatADeployDropsStaysAway, "narrow": anAccountWithoutSecretsStillReverts,
	})
}

func settings(data string) string { return object("v1", "ConfigMap", "web", "data: {"+data+"}") }

func (m *machine) setKeys(keys kube.Object) {
	m.k.Send(http.MethodPatch, m.path("configmaps/web"), kube.Object{"data": keys})
}

func borrowedKeysReturn(m *machine) {
	m.settle(1, settings("own: one"))
	m.setKeys(kube.Object{"own": "edited", "changed": "theirs", "same": "theirs", "second": "theirs", "since": "theirs"})
	for generation := uint64(2); generation < 6; generation += 2 {
		m.tries(generation, settings("own: two, changed: ours, same: theirs, since: ours, added: ours"))
		m.other().tries(generation+1, settings("own: two, changed: ours, same: theirs, since: ours, second: ours"))
		m.setKeys(kube.Object{"since": "later"})
		m.settle(generation+1, settings("own: one"))
		m.equal("the data", m.get("configmaps/web")["data"], "map[changed:theirs own:one same:theirs second:theirs since:later]")
	}
}

func borrowedItemsReturn(m *machine) {
	const web = "apps/deployments/web"
	good := workload("Deployment", "d", "one", "")
	m.settle(1, good)
	pod := m.get(web).Map("spec", "template")
	containers(pod)[0]["env"] = []any{kube.Object{"name": "A", "value": "theirs"}}
	containers(pod)[0]["volumeMounts"] = []any{kube.Object{"name": "cache", "mountPath": "/cache", "readOnly": true}}
	pod.Set([]any{kube.Object{"name": "cache", "emptyDir": kube.Object{}}}, "spec", "volumes")
	pod.Set(kube.Object{"disk": "fast"}, "spec", "nodeSelector")
	m.k.Send(http.MethodPatch, m.path(web), kube.Object{"spec": kube.Object{"template": pod}})
	before := fmt.Sprint(m.get(web)["spec"])
	bad := strings.NewReplacer("args:", "env: [{name: A, value: ours}, {name: B}], volumeMounts: [{name: cache, mountPath: /cache}], args:", "[one]", "["+kubetest.Broken+"]")
	m.stalls(kubetest.LastWords, 2, bad.Replace(withPod("nodeSelector: {disk: slow}, volumes: [{name: cache, emptyDir: {}}]", "")))
	for range 2 {
		m.settle(2, good)
		m.equal("the spec", m.get(web)["spec"], before)
	}
	m.equal("the Secrets that are left", len(m.get("secrets").List("items")), "0")
	m.settle(3, strings.Replace(good, "name: web, image", "name: renamed, image", 1))
	m.equal("the containers of a release that renames its one", len(containers(podOf(m.get(web)))), "1")
}

func whatADeployDropsStaysAway(m *machine) {
	m.settle(1, settings("own: one"))
	m.setKeys(kube.Object{"key": "theirs"})
	m.settle(2, settings("own: two, key: ours"))
	m.tries(3, settings("own: three, key: other"))
	m.settle(3, settings("own: two, key: ours"))
	m.equal("after a revert to a release that has the key", m.get("configmaps/web")["data"], "map[key:ours own:two]")
	m.settle(4, settings("own: four"))
	m.tries(5, settings("own: five, key: ours"))
	m.settle(5, settings("own: four"))
	m.equal("after a revert to one that had dropped it", m.get("configmaps/web")["data"], "map[own:four]")
}

func anAccountWithoutSecretsStillReverts(m *machine) {
	narrow := m.limited("narrow", "* configmaps")
	narrow.settle(1, settings("own: one"))
	m.setKeys(kube.Object{"key": "theirs"})
	narrow.tries(2, settings("own: two, key: ours"))
	m.equal("whether the log warns", strings.Contains(narrow.Log(m.app), "may not get back"), "true")
	narrow.settle(2, settings("own: one"))
	m.equal("its own key", m.get("configmaps/web").Get("data", "own"), "one")
}
