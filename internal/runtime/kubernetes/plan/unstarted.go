package plan

import (
	"strings"

	"lodestar/internal/runtime/kube"
)

// A machine may freeze just before a write, and make it after a newer generation has begun. No creation can be made to
// fail for that, but a change can. So a hook's Job is created suspended, and started by a later plan, on condition that it is
// still as that plan read it. Whoever holds the app meanwhile deletes it.

func isUnstarted(live kube.Object) bool {
	return isOpenHook(live) && live.Get("spec", "suspend") == true && live.Number("metadata", "generation") <= 1
}

// createUnstarted is apply for a hook's Job that is absent. Unlike an apply, a late creation leaves a newer Job of that name alone.
func (p *planner) createUnstarted(job kube.Object) error {
	planned, err := p.apart(func() error { return p.apply(job, nil) })
	if len(planned) > 0 {
		job = job.Clone()
		job.Set(true, "spec", "suspend")
		p.do("", kube.Save(job))
	}
	return err
}

// start is kube.ErrNotYet, unless the server refuses.
func (p *planner) start(job kube.Object) error {
	if err := p.awaitHooks(job.Ref()); err != nil {
		return err
	}
	p.do("applied "+job.Ref().String(), kube.Patch(job, false, "spec", "suspend"))
	return errApplying
}

// dropUnstarted deletes the hooks that another change has made, and may yet start.
func (p *planner) dropUnstarted() {
	for _, ref := range p.inv.Objects {
		if ref.Type() != kube.Job {
			continue
		}
		live, _ := p.own(ref) // the next plan tries again
		if isUnstarted(live) && !strings.HasPrefix(live.Annotation(runAnnotation), p.inv.Change.Run+" ") {
			p.aside(func() error { return p.discard(live, "a hook that is given up") })
		}
	}
}
