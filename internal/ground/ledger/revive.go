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

// keepEarlierFiles is for Files whose newest step no longer suits a user, since its code now lacks that commit. If the
// step before was deployed for that code and still waits, it becomes required. releaseFiles undoes that.
func (u *update) keepEarlierFiles(files *Pair, user string, lacks spec.Generations) {
	if len(files.Steps) < 2 || !u.Caller.May(api.Deployer, files.App, files.Cluster) {
		return
	}
	later, own := files.Newest(), files.Steps[len(files.Steps)-2]
	waits := own.Action == api.Deploy && !own.Settled() && !files.Begun(own)
	free := !own.HeldBack() && own.NotBefore <= u.Time && !own.Required
	// Another app of its group might never let it begin.
	suits := len(own.Ties.Group) == 0 || len(own.Ties.Group) == 1 && own.Ties.Group[user] != 0 && !lacks.Has(own.Ties.Group[user])
	if !waits || !free || !suits || u.failedElsewhere(files, own) || !u.Keeps(u.apps[files.App], own.Release) {
		return
	}
	kept := files.clone()
	kept.step(own.Generation).Required = true
	if _, held := kept.Holding(own.Release); !held {
		return
	} else if _, refusal := u.fits(kept); refusal != nil {
		return
	}
	u.reviseUnderPause(kept, own.Generation, func(step *Step) { step.Revision, step.Revised = step.Revision+1, u.Time })
	u.reviseUnderPause(kept, later.Generation, func(step *Step) { step.After = own.Generation })
}
