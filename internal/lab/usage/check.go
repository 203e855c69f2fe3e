package usage

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/lab/score"
	"lodestar/internal/protocol/message"
)

// Check judges everything that has happened. A cluster that was put back from images is not
// judged until it has caught up. Unfinished judges where it has led.
func Check(log *Log) []score.Finding {
	return judge(log, true, []func(*site){(*site).checkCrewsWord, (*site).checkFiles}, []func(*placement){
		(*placement).checkStarts, (*placement).checkOrder, (*placement).checkFloors, (*placement).checkOutcomes,
		checkStandIns, checkReturns,
		(*placement).checkGates, (*placement).checkAddresses, (*placement).checkPromptness, (*placement).checkHolds,
		(*placement).checkMachines, (*placement).checkAvailability, (*placement).checkRestarts,
		(*placement).checkReplicas, (*placement).checkRestores, (*placement).checkPurges, (*placement).checkProbation, (*placement).checkSurge,
		(*placement).checkHotfixes, (*placement).checkSeconds, (*placement).checkChanges,
		(*placement).checkFreezes, (*placement).checkWindows, (*placement).checkReservations,
	})
}

// judge applies rules to each cluster.
func judge(log *Log, onTheWay bool, siteRules []func(*site), appRules []func(*placement)) (findings []score.Finding) {
	for _, cluster := range slices.Sorted(maps.Keys(log.Looks)) {
		s := newSite(log, cluster)
		s.onTheWay = onTheWay
		for _, rule := range siteRules {
			rule(s)
		}
		for _, app := range []string{Web, DB} {
			for _, rule := range appRules {
				rule(s.apps[app])
			}
		}
		findings = append(findings, s.findings...)
	}
	return findings
}

// placement is one app on one cluster.
type placement struct {
	*site
	app string
	// intents are in order of generation.
	intents   []*intent
	processes []*Process
}

// intent is a saved generation, as one cluster has it.
type intent struct {
	*Given
	// origin is the deploy whose release and spec it names. It is nil for a removal, and where the cluster chooses.
	origin *intent
	// settings are a deploy's, on this cluster.
	settings Settings
	wave     int
}

// mayRemove is true of a removal, and of a cancellation or rollback that names no release.
func (in *intent) mayRemove() bool { return in.origin == nil }

func newPlacement(s *site, app string) *placement {
	p := &placement{site: s, app: app}
	for _, g := range s.log.Given {
		at := slices.IndexFunc(g.Targets, func(t api.Target) bool { return t.Name == s.cluster })
		if g.App != app || at < 0 {
			continue
		}
		in := &intent{Given: g, origin: p.intent(g.Targets[at].Restores), settings: g.Settings.On(s.cluster), wave: g.Targets[at].Wave}
		if g.Verb == Deploy {
			in.origin = in
		}
		p.intents = append(p.intents, in)
	}
	p.processes = only(s.log.Processes, func(process *Process) bool { return process.Cluster == s.cluster && process.App == app })
	return p
}

func (p *placement) broke(promise score.Promise, t time.Duration, format string, args ...any) {
	p.site.broke(promise, t, "%s: %s", p.app, fmt.Sprintf(format, args...))
}

func (p *placement) intent(generation uint64) *intent {
	return first(p.intents, func(in *intent) bool { return in.Generation == generation })
}

// deploysOf lists the deploys of a version.
func (p *placement) deploysOf(version int) []*intent {
	return only(p.intents, func(in *intent) bool { return in.Verb == Deploy && in.Version == version })
}

// settingsOf gives those of a process's settings that every deploy of its version shares.
func (p *placement) settingsOf(process *Process) Settings {
	if deploys := p.deploysOf(process.Version); len(deploys) > 0 {
		return deploys[0].settings
	}
	return Settings{}
}

// began is the first sign that the cluster has begun a generation, or Never.
func (p *placement) began(in *intent) time.Duration {
	began := p.firstShown(func(s message.AppStatus) bool { return s.Generation == in.Generation })
	if process := first(p.processes, func(process *Process) bool { return process.Generation == in.Generation }); process != nil {
		return min(began, process.From)
	}
	return began
}

func (p *placement) firstShown(match func(message.AppStatus) bool) time.Duration {
	for _, look := range p.looks {
		if match(look.app(p.app)) {
			return look.From
		}
	}
	return Never
}

// lastGood is the last generation that was shown running before some time, or nil. One on probation displaces no other.
func (p *placement) lastGood(t time.Duration) (good *intent) {
	for _, look := range p.looks {
		if s := look.app(p.app); look.From < t && s.State == message.Running && (good == nil || !s.Probation.Open()) {
			good = p.intent(s.Generation)
		}
	}
	return good
}

// mayBeInForce lists the generations that the cluster may follow at some time: the last good one and
// those saved since. The crew's revert can go further back.
func (p *placement) mayBeInForce(t time.Duration) []*intent {
	good, reverted := p.lastGood(t), len(p.given(t, Revert)) > 0
	// If none was seen to pass, the fallback may be one that settled and was replaced between two looks.
	nonePassed := p.firstShown(func(s message.AppStatus) bool { return s.State == message.Running && !s.Probation.Open() }) >= t
	return only(p.intents, func(in *intent) bool {
		return in.From <= t && (good == nil || nonePassed || reverted || in.Generation >= good.Generation)
	})
}

// outcome is what the ground's history says of a generation on this cluster.
func (p *placement) outcome(generation uint64) api.Outcome {
	saved := first(p.log.Ground.History[p.app], func(g api.Generation) bool { return g.Generation == generation })
	return first(saved.Clusters, func(o api.Outcome) bool { return o.Name == p.cluster })
}

// given lists the commands about the app that may have reached this cluster by some time.
func (p *placement) given(by time.Duration, verbs ...Verb) []*Given {
	return only(p.site.given(by, verbs...), func(g *Given) bool { return g.App == p.app })
}

func only[T any](all []T, match func(T) bool) (some []T) {
	for _, one := range all {
		if match(one) {
			some = append(some, one)
		}
	}
	return some
}

// first is the zero value if nothing matches.
func first[T any](all []T, match func(T) bool) (found T) {
	if at := slices.IndexFunc(all, match); at >= 0 {
		return all[at]
	}
	return found
}
