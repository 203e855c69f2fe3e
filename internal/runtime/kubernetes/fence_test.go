package kubernetes

import (
	"errors"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/runtime/kube"
)

func TestAnInstanceThatWasOvertaken(t *testing.T) {
	inNamespaces(t, map[string]func(*machine){
		"other": provesNoOtherVersion, "same": takesItsOwnVersionBackOnceItIsTheLastGoodOne, "frozen": hasWhatItOverwroteAppliedAgain,
		"reverted": aLateWithdrawalSparesARevert, "pruned": whatIsMadeAfterItsPruningGoesAgain, "removed": whatIsMadeAfterARemovalGoesAgain,
		"late-set": aSetThatIsMadeAfterARemovalGoesWithoutItsClaims,
	})
}

func (m *machine) isOvertaken(id string) {
	m.t.Helper()
	if exit := m.Exit(id); !exit.Refused || !strings.Contains(exit.Problem, errOvertaken.Error()) {
		m.t.Errorf("got %+v", exit)
	}
}

func versioned(version string) []string {
	return []string{object("v1", "ConfigMap", "a", "data: {v: "+version+"}"), object("v1", "ConfigMap", "b", "data: {v: "+version+"}")}
}

func provesNoOtherVersion(m *machine) {
	id := m.start(2, versioned("new")...)
	m.Healthy(id)
	m.other().settle(2, versioned("old")...)
	m.isOvertaken(id)
}

// driven is an instance of the machine's only release, which the test runs itself.
func (m *machine) driven(generation uint64, log io.Writer) (in *instance) {
	for release := range m.Installed {
		in = newInstance(m.Runtime, agent.Instance{ID: "driven", App: m.app, Generation: generation, Release: release, Spec: spec.DefaultApp()}, log)
	}
	in.confirmed = func() bool { return false }
	return in
}

func takesItsOwnVersionBackOnceItIsTheLastGoodOne(m *machine) {
	m.settle(1, versioned("one")...)
	for _, confirmed := range []bool{false, true} {
		in := m.driven(1, io.Discard)
		in.confirmed = func() bool { return confirmed }
		verdict := func() (err error) {
			m.k.Await("a verdict", func() bool { // a read that runs out of time is none
				err = in.mayFollow(m.t.Context())
				return !isUnanswered(err)
			})
			return err
		}
		first := verdict()
		in.followsSince = in.followsSince.Add(-in.deadline() - time.Second)
		if later := verdict(); first != nil || errors.Is(later, errOvertaken) != confirmed {
			m.t.Errorf("confirmed is %v: got %v at first, and %v after the deadline", confirmed, first, later)
		}
	}
}

// freezing is a log that holds its instance up at a line.
type freezing func(line string)

func (f freezing) Write(line []byte) (int, error) {
	f(string(line))
	return len(line), nil
}

func hasWhatItOverwroteAppliedAgain(m *machine) {
	// A claim that cannot shrink is logged just before it is written.
	m.byHand("persistentvolumeclaims", "data", kube.Object{ownerLabel: m.app}, claimFields())
	release := func(version string) []string {
		claim := object("v1", "PersistentVolumeClaim", "data, annotations: {v: "+version+"}", "spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 1Mi}}}")
		return append([]string{claim}, versioned(version)...)
	}
	state := func() []any {
		return []any{m.get("persistentvolumeclaims/data").Get("metadata", "annotations", "v"), m.get("configmaps/a").Get("data", "v")}
	}
	m.settle(1, release("old")...)
	other, newer := m.other(), ""
	err := m.driven(1, freezing(func(line string) {
		if strings.Contains(line, "cannot shrink") {
			newer = other.start(2, release("new")...)
			other.Healthy(newer)
		}
	})).run(m.t.Context())
	m.equal("whether it ends as overtaken", errors.Is(err, errOvertaken), "true")
	m.equal("the object under way, and the next", state(), "[old new]")
	other.isOvertaken(newer)
	other.settle(2, release("new")...)
	m.equal("after the next start", state(), "[new new]")
}

// meanwhile is an empty map that holds its instance up as it is first copied, which is just before it is written.
type meanwhile func()

func (f meanwhile) MarshalJSON() ([]byte, error) {
	f()
	return []byte("{}"), nil
}

