package main

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"lodestar/internal/content/image/imagetest"
	"lodestar/internal/runtime/kube/kubetest"
)

// chart writes an app with a Job, a migration, a rollback's hook, and a backup that is given an argument.
func (o operator) chart(version, backup string) string {
	text := fmt.Appendf(nil, manifests, version)
	for _, job := range [][3]string{{"once", "", ""}, {"migrate", "pre-install,pre-upgrade", ""}, {"undo", "pre-rollback", ""}, {"backup", "pre-delete", backup}} {
		text = fmt.Appendf(text, `--- {apiVersion: batch/v1, kind: Job, metadata: {name: %s, annotations: {helm.sh/hook: %q}},
  spec: {backoffLimit: 0, template: {spec: {restartPolicy: Never, containers: [{name: %[1]s, image: "web:%[4]s", args: [%[3]q]}]}}}}
`, job[0], job[1], job[2], version)
	}
	built := imagetest.Image{Name: "web:" + version, Layers: [][]byte{imagetest.Layer(imagetest.File("version", version))}}
	return o.file(imagetest.Files{"k/all.yaml": text, "k/web.tar": built.Docker().Tar()}, "runtime: kubernetes, artifact: k, env: {A: b}, rollout: {deadline: 5h}")
}

func jobsRun(k *kubetest.Cluster) string {
	return strings.Join(strings.Fields(strings.ReplaceAll(strings.Join(k.Ran("default"), " "), "web", "")), " ")
}

func TestARemovalWaitsForItsHookUntilItIsAbandoned(t *testing.T) {
	t.Parallel()
	const claim = "/api/v1/namespaces/default/persistentvolumeclaims/data"
	k := kubetest.Start(t, runInFamily)
	o := operateLab(t, "shop", nil, "--kubeconfig", k.Kubeconfig)
	o.settles(1, 0, "deploy", "-f", o.chart("1", kubetest.Broken))
	for _, line := range []string{"on mars, by the manifests of generation 1", "runs first Job backup", "deletes    Deployment web", "keeps      PersistentVolumeClaim data"} {
		o.says(0, line, "remove", "shop", "--cluster", "mars", "--dry-run")
	}
	o.says(0, "deletes    PersistentVolumeClaim data", "remove", "shop", "--cluster", "mars", "--dry-run", "--purge")
	o.run(0, "remove", "shop", "--cluster", "mars", "--purge")
	shows(t, environment(o.dir), []string{"status", "shop", "-o", "json"}, "--abandon")
	if live := k.Get(claim); live == nil || live.Deleting() {
		t.Fatal("the claim went without its backup")
	}
	uid := k.Get(claim).UID()
	o.settles(3, 0, "rollback", "shop", "--abandon")
	o.says(0, "called it off", "history", "shop", "-o", "json")
	if live := k.Get(claim); live.UID() != uid || live.Deleting() {
		t.Fatal("the claim went although its purge was called off")
	}
	o.run(0, "remove", "shop", "--cluster", "mars", "--purge")
	o.settles(5, 0, "remove", "shop", "--purge", "--abandon")
	k.Await("the claim to go", func() bool { return k.Get(claim) == nil })
}

func TestAKubernetesAppPassesBetweenThisVersionAndTheReleasedOne(t *testing.T) {
	t.Parallel()
	released, current := releasedProgram(t), must(os.Executable())
	k := kubetest.Start(t, runInFamily)
	o := operateLabOf(t, released, "shop", nil, "--kubeconfig", k.Kubeconfig)
	holder := func() string {
		_, rest, _ := strings.Cut(k.Get("/api/v1/namespaces/default/configmaps/lodestar.shop").Text("data", "inventory"), `"holder":`)
		return strings.Split(rest, ",")[0]
	}
	passTo := func(program string) {
		before := holder()
		o.restartAgentsAs(program)
		k.Await("the next instance", func() bool { return holder() != before })
		o.logs("every object is ready")
	}
	o.settles(1, 0, "deploy", "-f", o.chart("1", ""))
	passTo(current)
	o.settles(2, 0, "deploy", "-f", o.chart("2", ""))
	passTo(released)
	o.settles(3, 0, "rollback", "shop")
	passTo(current)
	passTo(released)
	o.settles(4, 0, "remove", "shop", "--purge")
	if got, want := jobsRun(k), "migrate once migrate once undo once backup"; got != want || holder() != "" {
		t.Errorf("these ran: %s; want %s; the inventory is held by %q", got, want, holder())
	}
}
