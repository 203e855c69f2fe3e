package plan

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/wire"
	"lodestar/internal/runtime/kube"
)

// A Job's work is what the release asks of it. Its form also has the registry's
// address and the name of the variables' Secret, which change by themselves.
const (
	workAnnotation = "lodestar/work"
	formAnnotation = "lodestar/form"
)

const expiry = "ttlSecondsAfterFinished"

func (d Desired) markJob(job kube.Object) {
	text, _ := json.Marshal(job) // it came from JSON
	work := strings.ReplaceAll(strings.ReplaceAll(string(text), d.Registry, ""), d.Environment.Ref().Name, "")
	job.Annotate(workAnnotation, digest.Of(wire.Encode([]any{work, d.Variables})).String())
	job.Annotate(formAnnotation, digest.Of(text).String())
	delete(job.Map("spec"), expiry) // it must not expire before its outcome has been recorded
}

// letExpire follows the record that a Job has done its work.
func (p *planner) letExpire(manifest, live kube.Object) {
	if seconds := manifest.Get("spec", expiry); seconds != nil && live.Ref().Type() == kube.Job && live.Get("spec", expiry) == nil {
		p.tidy("", kube.Patch(live, seconds, "spec", expiry))
	}
}

// noteRun follows the record that a Job has done its work. The oldest good version that asks for that work keeps the note.
func (p *planner) noteRun(manifest kube.Object) {
	if manifest.Get("spec", expiry) == nil && manifest.Get("metadata", "generateName") == nil {
		return
	}
	name, work := manifest.Ref().String(), p.stamped(manifest).Annotation(workAnnotation)
	if last := p.inv.Ran[name]; last.Work != work || !slices.Contains(p.inv.Good, last.Version) {
		p.inv.Ran[name] = jobRun{p.Version, work}
	}
}

// changeJob leaves a Job that has done the same work, or is doing it. It replaces one that
// differs, since Kubernetes lets nobody change it, or that failed under an earlier instance.
func (p *planner) changeJob(job, live kube.Object) error {
	same := func(annotation string) bool { return live.Annotation(annotation) == job.Annotation(annotation) }
	switch {
	case live == nil && p.inv.Change.isDone(job.Ref().String()): // it has expired
		return nil
	case live == nil && p.inv.Change.goesBack() && p.inv.Ran[job.Ref().String()].Work == job.Annotation(workAnnotation):
		p.inv.finish(job.Ref().String())
		return nil
	case live == nil:
		if p.inv.Ran[job.Ref().String()].Work != job.Annotation(workAnnotation) { // it may undo that work
			delete(p.inv.Ran, job.Ref().String())
		}
		return p.apply(job, nil)
	case same(workAnnotation) && (live.Is("Complete") || p.was.Settled[job.Ref()]):
		return nil
	case !same(workAnnotation) || live.Is("Failed"):
		return p.makeRoom(live)
	case same(formAnnotation):
		return nil
	}
	if begun, err := p.hasBegun(live); err != nil || begun {
		return err
	}
	return p.discard(live, "which may expect its image from another machine")
}

// changePod makes a Pod anew where the server would take the change, and run nothing: one that serves when the app is
// restarted, and one that runs once when its images change. That goes by a note, since a move or a webhook also changes their names.
func (p *planner) changePod(pod, live kube.Object) error {
	differs := func(annotation string) bool {
		return live.Annotation(annotation) != "" && live.Annotation(annotation) != pod.Annotation(annotation)
	}
	pod.Annotate(restartAnnotation, strconv.FormatUint(p.Restart, 10))
	if policy := pod.Text("spec", "restartPolicy"); policy == "Never" || policy == "OnFailure" {
		var images []string
		for _, container := range kube.Containers(pod) {
			images = append(images, strings.TrimPrefix(container.Text("image"), p.Registry))
		}
		pod.Annotate(workAnnotation, digest.Of(wire.Encode(images)).String())
		if differs(workAnnotation) {
			if err := p.couldCreate(pod); err != nil {
				return err
			}
			return p.replace(pod, live, errors.New("it runs once, and its images have changed"))
		}
	} else if p.Restart != 0 && differs(restartAnnotation) || kube.HasStoppedServing(live) {
		if !p.inv.wasHandedOver(live) && !live.Kept() { // the manifest of one that was handed over may not be all of it
			return p.discard(live, "to restart it")
		}
		p.note("left %v running, since it was handed over or is marked to be kept", live.Ref())
	}
	return p.apply(pod, live)
}

// makeRoom discards a Job or a Pod for another of its name. One that someone else began is left to end.
func (p *planner) makeRoom(live kube.Object) error {
	if p.inv.isAdopted(live.Ref()) && !kube.IsOver(live) && !isUnstarted(live) {
		return notYet("waiting for the one that was handed over to end")
	}
	return p.discard(live, "to make another of its name")
}

// hasBegun reports whether a Job or a Pod has done some of its work, or is at it.
func (r *reader) hasBegun(live kube.Object) (bool, error) {
	if live.Ref().Type() == "Pod" {
		return kube.IsUnderWay(live), nil
	}
	pods, err := r.list(podKind, live.Ref().Namespace, kube.LabelSelector(live))
	if errors.Is(err, kube.ErrForbidden) {
		// A pod that is at work in an init container, or has yet to pass a probe, is not ready.
		hasInit := len(kube.PodOf(live).List("spec", "initContainers")) > 0
		hasProbe := slices.ContainsFunc(kube.Containers(kube.PodOf(live)), func(container kube.Object) bool {
			return container["readinessProbe"] != nil || container["startupProbe"] != nil
		})
		return live.Number("status", "ready")+live.Number("status", "succeeded") > 0 || (hasInit || hasProbe) && live.Number("status", "active") > 0, nil
	}
	underWay := slices.ContainsFunc(pods, func(pod kube.Object) bool { return kube.Owns(live, pod) && kube.IsUnderWay(pod) })
	return underWay || live.Number("status", "succeeded") > 0, err
}

