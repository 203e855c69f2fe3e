package usage

import (
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/lab/score"
	"lodestar/internal/protocol/message"
)

// A generation's number says nothing of its code: a revert, a return and a replaced replica all run an earlier
// release under a later number. These rules say which release that may be.

// foundServing is the last generation before another that was shown running, and the release that it ran. It is nil if
// anything since may have taken the cluster from that release, other than a deploy that did not fail.
func foundServing(p *placement, before *intent, by time.Duration) (in *intent, release string) {
	var since time.Duration
	for _, look := range p.looks {
		if s := look.app(p.app); look.From < by && s.Generation < before.Generation && s.State == message.Running {
			in, release, since = p.intent(s.Generation), s.Release.String(), look.From
		}
	}
	if in == nil || p.mayHaveForgotten(since, p.log.Now) || p.lost(in.Given) {
		return nil, ""
	}
	for _, later := range savedBetween(p, in, before) {
		if later.Verb != Deploy || later.Hotfix || turnedBack(p, later) {
			return nil, ""
		}
	}
	if turnedBack(p, in) {
		return nil, ""
	}
	return in, release
}

func savedBetween(p *placement, first, last *intent) []*intent {
	return only(p.intents, func(in *intent) bool { return first.Generation < in.Generation && in.Generation < last.Generation })
}

func turnedBack(p *placement, in *intent) bool {
	shown := p.firstShown(func(s message.AppStatus) bool {
		return s.Generation == in.Generation && (s.Reverting || s.State == message.Failed || s.Runs.Failing)
	})
	return shown != Never || p.outcome(in.Generation).State == api.StateFailed
}

// checkStandIns checks that a deploy which does not fail starts nothing older than the release that it found serving.
func checkStandIns(p *placement) {
	for _, process := range p.processes {
		in := p.intent(process.Generation)
		if in == nil || in.Verb != Deploy || in.Version == process.Version || in.Hotfix || turnedBack(p, in) {
			continue
		}
		served, release := foundServing(p, in, process.From)
		if served == nil || process.Release == release || p.predecessor(process) != nil {
			continue
		}
		if !slices.ContainsFunc(savedBetween(p, served, in), func(later *intent) bool { return later.Version == process.Version }) {
			p.broke(score.Ordered, process.From, "%v started, though generation %d had replaced that and nothing had failed", process, served.Generation)
		}
	}
}

// checkReturns checks that undoing a deploy leads to the release that ran before it, or to one that was deployed in between.
func checkReturns(p *placement) {
	for at, back := range p.intents {
		plain := back.Verb == Cancel || back.Verb == Rollback && back.Back == 0 && !back.LastGood
		if at == 0 || !plain || back.Hotfix || back.Abandon || p.log.Restored != 0 {
			continue
		}
		undone := p.intents[at-1]
		served, release := foundServing(p, undone, p.began(back))
		if undone.Verb != Deploy || undone.Hotfix || served == nil || mayPassOver(p, back, served) || turnedBack(p, undone) {
			continue
		}
		for _, process := range only(p.processes, func(process *Process) bool { return process.Generation == back.Generation }) {
			deployed := slices.ContainsFunc(savedBetween(p, served, back), func(in *intent) bool { return in.Version == process.Version })
			if process.Release != release && !deployed && !turnedBack(p, back) && p.predecessor(process) == nil {
				p.broke(score.Ordered, process.From, "%v started, but the %s should return to generation %d", process, back.Verb, served.Generation)
			}
		}
	}
}

// mayPassOver reports whether the manual lets a way back pass over a generation that has run: one that was still
// staged for later, or, for a rollback, one that has failed in another try or whose commit was undone.
func mayPassOver(p *placement, back, served *intent) bool {
	stillStaged := served.Staged != 0 && served.At+served.Staged > back.From
	release := p.outcome(served.Generation).Release
	failedAlike := func(o api.Outcome) bool { return o.State == api.StateFailed && (o.Release == release || release == "") }
	failedOnce := slices.ContainsFunc(p.log.Ground.History[p.app], func(g api.Generation) bool {
		return g.Generation < back.Generation && slices.ContainsFunc(g.Clusters, failedAlike)
	})
	return stillStaged || back.Verb == Rollback && (failedOnce || served.With != nil)
}
