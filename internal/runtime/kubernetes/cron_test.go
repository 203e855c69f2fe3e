package kubernetes

import (
	"io"
	"net/http"
	"testing"

	"lodestar/internal/runtime/kube"
)

func TestARunThatWasScheduledWhileItsMachineWasDownPullsFromTheNext(t *testing.T) {
	test := func(annotations string) func(*machine) {
		return func(m *machine) {
			cron := backup(annotations, "web")
			m.strandsARun(cron)
			other := m.other()
			other.Healthy(other.start(1, cron))
			image := containers(podOf(m.get(backupPath)))[0].Text("image")
			m.awaitPods(1, func(pod kube.Object) bool { return containers(pod)[0].Text("image") == image })
		}
	}
	inNamespaces(t, map[string]func(*machine){"awaited": test(""), "unawaited": test("lodestar/wait: 'false'")})
}

func TestKnownBugARunOfAnEarlierImageStaysStranded(t *testing.T) {
	inNamespaces(t, map[string]func(*machine){"stranded": func(m *machine) {
		m.strandsARun(backup("", "web"))
		stuck := m.get("pods").List("items")[0]
		other := m.other()
		other.settle(2, backup("", "a.example/next"))
		in := other.driven(2, io.Discard)
		must(0, in.rollOut(m.t.Context()))
		must(0, in.redirectRuns(m.t.Context(), m.get(backupPath)))
		left := m.get("pods/" + stuck.Ref().Name)
		m.shows(left != nil && containers(left)[0].Text("image") == containers(stuck)[0].Text("image"), "the run still waits for the machine that has gone")
	}})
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
