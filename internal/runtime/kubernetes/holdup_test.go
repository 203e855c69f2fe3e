package kubernetes

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"lodestar/internal/runtime/kube"
	"lodestar/internal/runtime/kube/kubetest"
)

func TestWhichPodsOfAStatefulSetAreDeleted(t *testing.T) {
	inNamespaces(t, map[string]func(*machine){
		"election": aRevertSparesPodsInAnElection, "stale": anUpdateAfterOnDeleteSparesPodsInAnElection,
		"several": aDeployReachesSeveralCrashingPods, "unready": aDeployReachesAPodThatStaysUnready, "canary": aRevertReachesAPodAboveAPartition,
		"given-back": aSetThatIsGivenBackLosesEachBrokenPod, "many": aSetThatIsGivenBackHasTimeForEachPod,
		"first": aRevertIsAppliedBeforeASetHasGoneBack,
	})
}

func setOfThree(argument, more string) string {
	return workload("StatefulSet", "s", argument, "replicas: 3, "+more)
}

// play has some of the set's pods run, and be ready or not.
func (m *machine) play(ready string, ordinals ...int) {
	m.playState(ready, kube.Object{"running": kube.Object{}}, ordinals...)
}

func (m *machine) playState(ready string, state kube.Object, ordinals ...int) {
	for _, ordinal := range ordinals {
		m.k.Send(http.MethodPatch, m.path(fmt.Sprint("pods/web-", ordinal))+"/status", kube.Object{"status": kube.Object{
			"conditions":        []any{kube.Object{"type": "Ready", "status": ready}},
			"containerStatuses": []any{kube.Object{"name": "web", "ready": ready == "True", "state": state}},
		}})
	}
}

func (m *machine) awaitArgument(count int, argument string) {
	m.t.Helper()
	m.awaitPods(count, func(pod kube.Object) bool {
		return pod.Is("Ready") && fmt.Sprint(kube.Containers(pod)[0]["args"]) == "["+argument+"]"
	})
}

// elects runs a version whose last pod is slow to shut down, while another is unready.
func (m *machine) elects(generation uint64, unready int, manifest string, confirmed bool) {
	finalizers := func(list ...any) {
		m.k.Send(http.MethodPatch, m.path("pods/web-2"), kube.Object{"metadata": kube.Object{"finalizers": list}})
	}
	finalizers("a.example/slow")
	name := fmt.Sprint("pods/web-", unready)
	uid, id := m.uid(name), m.start(generation, manifest)
	if confirmed {
		m.Confirm(id)
	}
	m.k.Await("the last pod to shut down", func() bool { return m.get("pods/web-2").Deleting() })
	// Only a look at the pod can log these words, and the second shows that the first is over.
	for _, words := range []string{"no leader", "still no leader"} {
		m.playState("False", kube.Object{"waiting": kube.Object{"message": words}}, unready)
		m.Loop.Await(func() bool { return strings.Contains(m.Log(m.app), words) || m.uid(name) != uid })
	}
	m.equal("the unready pod", m.uid(name), uid)
	m.play("True", unready)
	finalizers()
	m.Healthy(id)
}

func aRevertSparesPodsInAnElection(m *machine) {
	m.settle(1, setOfThree("one", ""))
	id := m.start(2, setOfThree("two", "updateStrategy: {rollingUpdate: {partition: 1}}"))
	m.Healthy(id)
	m.Rig.Stop(id)
	m.elects(2, 1, setOfThree("one", ""), true)
}

func anUpdateAfterOnDeleteSparesPodsInAnElection(m *machine) {
	const onDelete = "updateStrategy: {type: OnDelete}"
	m.settle(1, setOfThree("one", onDelete))
	m.settle(2, setOfThree("two", onDelete))
	m.k.Send(http.MethodDelete, m.path("pods"), kube.Object{})
	m.awaitArgument(3, "two")
	m.elects(3, 0, setOfThree("three", ""), false)
}

func aDeployReachesSeveralCrashingPods(m *machine) {
	const bare = "updateStrategy: {type: RollingUpdate}"
	m.settle(1, setOfThree("one", bare))
	m.playState("False", kube.Object{"terminated": kube.Object{"exitCode": 2}}, 0, 1)
	m.settle(2, setOfThree("two", bare))
	m.awaitArgument(3, "two")
	m.settle(3, setOfThree("two", "updateStrategy: {type: OnDelete}"))
}

func aDeployReachesAPodThatStaysUnready(m *machine) {
	m.settle(1, setOfThree("one", ""))
	m.play("False", 1)
	m.settle(2, setOfThree("two", ""))
	m.awaitArgument(3, "two")
}

func aRevertReachesAPodAboveAPartition(m *machine) {
	const partition = "updateStrategy: {rollingUpdate: {partition: 2}}"
	m.settle(1, setOfThree("one", partition))
	m.stalls(kubetest.LastWords, 2, setOfThree(kubetest.Broken, partition))
	m.settle(2, setOfThree("one", partition))
	m.awaitArgument(3, "one")
}

func aSetThatIsGivenBackLosesEachBrokenPod(m *machine) {
	m.workloadByHand("apps/statefulsets/", "s")
	m.k.Send(http.MethodPatch, m.path("apps/statefulsets/web"), kube.Object{"spec": kube.Object{"replicas": 3}})
	m.awaitArgument(3, "theirs")
	m.tries(1, setOfThree("one", "updateStrategy: {rollingUpdate: {partition: 1}}"))
	m.playState("False", kube.Object{"terminated": kube.Object{"exitCode": 2}}, 1, 2)
	m.withdraw(1, false)
	m.awaitArgument(3, "theirs")
}

func aRevertIsAppliedBeforeASetHasGoneBack(m *machine) {
	finalizers := func(list ...any) {
		m.k.Send(http.MethodPatch, m.path("pods/web-2"), kube.Object{"metadata": kube.Object{"finalizers": list}})
	}
	m.workloadByHand("apps/statefulsets/", "s")
	m.k.Send(http.MethodPatch, m.path("apps/statefulsets/web"), kube.Object{"spec": kube.Object{"replicas": 3}})
	m.awaitArgument(3, "theirs")
	m.settle(1, versioned("good")...)
	m.tries(2, append(versioned("failed"), setOfThree("one", "updateStrategy: {rollingUpdate: {partition: 1}}"))...)
	m.playState("False", kube.Object{"terminated": kube.Object{"exitCode": 2}}, 1)
	finalizers("a.example/slow")
	m.k.Send(http.MethodDelete, m.path("pods/web-2"), kube.Object{})
	id := m.start(2, versioned("good")...)
	m.k.Await("the good version", func() bool { return m.get("configmaps/b").Text("data", "v") == "good" })
	finalizers()
	m.Healthy(id)
	m.awaitArgument(3, "theirs")
}

func aSetThatIsGivenBackHasTimeForEachPod(m *machine) {
	m.workloadByHand("apps/statefulsets/", "s")
	m.edit("apps/statefulsets/web", kube.Object{"spec": kube.Object{"replicas": 5}})
	m.awaitArgument(5, "theirs")
	m.tries(1, workload("StatefulSet", "s", "two", "replicas: 5, updateStrategy: {rollingUpdate: {partition: 1}}"))
	m.play("False", 1, 2, 3, 4)
	// Three of the pods must stand still for 10 s each.
	undoing := m.removal(1, false)
	undoing.now, undoing.desired.Deadline = time.Now, time.Minute
	undoing.ends()
	m.awaitArgument(5, "theirs")
}
