package plan

import (
	"cmp"
	"errors"
	"slices"

	"lodestar/internal/runtime/kube"
)

const (
	// waitAnnotation, if it is "false", keeps an object out of the app's health.
	waitAnnotation = "lodestar/wait"
	// mostTroubles is how many of one workload's pods' troubles are logged at a time.
	mostTroubles = 3
)

// examine says why the first unready object is so. It looks after every one that
// has been applied, since any may be held up, and what comes before it may wait on that.
func (p *planner) examine() (first error) {
	for _, object := range slices.Concat(p.want.definitions, p.want.objects) {
		if !p.out.Memory.Settled[object.Ref()] {
			first = cmp.Or(first, about(object.Ref(), errApplying))
			continue
		}
		live, err := p.get(object.Ref())
		if err == nil {
			err = p.lookAfter(object, live)
		}
		if err != nil && first == nil && object.Annotation(waitAnnotation) != "false" {
			first, p.out.Troubles = about(object.Ref(), err), p.troublesBeside(live)
		}
	}
	return kube.NotYet(cmp.Or(first, each(p.want.hooks, p.examineStanding)))
}

// examineStanding says why a workload is unready that the version has applied as a hook, or has restarted.
func (p *planner) examineStanding(hook kube.Object) error {
	if kube.PodOf(hook) == nil || runsOnce(hook.Ref()) || hook.DeletedWhen("hook-succeeded") || hook.Annotation(waitAnnotation) == "false" {
		return nil
	}
	live, err := p.get(hook.Ref())
	isRestarting := live != nil && p.inv.Change.Ready && p.restartOf(hook) != ""
	if writer(live) != p.Version && !isRestarting || live.Deleting() {
		return err
	}
	return kube.Unready(live)
}

// lookAfter says why an object is unready, and plans what it needs that no controller will do.
func (p *planner) lookAfter(manifest, live kube.Object) error {
	ref := manifest.Ref()
	if ref.Type() == kube.Job && live.Is("Complete") {
		p.inv.finish(ref.String())
		p.letExpire(manifest, live)
	}
	switch {
	case ref.Type() == kube.Job && p.inv.Change.isDone(ref.String()):
		p.noteRun(manifest)
		return nil
	case live == nil:
		return errors.New("it has been deleted")
	case isCustom(ref) && len(live.Map("status")) == 0 && p.awaitsStatus(ref):
		return errors.New("no controller has given it a status")
	case isScalable(ref) && manifest.Get("spec", "replicas") == nil: // they are someone else's again
		delete(p.inv.Taken, ref.String())
	case ref.Type() == kube.CronJob:
		p.tendRuns(live)
	}
	unready := kube.Unready(live)
	if unready != nil && runsOnce(ref) {
		p.redirect(live)
	}
	if unready != nil || neverRolls(ref.Type()) {
		isRevert := p.LastGood && !p.inv.Change.Ready
		_, err := p.tend(live, p.wasReady() && (kube.Returns(live) || isRevert))
		return cmp.Or(unready, err)
	}
	return nil
}

func (p *planner) wasReady() bool { return slices.Contains(p.inv.Good, p.Version) }

// awaitsStatus reports whether a custom object with no status is unready. Many kinds
// allow a status that nothing ever writes, so only a promise of one is waited on for good.
func (p *planner) awaitsStatus(ref kube.Ref) bool {
	definition := p.askOfKind(Define, ref)
	may, must := kube.Reports(definition.Object, ref.APIVersion)
	if errors.Is(definition.Err, kube.ErrForbidden) {
		shown := p.ask(Read{Query: Query{Question: ShowsReady, Ref: ref}})
		must = shown.Yes || errors.Is(shown.Err, kube.ErrNotYet)
	}
	isNew := !p.wasReady() && (p.was.Made[ref] || p.inv.Change.Event == install)
	return must || isNew && (may || definition.Err != nil) && p.waited("a status", ref) < p.grace()
}

func (p *planner) ownPods(namespace string) ([]kube.Object, error) {
	return p.list(podKind, namespace, OwnerLabel+"="+p.App)
}

// troublesBeside says what ails the app's pods in the namespace of an unready workload.
func (p *planner) troublesBeside(unready kube.Object) (lines []string) {
	if kube.PodOf(unready) == nil {
		return nil
	}
	pods, err := p.ownPods(unready.Ref().Namespace)
	if err != nil {
		return []string{"cannot list its pods: " + err.Error()}
	}
	for _, pod := range pods {
		if len(lines) < mostTroubles {
			lines = append(lines, p.troubles(pod)...)
		}
	}
	return lines[:min(len(lines), mostTroubles)]
}

// unrestarted names the ready workloads that still have older pods: under OnDelete, or below a partition.
func (p *planner) unrestarted() string {
	var names []string
	for _, object := range slices.Concat(p.want.objects, p.want.hooks) {
		if ref := object.Ref(); p.Restart != 0 && (ref.Type() == kube.StatefulSet || ref.Type() == "apps/DaemonSet") {
			live, _ := p.get(ref) // examine reports a failure
			status := live.Map("status")
			if status.Number("updatedReplicas") < live.Number("spec", "replicas") || status.Number("updatedNumberScheduled") < status.Number("desiredNumberScheduled") {
				names = append(names, ref.String())
			}
		}
	}
	return few(names)
}
