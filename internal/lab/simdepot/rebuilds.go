package simdepot

import (
	"slices"
	"time"

	"lodestar/internal/content/digest"
)

// Rebuilds witnesses how a site came by the releases that it ran.
type Rebuilds struct {
	made map[*release][]Rebuild // in order of time
	ran  map[string][]use       // by app, in order of time
}

// Rebuild is a patch that gave a site a release which none of its controllers had.
type Rebuild struct {
	Patch digest.Sum
	At    time.Duration
	bases []*release
}

type use struct {
	release *release
	at      time.Duration
}

func (r *Rebuilds) noteMade(d *Depot, p *patch) {
	had := func(other *Depot) bool {
		return other != nil && other.controller && !other.process.Dead() && other.Has(p.target.id)
	}
	if slices.ContainsFunc(d.site.members, had) {
		return
	}
	if r.made == nil {
		r.made = map[*release][]Rebuild{}
	}
	r.made[p.target] = append(r.made[p.target], Rebuild{p.ID, d.process.Host().World().Now(), p.bases})
}

// NoteRun says that a hook or an instance starts from a release.
func (d *Depot) NoteRun(id digest.Sum) {
	r, running := &d.site.Rebuilds, d.release(id)
	if running == nil {
		return
	}
	if r.ran == nil {
		r.ran = map[string][]use{}
	}
	if uses := r.ran[running.app]; len(uses) == 0 || uses[len(uses)-1].release != running {
		r.ran[running.app] = append(uses, use{running, d.process.Host().World().Now()})
	}
}

// Behind lists the rebuilds since some time that led to the release which an app started from at another, the last first.
func (r *Rebuilds) Behind(app string, since, started time.Duration) (chain []Rebuild) {
	var follow func(target *release, by time.Duration)
	follow = func(target *release, by time.Duration) {
		for _, made := range slices.Backward(r.made[target]) {
			if made.At > by {
				continue
			}
			if made.At > since && !slices.ContainsFunc(chain, func(other Rebuild) bool { return other.Patch == made.Patch }) {
				chain = append(chain, made)
				for _, base := range made.bases {
					follow(base, made.At)
				}
			}
			return
		}
	}
	for _, u := range slices.Backward(r.ran[app]) {
		if u.at <= started {
			follow(u.release, started)
			break
		}
	}
	return chain
}
