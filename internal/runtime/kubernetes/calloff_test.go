package kubernetes

import (
	"errors"
	"testing"

	"lodestar/internal/runtime/kube"
	"lodestar/internal/runtime/kube/kubetest"
)

func TestARemovalIsCalledOffOnlyIfItIsStuck(t *testing.T) {
	inNamespaces(t, map[string]func(*machine){
		"failed": aPurgeThatIsCalledOffNeverResumes, "hung": aHungDeleteHookHasItsTimeFirst, "sound": aSoundPurgeYieldsToNothing,
		"again": theNextRemovalRunsEveryHookAgain, "blind": aRemovalThatLacksARightYields, "restarted": aPurgeIsNeverTakenForTheUndoingOfAnInstall,
	})
}

const theWorkload, theClaim = "apps/deployments/web", "persistentvolumeclaims/data"

func backedUp(version, backup string) []string {
	return []string{
		workload("Deployment", "d", version, ""), object("v1", "PersistentVolumeClaim", "data", claimSpec("1Gi")),
		hook("dump", "pre-delete", "helm.sh/hook-weight: '-1'"), job("backup", backup, "helm.sh/hook: pre-delete", ""),
	}
}

func aPurgeThatIsCalledOffNeverResumes(m *machine) {
	undo := func(generation uint64) string {
		m.rollback = generation
		return m.withdraw(generation, false)
	}
	m.settle(1, backedUp("one", kubetest.Broken)...)
	m.removal(2, true).yielding().isCalledOff()
	m.other().removal(2, true).abandoning().isCalledOff()
	m.fails("field not declared", 3, object("v1", "ConfigMap", "web", "dta: {}"))
	m.equal("what undoing a refused deploy says", undo(3), "its objects stay in Kubernetes, since their removal was called off")
	m.tries(4, backedUp("two", "fine")...)
	undo(4)
	m.are(true, theWorkload, theClaim)

	m.settle(5, backedUp("two", "fine")...)
	m.other().withdraw(2, true)
	m.are(true, theWorkload, theClaim)
	m.removal(6, true).abandoning().ends()
	m.are(false, theWorkload, theClaim)
	m.equal("what ran", m.k.Ran(m.app), "[web dump backup web dump backup]")
}

func aHungDeleteHookHasItsTimeFirst(m *machine) {
	const waiting = "backup: it has not completed"
	m.settle(1, backedUp("one", kubetest.Endless)...)
	purge := m.removal(2, true).yielding().waits(waiting)
	m.k.Await("the backup", func() bool { return len(m.k.Ran(m.app)) == 3 })
	purge.skip(deadline / 4).waits(waiting).skip(deadline / 4).isCalledOff()
	m.are(true, theWorkload, theClaim)
	m.are(false, "batch/jobs/backup")
}

func aSoundPurgeYieldsToNothing(m *machine) {
	m.settle(1, backedUp("one", "fine")...)
	m.equal("whether it is called off", m.removal(2, true).yielding().ends().CalledOff, "false")
	m.are(false, theWorkload, theClaim)
	m.equal("what ran", m.k.Ran(m.app), "[web dump backup]")
}

func theNextRemovalRunsEveryHookAgain(m *machine) {
	m.settle(1, backedUp("one", kubetest.Broken)...)
	m.removal(2, true).yielding().isCalledOff()
	m.removal(3, true).waits("it failed").yielding().isCalledOff()
	m.removal(4, false).abandoning().ends()
	m.equal("what ran", m.k.Ran(m.app), "[web dump backup dump backup]")
	m.are(false, theWorkload)
	m.are(true, theClaim)

	m.rollback = 5
	m.tries(5, configMap("install"))
	m.withdraw(5, false)
	m.are(false, "configmaps/install")
}

func aRemovalThatLacksARightYields(m *machine) {
	const widget = "blind.example/widgets/db"
	ref, _, _ := m.widgets("blind.example")
	m.settle(1, object(ref.APIVersion, ref.Kind, "db", ""))
	blind := m.limited("blind", "* configmaps,widgets")
	removal := blind.removal(2, false).abandoning()
	m.equal("whether it lacks a right", errors.Is(removal.until("a verdict", isFinal).Verdict, kube.ErrForbidden), "true")
	removal.yielding().isCalledOff()
	m.are(true, widget)
	blind.removal(3, false).abandoning().ends()
	m.are(false, widget)
}

func aPurgeIsNeverTakenForTheUndoingOfAnInstall(m *machine) {
	m.settle(2, backedUp("one", kubetest.Broken)...)
	m.removal(2, true).waits("it failed").skip(deadline / 2).waits("it failed")
	m.are(true, theWorkload, theClaim)
}
