package ledger

import (
	"slices"
	"strings"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// Until the ground's level is raised, a replica may run release 2.0, or go back to it.
// Each replica then applies the log itself, so every command must have the effect that it
// has in that release. This is the only file that knows of the difference.

// rules are the decisions that release 2.0 makes otherwise. A check that the
// proposer makes before the log is none of them.
type rules interface {
	// checkDeployer words a refusal, which the audit stores.
	checkDeployer(caller api.Caller, app string, clusters, named []string) *api.Error
	// permitCancellation checks the rights for the step that a cancellation goes back to.
	permitCancellation(l *Ledger, caller api.Caller, pair *Pair, step Step) *api.Error
	// reach is a generation's Reach.
	reach(caller api.Caller, app string) []string
	// admit takes out of a command what these rules do not act on.
	admit(Command) Command
	// auditCrew enters each of the crew's actions once.
	auditCrew(u *update, site *Site, actions []message.CrewAction)
	// reviewCanary notes what a report says against a step's opening a wave.
	reviewCanary(u *update, pair *Pair, step *Step, justSettled bool) (changed bool)
	// endMissedPause follows the news that a paused step has begun.
	endMissedPause(u *update, pair *Pair, step *Step)
	// purged is called once a cluster has carried out a purge.
	purged(u *update, pair *Pair, purge Step)
	// skipped reports whether a cancellation passes over a step.
	skipped(pair *Pair, step Step) bool
	// overshoots reports whether a cancellation must leave the choice to the cluster, and not go back to a target.
	overshoots(pair *Pair, target Step, now int64) bool
	// built is the Step.Built of a deploy.
	built(pair *Pair, deploy api.Submission) spec.Architectures
	// noteBar notes what the latest report says a step waits for.
	noteBar(u *update, pair *Pair, step *Step)
	// barred says which steps a rollback passes over, since they were kept from beginning.
	barred(l *Ledger, pair *Pair, now int64) func(Step) bool
	// resume completes a cancellation, or the undoing of a change, that is about to join a pair.
	resume(l *Ledger, pair *Pair, step *Step)
	// repeats lists the earlier rollbacks that returned to a deploy.
	repeats(l *Ledger, pair *Pair, origin uint64) []uint64
	// floorOf comes before noteAnswer, for each pair.
	floorOf(u *update, pair *Pair) uint64
	// noteAnswer follows the answer to an epoch request.
	noteAnswer(site *Site, now int64)
	// noteRetirement comes before an answered one-off is dropped.
	noteRetirement(site *Site, answered uint64)
	// mayStillRun is a request's MayRun.
	mayStillRun(asked api.OneOff, request message.Request) bool
	// keptAtVouch is what stays of a site's last report.
	keptAtVouch(report message.Report) message.Report
	// forgetsHomes reports whether that leaves out the machines which replicas have left.
	forgetsHomes() bool
	// noteControls comes before a report takes the place of a site's last, and before auditCrew.
	noteControls(u *update, site *Site, report message.Report)
	// forgetsFailure reports whether a reported outcome is passed over.
	forgetsFailure(site *Site, step Step, outcome message.Outcome) bool
	// pauseDoubtfulPurges comes before the answer to an epoch request.
	pauseDoubtfulPurges(u *update, site *Site)
	// noteRegression comes before a report takes the place of a site's last.
	noteRegression(site *Site, report message.Report)
	// checkFetch refuses a fetch for which there is no room.
	checkFetch(u *update, clusters []string) *api.Error
	// succession comes before a report takes the place of a site's last, and says which pairs it can pass over.
	succession(site *Site, next message.Report) *succession
	// checkLimits repeats the proposer's check, which several deploys can pass at once.
	checkLimits(l *Ledger, submission api.Submission, clusters []string) *api.Error
	// shortcut is the Shortcut of a release that is about to be held.
	shortcut(*Pair, Measure) int64
	// rebased comes before a deploy's release is held.
	rebased(*Pair, Measure) Measure
	// overtakes reports whether a deploy must be measured again before the quota may refuse it.
	overtakes(stored *Pair, submit Submit) bool
	// reviewHoldings follows a report's inventory.
	reviewHoldings(u *update, pair *Pair, before []Holding)
	// share is what a pair counts for against its cluster's quota.
	share(*Pair) int64
	// shares is that of all a site's pairs, whose usage is given.
	shares(*Site, usage) int64
	// endOf is when all of an app's releases may go, if no site wants it.
	endOf(l *Ledger, app *App, retention spec.Retention) (at int64, unused bool)
	// lapsed reports whether they may have gone by the replicas' clocks, with no command.
	lapsed(l *Ledger, app *App, now int64) bool
	// displace notes that some releases are no longer among an app's latest.
	displace(u *update, app *App, releases []digest.Sum)
	// takeOutOfTurn follows a webhook's taking an event while earlier ones wait.
	takeOutOfTurn(u *update, hook *Webhook, serial uint64)
	// part comes before the pairs of some retired sites are dropped.
	part(u *update, retired []*Site)
	// regatesNeedlessly reports whether a step that may have lost orders is left as it is.
	regatesNeedlessly(step Step, gate []contact.Node) bool
}

// current has this release's rules. Each method is in the file of its subject.
type current struct{}

// previous has those of release 2.0. Its methods are all here.
type previous struct{}

// LeaderDecides reports whether commands go through Decide.
func (l *Ledger) LeaderDecides() bool { return l.Format() >= fourthFormat }

func (l *Ledger) rules() rules {
	if l.Format() < fourthFormat {
		return previous{}
	}
	return current{}
}

func (current) admit(command Command) Command { return command }

func (previous) admit(command Command) Command {
	if command.Submit != nil {
		command.Submit = new(*command.Submit)
		command.Submit.Submission.Claim, command.Submit.Running = nil, false
	}
	if command.Submit != nil && command.Submit.Submission.Waves != nil {
		command.Submit.Submission.Waves = new(*command.Submit.Submission.Waves)
		command.Submit.Submission.Waves.Standing = nil
	}
	if command.EpochRequest != nil {
		command.EpochRequest.Body.Stalled = false
	}
	if command.Report != nil {
		dropCauses(command.Report.Body.Apps)
	}
	return command
}

func (previous) displace(*update, *App, []digest.Sum) {}

func (previous) takeOutOfTurn(*update, *Webhook, uint64) {}

func (previous) reach(api.Caller, string) []string { return nil }

func (previous) succession(*Site, message.Report) *succession { return nil }

func (previous) checkLimits(*Ledger, api.Submission, []string) *api.Error { return nil }

func (previous) auditCrew(*update, *Site, []message.CrewAction) {}

func (previous) repeats(*Ledger, *Pair, uint64) []uint64 { return nil }

func (previous) shortcut(*Pair, Measure) int64        { return 0 }
func (previous) floorOf(_ *update, pair *Pair) uint64 { return pair.Newest().Generation }

func (previous) noteControls(*update, *Site, message.Report) {}

func (previous) forgetsFailure(*Site, Step, message.Outcome) bool { return false }

func (previous) pauseDoubtfulPurges(*update, *Site) {}

func (previous) noteAnswer(*Site, int64) {}

func (previous) noteRetirement(*Site, uint64) {}

func (previous) mayStillRun(api.OneOff, message.Request) bool { return false }

func (previous) keptAtVouch(message.Report) message.Report { return message.Report{} }

func (previous) forgetsHomes() bool { return true }

// noteRegression stores nothing, so a replica forgets it when it restarts.
func (previous) noteRegression(site *Site, report message.Report) {
	if regresses(site.Report, report) {
		site.regressed = report.Epoch
	}
}

func dropCauses(apps []message.AppStatus) {
	for i := range apps {
		apps[i].Cause, apps[i].Good, apps[i].Unproven, apps[i].Purged, apps[i].Unpurged = 0, 0, false, 0, false
		for j := range apps[i].Outcomes {
			apps[i].Outcomes[j].Cause, apps[i].Outcomes[j].OnProbation = 0, false
		}
	}
}

// Shipped is Needed, and the staged steps that may run before a later one that has no Interim
// because it was saved at the first level. Release 2.0 did not convert those, so neither can
// a replica beside it. It is for what is sent, and no rule may use it.
func (p *Pair) Shipped() []*Step {
	needed := p.Needed()
	if !slices.ContainsFunc(needed, func(s *Step) bool { return !s.Yields && s.NotBefore > p.Newest().Saved }) {
		return needed
	}
	var shipped []*Step
	// next is the later step that is due soonest.
	var next *Step
	for i := range slices.Backward(p.Steps) {
		step := &p.Steps[i]
		sooner := !step.HeldBack() && !step.Abandoned && (next == nil || step.NotBefore < next.NotBefore)
		if step.Among(needed) || sooner && next != nil && !next.Yields && next.NotBefore > p.Newest().Saved && !p.Begun(*next) && !step.Settled() {
			shipped = append(shipped, step)
		}
		if sooner {
			next = step
		}
	}
	slices.Reverse(shipped)
	return shipped
}

// purged ends the fetches, finished or not, that were asked for before the purge.
func (previous) purged(u *update, pair *Pair, purge Step) {
	u.dropFiles(pair.site, "the app was purged", func(id uint64) bool {
		asked, _ := get[OneOff](u.state, oneOffPrefix+newestFirst(id))
		return asked.Request.App == pair.App && asked.Saved <= purge.Saved
	})
}

// reviewCanary leaves waves to go by outcomes alone.
func (previous) reviewCanary(*update, *Pair, *Step, bool) bool { return false }

// endMissedPause leaves it to an operator, who can resume the step once its cluster has lost it.
func (previous) endMissedPause(*update, *Pair, *Step) {}

func (previous) built(*Pair, api.Submission) spec.Architectures { return 0 }

func (previous) noteBar(*update, *Pair, *Step) {}

func (previous) barred(*Ledger, *Pair, int64) func(Step) bool { return never }

func (previous) resume(*Ledger, *Pair, *Step) {}

func (previous) skipped(*Pair, Step) bool { return false }

func (previous) overshoots(*Pair, Step, int64) bool { return false }

// CheckCancellation refuses one that these rules would make start what a cluster has skipped.
func (l *Ledger) CheckCancellation(submission api.Submission, clusters []string, now int64) *api.Error {
	if submission.Action != api.Cancel || l.Format() >= fourthFormat {
		return nil
	}
	for _, cluster := range clusters {
		pair := l.Pair(cluster, submission.App)
		if target, ok, _ := l.cancelTarget(pair, now, submission.Abandon); ok && (current{}).skipped(pair, target) {
			return api.Errorf(api.Conflict, "until the ground's level is raised, this would start generation %d of %s, which %s has skipped; roll back with --to",
				target.Generation, pair.App, cluster)
		} else if ok && (current{}).overshoots(pair, target, now) {
			return api.Errorf(api.Conflict, "until the ground's level is raised, this would take %s on %s back to generation %d, further than its rollbacks may have; roll back with --to",
				pair.App, cluster, target.Generation)
		}
	}
	return nil
}

func (previous) checkFetch(u *update, clusters []string) *api.Error {
	const mostFetches, staleFetch = 8, 3 * 24 * 60 * 60
	inFleet, ofCluster := len(clusters), map[string]int{}
	for _, site := range u.Sites() {
		for _, request := range site.OneOffs {
			if request.Action != message.Fetch {
				continue
			}
			ofCluster[site.Name]++
			if oneOff, _ := get[OneOff](u.state, oneOffPrefix+newestFirst(request.ID)); u.Time-oneOff.Saved < staleFetch {
				inFleet++
			}
		}
	}
	for _, name := range clusters {
		if inFleet > mostFetches || ofCluster[name] >= mostFetchesOfCluster {
			return api.Errorf(api.OverQuota, "%s cannot send another file yet: at most %d may be on their way from a cluster, and %d from the fleet", name, mostFetchesOfCluster, mostFetches)
		}
	}
	return nil
}

// dropsStaged reports whether the site runs 3.0 or 2.0, which pass over their oldest waiting intents even if their turn is to come.
func (s *Site) dropsStaged() bool {
	return strings.HasPrefix(s.Report.Version, "3.0.") || s.Report.Level == level.Previous
}

func (previous) rebased(_ *Pair, measure Measure) Measure { return measure }

func (previous) overtakes(*Pair, Submit) bool { return false }

func (previous) reviewHoldings(*update, *Pair, []Holding) {}

// share counts a copy for each step that waits, whatever its release.
func (previous) share(p *Pair) int64 {
	var kept int64
	var keeping message.Keeping
	for i := range slices.Backward(p.Steps) {
		step := &p.Steps[i]
		if !step.Settled() && !step.Abandoned && !step.Release.IsZero() && keeping.Keeps(step.Required || step.pinned(), step.HeldBack(), true) {
			kept++
		}
	}
	chunks, coming, largest := p.sizes()
	return min(chunks+coming, (message.BaseCopies+p.Spilled.Pinned+max(kept-1, 0))*largest)
}

func (r previous) shares(site *Site, _ usage) (sum int64) {
	for _, pair := range site.pairs {
		sum += r.share(pair)
	}
	return sum
}

func (previous) regatesNeedlessly(_ Step, gate []contact.Node) bool { return gate != nil }

func (previous) checkDeployer(caller api.Caller, app string, clusters, _ []string) *api.Error {
	return caller.Check(api.Deployer, app, clusters)
}

func (previous) permitCancellation(*Ledger, api.Caller, *Pair, Step) *api.Error { return nil }

// PermitCancellation is the proposer's check of a cancellation's rights, which these rules leave out.
func (l *Ledger) PermitCancellation(caller api.Caller, submission api.Submission, clusters []string, now int64) *api.Error {
	if submission.Action != api.Cancel || l.Format() >= fourthFormat {
		return nil
	}
	for _, cluster := range clusters {
		pair := l.Pair(cluster, submission.App)
		step, _ := l.restoration(pair, Submit{Submission: submission}, now) // the ledger repeats a refusal
		if refusal := (current{}).permitCancellation(l, caller, pair, step); refusal != nil {
			return refusal
		}
	}
	return nil
}

// Tell words a stored refusal for its caller. previous.checkDeployer names any cluster, though a label may have picked
// one that the caller can neither see nor has named.
func Tell(caller api.Caller, refusal string, named []string) string {
	subject, isDeployers := strings.CutPrefix(refusal, caller.Name+" is not a deployer of ")
	app, cluster, _ := strings.Cut(subject, " on ")
	if !isDeployers || cluster == "" || slices.Contains(named, cluster) || caller.May(api.Viewer, "", cluster) {
		return refusal
	}
	return caller.CheckTargets(app, []string{cluster}, nil).Message
}

// Told is a command's result as its caller may know it. A submission's proposer has worded its refusal already.
func (c Command) Told(result Result) Result {
	if result.Refusal == nil || c.Caller == nil || c.Submit != nil {
		return result
	}
	var named []string
	if c.Ask != nil {
		named = c.Ask.Targets.Clusters
	}
	result.Refusal = new(*result.Refusal)
	result.Refusal.Message = Tell(*c.Caller, result.Refusal.Message, named)
	return result
}

// A purged app can be rolled back for purgeGrace seconds. Its releases stay a
// day longer, so that replicas whose clocks differ still have what one accepts.
const purgeGrace, purgeSlack = 14 * 24 * 60 * 60, 24 * 60 * 60

// endOf counts from the last purge, if every cluster has reported its own.
func (previous) endOf(l *Ledger, app *App, _ spec.Retention) (at int64, unused bool) {
	for pair := range l.pairsOf(app) {
		step := pair.Newest()
		if !step.Purge || step.Outcome.State != message.Removed {
			return 0, false
		}
		at = max(at, step.Saved+purgeGrace+purgeSlack)
	}
	return at, at != 0
}

func (r previous) lapsed(l *Ledger, app *App, now int64) bool {
	at, unused := r.endOf(l, app, spec.Retention{})
	return unused && now >= at-purgeSlack
}

func (previous) part(*update, []*Site) {}

// Expiry is the Unix time from which each replica lets a purged app's releases go by its own clock, if it does.
func (l *Ledger) Expiry(app *App) (at int64, ok bool) {
	if l.Format() >= fourthFormat {
		return 0, false
	}
	return previous{}.endOf(l, app, spec.Retention{})
}

// leavePrevious records what has gone by these rules, and starts the retention's days.
func (u *update) leavePrevious() {
	for _, app := range u.Apps() {
		if (previous{}).lapsed(u.Ledger, app, u.Time) {
			u.forgetReleases(app)
			u.saveApp(app)
		}
	}
	u.meta.RetainsFrom = u.Time
}