// writesLate has an instance of the machine's only release write a ConfigMap, after something else has happened.
func (m *machine) writesLate(name string, happens func()) *instance {
	return m.appliesLate(name, kube.Object{"apiVersion": "v1", "kind": "ConfigMap", "data": kube.Object{"v": "late"}}, happens)
}

func (m *machine) appliesLate(name string, late kube.Object, happens func()) *instance {
	in := m.driven(1, io.Discard)
	must(0, in.begin(m.t.Context(), nil))
	late["metadata"] = map[string]any{"name": name, "namespace": m.app, "labels": kube.Object{ownerLabel: m.app}, "annotations": meanwhile(sync.OnceFunc(happens))}
	if err := in.applyAll(m.t.Context(), []kube.Object{late}); err != nil && !errors.Is(err, errOvertaken) {
		m.t.Fatal(err)
	}
	return in
}

func whatIsMadeAfterItsPruningGoesAgain(m *machine) {
	m.settle(1, configMap("a"), configMap("b"))
	other := m.other()
	m.writesLate("b", func() { other.settle(2, configMap("a")) }).ownUp(m.t.Context())
	other.settle(2, configMap("a"))
	m.are(false, "configmaps/b")
}

func whatIsMadeAfterARemovalGoesAgain(m *machine) {
	m.settle(1, configMap("a"), configMap("b"))
	m.writesLate("b", func() { m.other().withdraw(2, false) }).ownUp(m.t.Context())
	m.are(false, "configmaps/b", "configmaps/lodestar.removed")

	// What someone else has made by then is not its own to delete.
	m.settle(1, configMap("a"), configMap("b"))
	m.writesLate("b", func() {
		m.other().withdraw(2, false)
		m.byHand("configmaps", "b", nil, kube.Object{"data": kube.Object{"theirs": "a"}})
	}).ownUp(m.t.Context())
	m.are(true, "configmaps/b")
}

func TestAPurgeTakesAHandedOverClaimAfterALateWriteIsUndone(t *testing.T) {
	inNamespaces(t, map[string]func(*machine){"late-purge": func(m *machine) {
		const claim = "persistentvolumeclaims/data"
		m.byHand("persistentvolumeclaims", "data", kube.Object{ownerLabel: m.app}, kube.Object{"spec": kube.Object{
			"accessModes": []string{"ReadWriteOnce"}, "storageClassName": "growing", "resources": kube.Object{"requests": kube.Object{"storage": "1Gi"}},
		}})
		m.settle(1, object("v1", "PersistentVolumeClaim", "data", claimSpec("1Gi")), configMap("b"))
		m.writesLate("b", func() { m.other().withdraw(2, false) }).ownUp(m.t.Context())
		m.are(false, "configmaps/b")
		m.are(true, claim)
		m.withdraw(3, true)
		m.are(false, claim)
	}})
}

func aSetThatIsMadeAfterARemovalGoesWithoutItsClaims(m *machine) {
	const web = "apps/statefulsets/web"
	m.settle(1, storing(1))
	uid, set := m.uid(firstClaim), kube.Object{"apiVersion": "apps/v1", "kind": "StatefulSet", "spec": m.get(web)["spec"]}
	set.Set("Delete", whenDeletedPath...)
	in := m.appliesLate("web", set, func() {
		m.other().withdraw(2, false)
		m.k.Await("its pod to go", func() bool { return m.get("pods/web-0") == nil })
	})
	m.k.Await("the set to own the claim", func() bool { return kube.Owns(m.get(web), m.get(firstClaim)) })
	in.ownUp(m.t.Context())
	m.are(false, web)
	m.equal("the claim, whether it stays, and its owners", []any{m.uid(firstClaim), m.alive(firstClaim), m.get(firstClaim).Get("metadata", "ownerReferences")}, "["+uid+" true <nil>]")
}

func aLateWithdrawalSparesARevert(m *machine) {
	m.settle(1, versioned("one")...)
	m.settle(2, versioned("one")...) // a start while generation 2 rolls out in another runtime
	m.withdraw(2, false)
	m.are(false, "configmaps/a")
	m.revert = 2
	m.settle(2, versioned("one")...)
	m.other().withdraw(2, false)
	m.are(true, "configmaps/a")
	m.withdraw(3, false)
	m.are(false, "configmaps/a")
}
