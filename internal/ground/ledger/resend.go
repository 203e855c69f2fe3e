package ledger

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// The commit that mends a group's failure sends again the apps that were reverted for it. Reports come hours late, so apply
// may not know of those. The ledger then adds them to that commit's change, as soon as it has both the change and the report.

// resendPartners follows a change, for the reverts that were heard of since its files were compared.
func (u *update) resendPartners(members []Rollout) {
	for _, member := range members {
		generation, _ := u.Generation(member.App, member.Generation)
		for _, cluster := range generation.Clusters {
			var partners spec.Needs
			for _, step := range lastOf(u.Pair(cluster, member.App).Steps, recent) {
				partners = partners.AtLeast(step.Ties.Group)
			}
			for _, partner := range slices.Sorted(maps.Keys(partners)) {
				u.resendIfMended(cluster, partner)
			}
		}
	}
}

// resendIfMended saves an app's newest deploy again if that was reverted with its group, of which a later change has changed another.
// If that change's author could not have, or the ledger refuses it, as for quota, the next apply of the app's own file tries.
func (u *update) resendIfMended(cluster, app string) {
	pair := u.Pair(cluster, app)
	if pair == nil {
		return
	}
	step := pair.Newest()
	if step.Action != api.Deploy || len(step.Ties.Group) == 0 || !u.AwaitsMending(pair, step) || u.Missed(pair) >= step.Generation {
		return
	}
	change := u.mendingChange(pair)
	record, mended := u.SavedBatch(change)
	if !mended {
		return
	}
	origin, _ := u.Generation(app, step.Origin)
	submit := u.resubmission(origin, pair, change)
	mender, deploy := api.Caller{Name: record.By, Grants: record.Grants}, &submit.Submission
	if cmp.Or(mender.Check(api.Deployer, app, deploy.Targets.Clusters), mender.CheckPrivilege(app, origin.Spec, deploy.Targets.Clusters)) != nil {
		return
	}
	deploy.BreakFreeze = deploy.BreakFreeze && !slices.ContainsFunc(deploy.Targets.Clusters, func(cluster string) bool { return mender.CheckUrgent(app, cluster) != nil })
	draft, refusal := u.Draft(api.Administrator(record.By), submit, u.Time) // it grants nothing that origin had not been granted
	if refusal != nil {
		return
	}
	draft.Generation.Reach = origin.Reach
	u.save(submit, draft)
	record.Members = slices.Insert(slices.Clone(record.Members), u.firstUser(record.Members, app), Rollout{app, draft.Generation.Number})
	u.put(batchPrefix+newestFirst(change), record)
	detail := fmt.Sprintf("generation %d again, which was reverted with its group, in change %d", origin.Number, change)
	if deploy.BreakFreeze {
		detail += ", breaking any freeze"
	}
	u.audit(api.AuditEntry{By: record.By, Action: string(api.Deploy), App: app, Generation: draft.Generation.Number, Clusters: draft.Generation.Clusters, Detail: detail})
}

// firstUser is the place of the first member that needs an app, or else the end. An undo relies on the order of needs.
func (l *Ledger) firstUser(members []Rollout, app string) int {
	for at, member := range members {
		generation, _ := l.Generation(member.App, member.Generation)
		if _, needs := generation.Spec.AllNeeds()[app]; needs {
			return at
		}
	}
	return len(members)
}

// mendingChange is the latest change that has replaced another app of the group of a pair's newest step, or zero.
func (l *Ledger) mendingChange(pair *Pair) (change uint64) {
	for app, member := range pair.Newest().Ties.Group {
		other := l.Pair(pair.Cluster, app)
		if other == nil || other.Newest().Generation <= member || !l.MayMend(other, pair, pair.Newest()) {
			continue
		}
		newest := other.Newest()
		if newest.Outcome.State == message.Failed || other.reverts(newest) { // it may be what the app was reverted for
			return 0
		}
		if newest.Action == api.Deploy || newest.Action == api.Remove && !newest.Ties.Undoes {
			generation, _ := l.Generation(app, newest.Generation)
			change = max(change, generation.Change)
		}
	}
	return change
}

