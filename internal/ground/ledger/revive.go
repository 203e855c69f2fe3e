package ledger

import (
	"maps"
	"slices"

	"lodestar/api"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// A commit may want a waiting generation that would otherwise never run. That is revised, and not saved again, since it may have begun unreported.
// Only someone who may deploy its app can have that done.

// adoptJobs follows a deploy of a change. A job that it awaits, as its files describe that, may still wait for
// apps that have been taken back since. The deploy takes their place in the job's group.
func (u *update) adoptJobs(app string, generation Generation, batch membership) {
	for _, cluster := range generation.Clusters {
		awaits := u.Pair(cluster, app).Newest().Ties.Awaits
		for _, name := range batch.awaited {
			pair := u.Pair(cluster, name)
			if pair == nil || pair.Newest().Generation != awaits[name] || len(pair.Newest().Ties.Group) == 0 {
				continue
			}
			job := pair.Newest()
			group := maps.Clone(job.Ties.Group)
			maps.DeleteFunc(group, func(partner string, member uint64) bool {
				other := u.Pair(cluster, partner)
				return other != nil && !batch.changes(other) && other.tookBack(member)
			})
			if len(group) < len(job.Ties.Group) && u.OriginOf(cluster, name, job).Spec.RunsOnce() && u.Caller.May(api.Deployer, name, cluster) {
				u.reviseUnderPause(pair.clone(), job.Generation, func(step *Step) { step.Ties.Group = group.AtLeast(spec.Needs{app: generation.Number}) })
			}
		}
	}
}

// tookBack reports whether the newest step goes back past a generation, so that the rest of its group waits. A plain removal lets those go on.
func (p *Pair) tookBack(generation uint64) bool {
	newest := p.Newest()
	undone := newest.Generation > generation && newest.Action != api.Deploy && !newest.Meets(generation)
	return undone && (!newest.Removes() || newest.Ties.Undoes)
}

// restoreTies follows a rollback or a cancellation. If that returns to a deploy whose group still waits, it takes
// its place there again, from any generation to which retie or adoptJobs gave that, and which has been taken back.
func (u *update) restoreTies(app string, generation Generation) {
	if generation.Action != api.Rollback && generation.Action != api.Cancel {
		return
	}
	for _, cluster := range generation.Clusters {
		deploy, _ := u.Step(cluster, app, u.Pair(cluster, app).Newest().Origin)
		for _, name := range slices.Sorted(maps.Keys(deploy.Ties.Group)) {
			partner := u.Pair(cluster, name)
			if partner == nil || partner.Newest().Generation != deploy.Ties.Group[name] {
				continue
			}
			if ties, changed := u.tiesWith(partner, app, deploy); changed {
				u.reviseUnderPause(partner.clone(), partner.Newest().Generation, func(step *Step) { step.Ties = ties })
			}
		}
	}
}

// tiesWith gives the ties of a pair's newest step with a deploy of another app in its first place.
func (l *Ledger) tiesWith(partner *Pair, app string, deploy Step) (ties message.Ties, changed bool) {
	ties = partner.waitingTies()
	ties.Group, ties.Awaits, ties.Suits = maps.Clone(ties.Group), maps.Clone(ties.Awaits), maps.Clone(ties.Suits)
	if member := ties.Group[app]; member != 0 {
		revert, _ := l.Step(partner.Cluster, app, member)
		changed = revert.Lacks.Has(deploy.Generation)
		if changed && ties.Awaits[app] == member {
			ties.Awaits[app] = deploy.Generation
		}
	} else {
		maps.DeleteFunc(ties.Group, func(name string, member uint64) bool {
			adopter := l.Pair(partner.Cluster, name)
			gone := deploy.Ties.Group[name] == 0 && adopter != nil && adopter.tookBack(member)
			changed = changed || gone
			return gone
		})
	}
	if changed {
		ties.Group[app] = deploy.Generation
		delete(ties.Suits, app)
	}
	return ties, changed
}
