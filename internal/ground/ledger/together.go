package ledger

import (
	"cmp"
	"maps"
	"slices"

	"lodestar/api"
	"lodestar/internal/platform/disk"
)

// Several generations are saved together by saving each in turn, so that each is judged with those before it in
// place. The leader takes the writes back if one is refused. A dry run makes them on a scratch copy of its snapshot.

// submit saves all the generations of some submissions, or none, and gives the number of each one's last.
// drafted, if it is set, is shown each generation before that is saved.
func (u *update) submit(submits []Submit, drafted func(app string, draft Draft)) (numbers []uint64, refusal *api.Error) {
	refusal = u.atomically(func() *api.Error {
		for _, submit := range submits {
			parts, refusal := u.generations(submit, u.Time)
			if refusal = cmp.Or(refusal, u.checkPrunedSet(submit, submits)); refusal != nil {
				return refusal
			}
			for _, part := range parts {
				draft, refusal := u.Draft(*u.Caller, part, u.Time)
				if refusal != nil && len(submits) > 1 && !Overtaken(refusal) {
					return api.Errorf(refusal.Kind, "%s: %s", part.Submission.App, refusal.Message)
				} else if refusal != nil {
					return refusal
				}
				if drafted != nil {
					drafted(part.Submission.App, draft)
				}
				u.save(part, draft)
				u.trimClaims(part.Submission.App, draft.Generation.Number)
				u.reclaimPruned(part.Submission.App, draft.Generation)
				u.releasePruned(part.Submission.App, draft.Generation)
				if part.member.change != 0 && part.Submission.Action == api.Deploy && !draft.Generation.Hotfix {
					u.retie(part.Submission.App, draft.Generation, part.member)
					u.adoptJobs(part.Submission.App, draft.Generation, part.member)
				}
			}
			u.claimDeployed(submit.Submission)
			numbers = append(numbers, u.apps[submit.Submission.App].Newest)
		}
		return cmp.Or(u.checkPruned(*u.Caller, submits), u.checkGroupWaves(submits), u.checkGroupWindows(submits))
	})
	return numbers, refusal
}

// atomically keeps the effects of some work only if that gives no refusal.
func (u *update) atomically(work func() *api.Error) *api.Error {
	tx, state, trial := u.tx, u.state, &disk.Overlay{Base: u.state}
	u.tx, u.state = trial, trial
	forget := u.deciding.mark()
	refusal := work()
	u.tx, u.state = tx, state
	if writes := writesOf(trial); refusal == nil {
		u.store(tx, writes)
	} else {
		u.reload(keysOf(writes))
		forget()
	}
	return refusal
}

// mark returns a function that drops what has been noted since.
func (d *decision) mark() (forget func()) {
	if d == nil {
		return func() {}
	}
	changes, rewritten, guesses := len(d.Changes), len(d.Rewritten), len(d.Guesses)
	return func() {
		for _, change := range d.Changes[changes:] {
			delete(d.noted, change)
		}
		d.Changes, d.Rewritten, d.Guesses = d.Changes[:changes], d.Rewritten[:rewritten], d.Guesses[:guesses]
	}
}

// Rehearse drafts each generation that some submissions would save, and leaves the ledger as it is.
// drafted is given a ledger that has the earlier ones.
func (l *Ledger) Rehearse(caller api.Caller, submits []Submit, now int64, drafted func(before *Ledger, app string, draft Draft)) *api.Error {
	if len(submits) == 1 && submits[0].Submission.Hotfix == nil {
		draft, refusal := l.Draft(caller, submits[0], now)
		if refusal == nil {
			drafted(l, submits[0].Submission.App, draft)
		}
		return refusal
	}
	u := &update{Ledger: l.scratch(submits), Command: Command{Caller: &caller, Time: now}, tx: &disk.Overlay{}}
	_, refusal := u.submit(submits, func(app string, draft Draft) { drafted(u.Ledger, app, draft) })
	return refusal
}

// scratch is a copy of the ledger that shares nothing which saving some submissions would change.
// It does share the steps of other apps' pairs, so a rule must clone such a pair before it revises one.
func (l *Ledger) scratch(submits []Submit) *Ledger {
	scratch := *l
	scratch.changed, scratch.deciding, scratch.memo, scratch.news, scratch.unhashed = func(Change) {}, nil, newMemo(), News{}, nil
	keys := []string{claimPrefix}
	for _, submit := range submits {
		keys = append(keys, appPrefix+submit.Submission.App)
		clusters, _ := l.Targets(submit.Submission)
		for _, cluster := range clusters {
			keys = append(keys, sitePrefix+cluster)
		}
		app := l.apps[submit.Submission.App]
		if app != nil { // a rollback halts waves elsewhere
			for cluster := range app.clusters {
				keys = append(keys, sitePrefix+cluster)
			}
		}
	}
	scratch.unshare(keys)
	for _, submit := range submits {
		if app := scratch.apps[submit.Submission.App]; app != nil {
			app.clusters, app.Upgrades = maps.Clone(app.clusters), slices.Clone(app.Upgrades)
			clusters := slices.Collect(maps.Keys(app.clusters))
			each(l, len(clusters), func(i int) {
				pair := scratch.Pair(clusters[i], app.Name)
				*pair = *pair.clone()
			})
		}
	}
	return &scratch
}