// resubmission repeats a deploy on a cluster where it was reverted, and on the later waves that this has halted.
func (l *Ledger) resubmission(origin Generation, reverted *Pair, change uint64) Submit {
	step := reverted.Newest()
	submit := Submit{
		Submission: api.Submission{
			Action: api.Deploy, App: reverted.App, Release: step.Release, Releases: map[string]digest.Sum{}, Version: origin.Version, Spec: origin.Spec,
			Required: origin.Required, Priority: &origin.Priority, Message: fmt.Sprintf("generation %d again, with change %d", origin.Number, change),
		},
		Measure: Measure{Size: step.Size}, Further: map[digest.Short]Measure{}, Fingerprints: origin.Fingerprints,
		member: membership{change: change, groups: map[string]spec.Needs{}},
	}
	if origin.Specs != nil {
		submit.Specs = map[string]spec.App{}
	}
	deploy, own := &submit.Submission, origin.Waves.Of(reverted.Cluster)
	for _, cluster := range origin.Clusters {
		pair := l.Pair(cluster, reverted.App)
		if pair == nil || cluster != reverted.Cluster && (origin.Waves.Of(cluster) <= own || !l.haltedAt(pair, origin.Number)) {
			continue
		}
		step := pair.Newest()
		deploy.Targets.Clusters, deploy.Releases[cluster] = append(deploy.Targets.Clusters, cluster), step.Release
		deploy.NoteSource(cluster, origin.Sources[cluster])
		submit.Further[step.Release.Short()], submit.member.groups[cluster] = Measure{Size: step.Size}, l.successors(pair)
		submit.member.awaited = slices.AppendSeq(submit.member.awaited, maps.Keys(step.Ties.Awaits))
		if origin.Specs != nil {
			submit.Specs[cluster] = origin.SpecOn(cluster)
		}
	}
	for app := range l.successors(reverted) { // the mend would wait for it
		deploy.BreakFreeze = deploy.BreakFreeze || l.Pair(reverted.Cluster, app).Newest().BreaksFreeze
	}
	deploy.Waves = l.wavesAgain(reverted.App, origin.Waves, deploy.Targets.Clusters)
	return submit
}

// haltedAt reports whether a pair's newest step is of a generation, and waits for nothing but a wave.
func (l *Ledger) haltedAt(pair *Pair, generation uint64) bool {
	step := pair.Newest()
	return step.Generation == generation && !step.Paused && l.AwaitsWave(pair, step)
}

// AwaitsWave reports whether a step has not begun, since its wave has not opened, or that of another app of its group.
func (l *Ledger) AwaitsWave(pair *Pair, step Step) bool {
	shut := step.Queued
	for app, member := range step.Ties.Group {
		if other := l.Pair(pair.Cluster, app); other != nil && other.step(member) != nil {
			shut = shut || other.step(member).Queued && other.Newest().Queued
		}
	}
	return shut && !pair.Begun(step)
}

// successors are the later deploys that have taken places in the group of a pair's newest step.
func (l *Ledger) successors(pair *Pair) (group spec.Needs) {
	for app, member := range pair.Newest().Ties.Group {
		if other := l.Pair(pair.Cluster, app); other != nil && other.Newest().Generation > member && other.Newest().Action == api.Deploy {
			group = group.AtLeast(spec.Needs{app: other.Newest().Generation})
		}
	}
	return group
}

// wavesAgain puts some targets in the order that they had. The other clusters of earlier waves stand in theirs, unless they have succeeded.
func (l *Ledger) wavesAgain(app string, had *Waves, targets []string) *api.Waves {
	if had == nil {
		return nil
	}
	var unproven []string
	waves := &api.Waves{Manual: had.Manual, Tolerate: had.Tolerate}
	for _, wave := range had.Clusters {
		waves.First = append(waves.First, api.Targets{Clusters: wave})
		for _, cluster := range wave {
			if pair := l.Pair(cluster, app); pair != nil && pair.Newest().Origin != 0 {
				if proven, _ := l.Proof(pair); !proven {
					unproven = append(unproven, cluster)
				}
			}
		}
	}
	return waves.Among(targets, unproven, func(string) map[string]string { return nil })
}
