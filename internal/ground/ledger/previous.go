package ledger

import (
	"cmp"
	"slices"
	"strings"

	"lodestar/api"
	"lodestar/internal/platform/replica"
	"lodestar/internal/platform/units"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// Release 3.0 has this one's level, so only a report's version says which rules a site goes by.

func isThree(report message.Report) bool { return strings.HasPrefix(report.Version, "3.0.") }

// noteUpgrade sets Site.Upgraded from a report in which a generation of Lodestar has settled.
func (u *update) noteUpgrade(site *Site, report message.Report) {
	if statusOf(report, spec.SelfApp).State.Settled() {
		site.Upgraded = !isThree(report)
	}
}

// fellBackToThree reports whether a site has lost its disks, and runs its installed package of 3.0 until its upgrade has crossed again.
func (s *Site) fellBackToThree() bool {
	if own := s.pairs[spec.SelfApp]; s.Hidden || !s.Upgraded || own == nil || own.Newest().Removes() {
		return false
	}
	latest, _ := s.Latest()
	return isThree(latest) && (s.AsksForEpoch() || latest.Epoch > replica.FirstEpoch)
}

// keptFromThree reports whether such a site must not know of a spec. Release 3.0 would take each replica for new, and so have a dump
// loaded over the data on its volumes. The last good spec is enough for it to record that.
func (p *Pair) keptFromThree(app spec.App) bool {
	return p.site.fellBackToThree() && !app.Restore.IsZero() && !app.RestoresUnasked()
}

// AwaitsUpgrade reports whether a step's intent is not sent, for that reason.
func (l *Ledger) AwaitsUpgrade(pair *Pair, step Step) bool {
	return pair.site.fellBackToThree() && !step.Removes() && pair.keptFromThree(l.Intent(pair, step).Spec)
}

// takesRepeats reports whether a site heeds message.Ties.Again. Release 3.1 would run the deploy's hook a
// second time, and take the deploy for its own fallback. So it is sent a repeat only of what it has reported reverted.
func takesRepeats(site level.Level) bool { return site >= level.Fourth }

// readsGoodBelow is false where release 3.1 may run, which resumes no rollout when it chooses.
func readsGoodBelow(site level.Level) bool { return site >= level.Fourth }

// mayPartGroup reports whether undoing the change after a step could leave the apps of its group on different commits. With no
// repeats, the change lacks the others, which its failure reverts. And release 3.1 reverts alone an app that an undoing has brought.
func mayPartGroup(l *Ledger, pair *Pair, before Step) bool {
	mayFail := len(before.Ties.Group) > 0 && !pair.turnedBack(before) && isUndecided(l, pair, before)
	return mayFail && !takesRepeats(l.fleet.Level(pair.Cluster))
}

// choosesRightly reports whether a site can be left to find what it ran. A relay or the ground remembers too little.
// Release 3.1 takes its last good release for that, and passes over only one undone generation.
func choosesRightly(l *Ledger, pair *Pair, way wayBack) bool {
	if pair.site.RelayOrGround {
		return false
	}
	if l.fleet.Level(pair.Cluster) >= level.Fourth {
		return true
	}
	mayBeGood := func(step Step) bool {
		return step.Outcome.State != message.Failed && step.Outcome.State != message.Superseded
	}
	mayNotBeGood := func(step Step) bool {
		app := l.OriginOf(pair.Cluster, pair.App, step).SpecOn(pair.Cluster)
		unsettled := app.Rollout.OnFailure == spec.Hold && !step.ran()
		return tentative(app) || app.IsFiles() || unsettled
	}
	return !slices.ContainsFunc(slices.Concat(way.undone[1:], stillUndone(l, pair)), mayBeGood) && !mayNotBeGood(way.target) && !slices.ContainsFunc(way.unsure, mayNotBeGood)
}

// Release 3.1 reads no stamp. It tells which code some Files are not for by Ties.Excludes and Ties.Suits.

// excludeUndone adds, for each app that is undone together with the pair's newest step, all its code
// so far but that which it returns to. An app is undone before those that it needs, so its rollback has been saved.
func (l *Ledger) excludeUndone(pair *Pair, excludes map[string]spec.Generations) {
	for app, member := range pair.Newest().Ties.Group {
		other := l.Pair(pair.Cluster, app)
		if other == nil {
			continue
		}
		back := other.Newest()
		switch undoing, _ := l.Generation(app, back.Generation); {
		case undoing.Change != l.NextBatch():
		case back.Origin == 0:
			excludes[app] = spec.Generations{}.With(member, member)
		default:
			excludes[app] = spec.Generations{}.With(1, back.Origin-1).With(back.Origin+1, member)
		}
	}
}

// suits is the Ties.Suits of Files that are sent again, unchanged since the step tied, in a group with code from before that step's commit.
func (l *Ledger) suits(pair *Pair, tied Step, submit Submit, group spec.Needs) (suits spec.Needs) {
	if !submit.Submission.Spec.IsFiles() || tied.Release != submit.Submission.ReleaseFor(pair.Cluster) {
		return nil
	}
	for app, member := range group {
		user, first := l.Pair(pair.Cluster, app), cmp.Or(tied.Ties.Suits[app], tied.Ties.Group[app])
		if user == nil || first == 0 {
			continue
		}
		lacks := user.Newest().Lacks
		if at := slices.IndexFunc(submit.member.all, func(s Submit) bool { return s.Submission.App == app }); at >= 0 && user.Newest().Generation < member {
			code := submit.member.all[at].Submission
			lacks = l.lacks(user, code.ReleaseFor(pair.Cluster), member, func() []uint64 { return l.sameCode(code, member) })
		}
		if lacks.Has(first) {
			suits = suits.AtLeast(spec.Needs{app: first})
		}
	}
	return suits
}

// SamplesRivals reports whether a release is sampled against both an upgrade on its way and the release before that,
// where their chunks tie. A replica of 3.1 would take the two guesses for one, and store another Shortcut.
func SamplesRivals(l *Ledger) bool { return l.fleet.Level(spec.GroundName) >= level.Fourth }

// mostPairs is MaxPairs, or the limit of a ground that may go back to 3.1, with the way past that.
func mostPairs(ground level.Level) (most int, raise string) {
	if ground < level.Fourth {
		return 500_000, ", or run `lodestar levels raise " + spec.GroundName + "`"
	}
	return MaxPairs, ""
}

// packsDecisions reports whether every replica reads Part.Packed.
func packsDecisions(format Format) bool { return format >= fifthFormat }

// readsLongCommands reports whether every replica reads Part.Long.
func readsLongCommands(format Format) bool { return format >= fifthFormat }

// notePassing marks the events that a taken one has passed. Release 3.1 reads no Webhook.Gaps, so for it they move up.
func notePassing(u *update, hook *Webhook, passed []Event, taken Event) {
	if u.fleet.Level(spec.GroundName) >= level.Fourth {
		hook.Passing = max(hook.Passing, taken.Serial())
		return
	}
	for i, event := range slices.Backward(passed) {
		u.delete(eventKey(hook.ID, event.Number))
		number := taken.Number + 1 - uint64(len(passed)-i)
		event.Number, event.Moved = number, number-event.Serial()
		u.put(eventKey(hook.ID, number), event)
	}
}

// checkSize refuses a release that 3.1 could not store, or whose patch it could not relay.
func checkSize(fleet *Fleet, cluster string, size int64) *api.Error {
	const most = 64_000_000_000
	if size <= most {
		return nil
	}
	sites := []string{spec.GroundName, cluster}
	for _, relay := range fleet.Spec.Relays {
		sites = append(sites, relay.Name)
	}
	for _, site := range sites {
		if fleet.Level(site) < level.Fourth {
			return api.Errorf(api.Conflict, "the release takes %s, and one of over %s needs level 4 on the ground, its clusters and every relay; run `lodestar levels raise %s`",
				units.Size(size), units.Size(most), site)
		}
	}
	return nil
}

// checkFetchesVolumes refuses a container's path, which release 3.1 would look for in the data directory.
func checkFetchesVolumes(u *update, request message.Request, clusters []string) *api.Error {
	for _, name := range clusters {
		if has := u.fleet.Level(name); strings.HasPrefix(request.Path, "/") && has < level.Fourth {
			return api.Errorf(api.Conflict, "a path in a container needs level %v, and %s has level %v; upgrade it, and run `lodestar levels raise %[2]s`", level.Fourth, name, has)
		}
	}
	return nil
}

// checkSearches refuses a pattern or a time, which release 3.1 would skip, and answer with the end of the log.
func checkSearches(u *update, clusters []string) *api.Error {
	for _, name := range clusters {
		if has := u.fleet.Level(name); u.Ask.Searches() && has < level.Fourth {
			return api.Errorf(api.Conflict, "a pattern or a time needs level %v, and %s has level %v; upgrade it, and run `lodestar levels raise %[2]s`", level.Fourth, name, has)
		}
	}
	return nil
}
