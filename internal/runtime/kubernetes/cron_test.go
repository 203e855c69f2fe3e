package kubernetes

import (
	"net/http"
	"testing"

	"lodestar/internal/runtime/kube"
)

func TestARunThatWasScheduledWhileItsMachineWasDownPullsFromTheNext(t *testing.T) {
	test := func(annotations string) func(*machine) {
		return func(m *machine) {
			const name = "batch/cronjobs/backup"
			cron := object("batch/v1", "CronJob", "backup, annotations: {"+annotations+"}",
				"spec: {schedule: '@daily', jobTemplate: {spec: {template: {spec: {restartPolicy: Never, containers: [{name: a, image: web}]}}}}}")
			m.settle(1, cron)
			m.Retain(nil)
			// The test plays the CronJob's controller.
			m.byHand("batch/jobs/", "run", nil, m.get(name).Map("spec", "jobTemplate"))
			active := kube.Object{"apiVersion": "batch/v1", "kind": "Job", "namespace": m.app, "name": "run", "uid": m.uid("batch/jobs/run")}
			m.k.Send(http.MethodPatch, m.path(name)+"/status", kube.Object{"status": kube.Object{"active": []any{active}}})
			m.awaitPods(1, func(pod kube.Object) bool { return len(kube.Troubles(pod)) > 0 })
			other := m.other()
			other.Healthy(other.start(1, cron))
			image := containers(podOf(m.get(name)))[0].Text("image")
			m.awaitPods(1, func(pod kube.Object) bool { return containers(pod)[0].Text("image") == image })
		}
	}
	inNamespaces(t, map[string]func(*machine){"awaited": test(""), "unawaited": test("lodestar/wait: 'false'")})
}
