package kubernetes

import (
	"context"
	"encoding/json"
	"errors"
	"strings"
	"testing"
	"time"

	"lodestar/internal/runtime/kube"
	"lodestar/internal/runtime/kubernetes/plan"
)

func TestAnInstanceThatWasOvertaken(t *testing.T) {
	inNamespaces(t, map[string]func(*machine){
		"other": provesNoOtherVersion, "same": takesItsOwnVersionBackOnceItIsTheLastGoodOne, "frozen": hasWhatItOverwroteAppliedAgain,
		"reverted": aLateWithdrawalSparesARevert, "pruned": whatIsMadeAfterItsPruningGoesAgain, "removed": whatIsMadeAfterARemovalGoesAgain,
		"late-set": aSetThatIsMadeAfterARemovalGoesWithoutItsClaims, "late": aFrozenMachineOverwritesNothing,
	})
}

func (m *machine) isOvertaken(id string) {
	m.t.Helper()
	if exit := m.Exit(id); !exit.Refused || !strings.Contains(exit.Problem, plan.ErrOvertaken.Error()) {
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

func takesItsOwnVersionBackOnceItIsTheLastGoodOne(m *machine) {
	for _, confirmed := range []bool{false, true} {
		d := m.driven(1, versioned("one")...)
		d.desired.LastGood = confirmed
		d.ends()
		m.other().settle(1, versioned("one")...)
		first := d.until("a verdict", isFinal).Verdict
		if later := d.skip(deadline+time.Second).until("a verdict", isFinal).Verdict; first != nil || errors.Is(later, plan.ErrOvertaken) != confirmed {
			m.t.Errorf("confirmed is %v: got %v at first, and %v after the deadline", confirmed, first, later)
		}
	}
}

func aFrozenMachineOverwritesNothing(m *machine) {
	m.driven(1, versioned("old")...).writesLate("a", func() { m.other().settle(2, versioned("new")...) })
	m.equal("what was absent when it froze", m.get("configmaps/a")["data"], "map[v:new]")
	m.driven(3, versioned("old")...).writesLate("a", func() { m.other().settle(4, versioned("newer")...) })
	m.equal("what was there", m.get("configmaps/a")["data"], "map[v:newer]")
	m.driven(5, versioned("old")...).writesLate("a", func() { m.other().withdraw(6, false) })
	m.are(false, "configmaps/a")
}

// unconditional applies as release 3.1 does.
type unconditional struct{ server }

func (u unconditional) Write(ctx context.Context, write kube.Write) (kube.Object, error) {
	if write.Verb == kube.Applying {
		delete(write.Body.Map("metadata"), "resourceVersion")
		delete(write.Body.Map("metadata"), "uid")
	}
	return u.server.Write(ctx, write)
}

func (d *driven) unconditionally() *driven {
	d.server = unconditional{d.server}
	return d
}

// The machine dies with its late write, so only the rightful instance can mend that.
func hasWhatItOverwroteAppliedAgain(m *machine) {
	state := func() []any {
		return []any{m.get("configmaps/a").Get("data", "v"), m.get("configmaps/b").Get("data", "v")}
	}
	newer := m.other().driven(2, versioned("new")...)
	late := m.driven(1, versioned("old")...).unconditionally().writesLate("a", func() { newer.ends() })
	m.equal("the object under way, and the next", state(), "[old new]")
	newer.ends()
	m.equal("after the next check", state(), "[new new]")
	m.equal("its end, had it lived", late.until("its end", isFinal).Verdict, plan.ErrOvertaken.Error())
	m.equal("after that", state(), "[new new]")
}

func whatIsMadeAfterItsPruningGoesAgain(m *machine) {
	m.driven(1, configMap("a"), configMap("b")).writesLate("b", func() { m.other().settle(2, configMap("a")) }).until("its end", isFinal)
	m.are(false, "configmaps/b")
	m.are(true, "configmaps/a")
}

func whatIsMadeAfterARemovalGoesAgain(m *machine) {
	for _, stopped := range []bool{false, true} {
		late := m.driven(1, configMap("a"), configMap("b")).writesLate("b", func() { m.other().withdraw(2, false) })
		m.are(true, "configmaps/b")
		late.desired.Stopped = stopped
		late.until("the object to go", func(plan.Plan) bool { return !m.alive("configmaps/b") })
		m.are(false, "configmaps/a", "configmaps/lodestar.removed")
	}

	// What someone else has made by then is not its own to delete.
	m.driven(1, configMap("a"), configMap("b")).writesLate("b", func() {
		m.other().withdraw(2, false)
		m.byHand("configmaps", "b", nil, kube.Object{"data": kube.Object{"theirs": "a"}})
	}).waits("it has been deleted")
	m.are(true, "configmaps/b")
}

func TestAPurgeTakesAClaimThatWasHandedOver(t *testing.T) {
	after := func(happens func(m *machine, release []string)) func(*machine) {
		return func(m *machine) {
			const claim = "persistentvolumeclaims/data"
			m.byHand("persistentvolumeclaims", "data", kube.Object{ownerLabel: m.app}, kube.Object{"spec": kube.Object{
				"accessModes": []string{"ReadWriteOnce"}, "storageClassName": "growing", "resources": kube.Object{"requests": kube.Object{"storage": "1Gi"}},
			}})
			release := []string{object("v1", "PersistentVolumeClaim", "data", claimSpec("1Gi")), configMap("b")}
			m.settle(1, release...)
			happens(m, release)
			m.are(false, "configmaps/b")
			m.are(true, claim)
			m.withdraw(4, true)
			m.are(false, claim)
		}
	}
	inNamespaces(t, map[string]func(*machine){
		"late-write": after(func(m *machine, release []string) {
			m.restart = 1
			m.driven(1, release...).unconditionally().writesLate("b", func() { m.other().withdraw(2, false) }).until("its end", isFinal)
		}),
		"failed-install": after(func(m *machine, release []string) {
			m.withdraw(2, false)
			m.tries(3, release...)
			m.withdraw(3, false)
		}),
		// 2.0 left that mark if it died while it undid a late write.
		"marked": after(func(m *machine, _ []string) {
			m.withdraw(2, false)
			stored := m.inventory()
			stored["handedOver"] = stored["objects"]
			stored.Set(true, "change", "back")
			m.edit("configmaps/lodestar."+m.app, kube.Object{"data": kube.Object{inventoryKey: string(must(json.Marshal(stored)))}})
		}),
	})
}

func aSetThatIsMadeAfterARemovalGoesWithoutItsClaims(m *machine) {
	const web = "apps/statefulsets/web"
	m.settle(1, storing(1))
	uid := m.uid(firstClaim)
	late := m.driven(2, strings.Replace(storing(1), "replicas:", "persistentVolumeClaimRetentionPolicy: {whenDeleted: Delete}, replicas:", 1)).unconditionally().writesLate("web", func() {
		m.other().withdraw(3, false)
		m.k.Await("its pod to go", func() bool { return m.get("pods/web-0") == nil })
	})
	m.k.Await("the set to own the claim", func() bool { return kube.Owns(m.get(web), m.get(firstClaim)) })
	late.until("its end", isFinal)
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