func pullsFromElsewhere(manifest, live kube.Object) (moved bool) {
	eachMovedImage(kube.PodOf(manifest), kube.PodOf(live), func(kube.Mention, string) { moved = true })
	return moved
}

// keepRunningImages spares a Pod that runs once the restart that another address for its image would bring.
func keepRunningImages(pod, live kube.Object) {
	if live.Text("spec", "restartPolicy") != "Always" && kube.IsUnderWay(live) {
		eachMovedImage(pod, live, pullFrom)
	}
}

// redirect has the pods of work that was spared pull from this machine what they cannot pull from the one that they name.
// It reports whether the work is stranded: each of its pods waits for an image of the app's that this machine lacks too.
func (p *planner) redirect(work kube.Object) (stranded bool) {
	pods, _ := p.ownPods(work.Ref().Namespace) // the next plan tries again
	pods = those(pods, func(pod kube.Object) bool {
		return (kube.Owns(work, pod) || work.Ref().Same(pod.Ref())) && !kube.IsOver(pod)
	})
	stranded = len(pods) > 0
	for _, pod := range pods {
		pod, moved, lacks := pod.Clone(), false, false
		for _, container := range kube.Containers(pod) {
			host, pinned, _ := strings.Cut(container.Text("image"), "/")
			if !cannotPull(pod, container) || !strings.HasPrefix(pinned, p.App+"@") {
				continue
			}
			lacks = lacks || !p.Images[pinned]
			if p.Images[pinned] && host != p.Registry {
				container["image"], moved = p.Registry+"/"+pinned, true
			}
		}
		stranded = stranded && lacks
		if moved {
			p.tidy(fmt.Sprintf("gave %v this machine's images", pod.Ref()), kube.Save(pod))
		}
	}
	return stranded
}

// redirectStanding has a hook that outlasts its event, such as a database, pull from this machine, and follow a restart. Nothing else of it may change.
func (p *planner) redirectStanding(hook kube.Object) {
	if runsOnce(hook.Ref()) {
		return
	}
	if hook["spec"] != nil {
		p.inv.FirstRestart = cmp.Or(p.inv.FirstRestart, new(p.Restart))
	} else if len(kube.Mentions(hook)) == 0 {
		return
	}
	live, _ := p.own(hook.Ref())                                                                  // the next plan tries again
	if live == nil || live.Deleting() || isCustom(hook.Ref()) && kube.ProgressOf(live).IsOver() { // its operator might do the work again
		return
	}
	// One that is about to be applied gets its images so.
	isDue := !p.inv.Change.Ready && p.inv.willRun(hook) && !strings.HasPrefix(live.Annotation(runAnnotation), p.inv.Change.Run+" ")
	if isDue || p.want.isOrdinaryToo(hook) {
		return
	}
	next := live.Clone()
	moved := p.pullFromHere(next)
	if restart := p.restartOf(hook); restart != "" && restart != kube.PodOf(live).Annotation(restartAnnotation) {
		kube.PodOf(next).Annotate(restartAnnotation, restart)
		p.do(fmt.Sprint("restarted ", live.Ref()), kube.Save(next))
	} else if moved {
		p.tidy(fmt.Sprintf("gave %v this machine's images", live.Ref()), kube.Save(next))
	} else if live.Ref().Type() == kube.StatefulSet && kube.Unready(live) != nil {
		_, _ = p.tend(live, p.wasReady() && kube.Returns(live)) // examine says that it is unready
	}
}

// restartOf is the mark that a restart gives the pods of a workload that is a hook, or is empty.
func (p *planner) restartOf(hook kube.Object) string {
	if p.inv.FirstRestart == nil || p.Restart == *p.inv.FirstRestart {
		return ""
	}
	return kube.PodOf(hook).Annotation(restartAnnotation)
}

func cannotPull(pod, container kube.Object) bool {
	statuses := slices.Concat(pod.List("status", "initContainerStatuses"), pod.List("status", "containerStatuses"))
	return slices.ContainsFunc(statuses, func(status kube.Object) bool {
		return status.Text("name") == container.Text("name") && strings.Contains(status.Text("state", "waiting", "reason"), "ImagePull")
	})
}

// tendRuns is redirect for a CronJob's Jobs, which it goes on making while the machine that it names is down.
// One that is stranded would never end, and under concurrencyPolicy: Forbid no later one would start.
func (p *planner) tendRuns(cron kube.Object) {
	for _, run := range cron.List("status", "active") {
		job := kube.Object{"apiVersion": run["apiVersion"], "kind": run["kind"], "metadata": map[string]any(run)}
		if !p.redirect(job) || p.waited("an image", job.UID()) < p.grace() {
			continue
		}
		if live, _ := p.get(job.Ref()); live.UID() == job.UID() && !live.Deleting() {
			p.aside(func() error { return p.discard(live, "a run whose image is no longer served") })
		}
	}
}
