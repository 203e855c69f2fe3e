package ledger

import (
	"maps"

	"lodestar/api"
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

// tookBack reports whether the newest step is a rollback, a cancellation or a removal that goes back past a generation.
func (p *Pair) tookBack(generation uint64) bool {
	newest := p.Newest()
	return newest.Generation > generation && newest.Action != api.Deploy && !newest.Meets(generation)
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
