package kubernetes

import (
	"net/http"
	"testing"
	"time"

	"lodestar/internal/runtime/kube"
)

func TestARunThatWasScheduledWhileItsMachineWasDownPullsFromTheNext(t *testing.T) {
	test := func(annotations string) func(*machine) {
		return func(m *machine) {
			cron := backup(annotations, "web")
			m.strandsARun(cron)
			other := m.other()
			other.Healthy(other.start(1, cron))
			image := kube.Containers(kube.PodOf(m.get(backupPath)))[0].Text("image")
			m.awaitPods(1, func(pod kube.Object) bool { return kube.Containers(pod)[0].Text("image") == image })
		}
	}
	inNamespaces(t, map[string]func(*machine){"awaited": test(""), "unawaited": test("lodestar/wait: 'false'")})
}

func TestARunWhoseImageIsNoLongerServedMakesWayForTheNext(t *testing.T) {
	inNamespaces(t, map[string]func(*machine){
		"kept": func(m *machine) {
			m.strandsARun(backup("", "web"))
			other := m.other()
			other.settle(2, backup("", "a.example/next"))
			m.awaitPods(1, func(pod kube.Object) bool { return m.k.Pull(kube.Containers(pod)[0].Text("image")) == nil })
		},
		"lost": func(m *machine) {
			m.strandsARun(backup("", "web"))
			next := m.other().driven(2, backup("", "a.example/next"))
			next.desired.Images = nil
			next.ends()
			m.are(true, "batch/jobs/run")
			next.skip(time.Minute).ends()
			m.are(false, "batch/jobs/run")
		},
	})
}

const backupPath = "batch/cronjobs/backup"

func backup(annotations, image string) string {
	return object("batch/v1", "CronJob", "backup, annotations: {"+annotations+"}",
		"spec: {schedule: '@daily', jobTemplate: {spec: {template: {spec: {restartPolicy: Never, containers: [{name: a, image: "+image+"}]}}}}}")
}

// strandsARun plays the CronJob's controller, once the machine serves no image.
func (m *machine) strandsARun(cron string) {
	m.settle(1, cron)
	m.Retain(nil)
	m.byHand("batch/jobs/", "run", nil, m.get(backupPath).Map("spec", "jobTemplate"))
	active := kube.Object{"apiVersion": "batch/v1", "kind": "Job", "namespace": m.app, "name": "run", "uid": m.uid("batch/jobs/run")}
	m.k.Send(http.MethodPatch, m.path(backupPath)+"/status", kube.Object{"status": kube.Object{"active": []any{active}}})
	m.awaitPods(1, func(pod kube.Object) bool { return len(kube.Troubles(pod)) > 0 })
}
