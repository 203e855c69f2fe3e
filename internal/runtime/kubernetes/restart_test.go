package kubernetes

import (
	"lodestar/internal/runtime/kube/kubetest"
)

func aRestartMakesABarePodAnew(m *machine) {
	release := []string{
		object("v1", "Pod", "serves", "spec: {containers: [{name: a, image: web}]}"),
		object("v1", "Pod", "once", "spec: {restartPolicy: Never, containers: [{name: a, image: web}]}"),
	}
	m.settle(1, release...)
	once := m.uid("pods/once")
	for _, anew := range []string{"true", "false"} { // the second is a restart of the agent
		before := m.uid("pods/serves")
		m.restart = 7
		m.settle(1, release...)
		m.equal("whether the Pod is new", m.uid("pods/serves") != before, anew)
	}
	m.equal("the Pod that has done its work", m.uid("pods/once"), once)
}

func aJobThatIsNotWaitedForExpires(m *machine) {
	const unawaited = "lodestar/wait: 'false'"
	release := []string{job("endless", kubetest.Endless, unawaited, ""), job("brief", "fine", unawaited, "ttlSecondsAfterFinished: 0")}
	id := m.start(1, release...)
	m.Healthy(id)
	m.k.Await("the Job to expire", func() bool { return m.get("batch/jobs/brief") == nil })
	m.Rig.Stop(id)
	m.settle(1, release...)
	m.are(false, "batch/jobs/brief")
}
