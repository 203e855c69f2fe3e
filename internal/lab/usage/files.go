package usage

import (
	"slices"
	"strings"
	"time"

	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/score"
	"lodestar/internal/protocol/message"
)

// checkFiles checks which Model each process of Web was given, and what the cluster made of each Model.
func (s *site) checkFiles() {
	model, web := s.apps[Model], s.apps[Web]
	for _, process := range only(web.processes, func(process *Process) bool { return web.settingsOf(process).Uses }) {
		if problem := s.wrongModel(process); problem != "" {
			web.broke(score.Whole, process.From, "%v started on version %d of the model, %s", process, process.Model, problem)
		}
	}
	web.checkModelChanges()
	for _, in := range only(model.intents, func(in *intent) bool { return in.origin != nil }) {
		passed := model.firstShown(func(status message.AppStatus) bool {
			return status.Generation == in.Generation && status.State == message.Running && !status.Probation.Open()
		})
		if passed != Never && in.Verb == Deploy && !s.wasTried(in, passed) {
			model.broke(score.Honest, passed, "generation %d passed before its user had proven it", in.Generation)
		}
		if failed := model.shownAs(in, message.Failed); failed != Never && !s.modelMayFail(in) {
			model.broke(score.Available, failed, "generation %d failed with no cause", in.Generation)
		}
	}
}

// checkModelChanges is checkRestarts for those that bring another model. Each of its generations may bring one, and take it back.
func (p *placement) checkModelChanges() {
	changes := map[[2]uint64]int{}
	for _, process := range p.processes {
		if old := p.predecessor(process); old == nil || old.Model == process.Model || old.Generation != process.Generation {
			continue
		}
		key := [2]uint64{uint64(process.Machine), process.Generation}
		saved := only(p.apps[Model].intents, func(in *intent) bool { return in.From <= process.From })
		changes[key]++
		if changes[key] > 2*(len(saved)-1) && !p.mayHaveForgotten(0, process.From) {
			p.broke(score.Ordered, process.From, "%v has had its model changed %d times there", process, changes[key])
		}
	}
}

func (s *site) wrongModel(process *Process) string {
	model, web, t := s.apps[Model], s.apps[Web], process.From
	brings := only(model.intents, func(in *intent) bool { return in.From <= t && in.origin != nil && in.origin.Version == process.Model })
	if len(brings) == 0 {
		return "which this cluster was never given"
	}
	if problem := s.otherCommit(process, brings); problem != "" {
		return problem
	}
	if web.predecessor(process) != nil && s.mayLackPermits(t) || web.startedLate(process) {
		return ""
	}
	newest, code := brings[len(brings)-1], web.deploysOf(process.Version)[0]
	looks := s.looksAround(t-orderTime, t)
	steady := func(match func(message.AppStatus) bool) bool {
		return looks[0].From < t && !slices.ContainsFunc(looks, func(l Look) bool { return !match(l.app(Model)) })
	}
	// runsLater is true while a later deploy of the model has settled, which this code was not left out of.
	runsLater := func(status message.AppStatus) bool {
		in := model.intent(status.Generation)
		later := in != nil && in.Verb == Deploy && in.Generation > newest.Generation && status.State == message.Running
		return later && status.Generation == looks[0].app(Model).Generation && !s.leavesOut(in, code)
	}
	isNewest := func(status message.AppStatus) bool { return status.Generation <= newest.Generation }
	switch user := newest.With; {
	case steady(runsLater):
		return "after a newer one had settled"
	case s.mayHaveForgotten(code.From, t): // the model that this code had may have gone with the disks
	case user != nil && user.Generation > process.Generation && steady(isNewest) && model.lastGood(newest.From) != nil:
		return "which changed together with newer code"
	}
	return ""
}

// otherCommit says so if a change of both lies between a process's code and its model. No fault excuses that.
// brings has the generations that have brought that model so far.
func (s *site) otherCommit(process *Process, brings []*intent) string {
	code, files := s.apps[Web].deploysOf(process.Version)[0], brings[0]
	if files.With != nil && files.With.Generation > code.Generation && files.With.Version != code.Version {
		return "which changed together with newer code"
	}
	if wentBack := len(brings) > 1; code.With != nil && code.With.Generation > files.Generation && !wentBack {
		return "which is from before the one that changed together with that code"
	}
	return ""
}

// leavesOut reports whether a deploy of the model may be for another commit's code than some deploy of its user.
// It is for the code that was wanted when it was saved.
func (s *site) leavesOut(files, code *intent) bool {
	commits := only(s.apps[Model].intents, func(in *intent) bool { return in.With != nil && in.Generation <= files.Generation })
	saved := only(s.apps[Web].intents, func(in *intent) bool { return in.From <= files.To || files.With == in.Given })
	if len(commits) == 0 || len(saved) == 0 {
		return false
	}
	if wanted := s.wantedAt(files, saved).origin; files.With == nil && wanted != nil && wanted.Version == code.Version {
		return false
	}
	wentBack := slices.ContainsFunc(saved, func(in *intent) bool { return in.Verb != Deploy && in.From > commits[0].From })
	joinsFiles := code.Generation > saved[len(saved)-1].Generation // as new code that is deployed after them does
	return commits[len(commits)-1].With.Generation > code.Generation || files.With == nil && wentBack && !joinsFiles
}

// wantedAt is the last of the user's generations that were saved before some files. If that is a rollback
// whose time had yet to come, it is the deploy that was running meanwhile.
func (s *site) wantedAt(files *intent, saved []*intent) *intent {
	last := saved[len(saved)-1]
	if len(saved) == 1 || last.Verb != Rollback || last.At+last.Staged <= files.To {
		return last
	}
	before, shown := saved[len(saved)-2], s.looksAround(files.From, files.From)[0].app(Web)
	if before.Verb == Deploy && shown.Generation == before.Generation && shown.State == message.Running {
		return before
	}
	return last
}

// wasTried is false if a service ran that used the model, from before a deploy of that until it passed, and had not served on it for long enough.
func (s *site) wasTried(in *intent, passed time.Duration) bool {
	web, looks := s.apps[Web], s.looksAround(s.apps[Model].began(in)-lookEvery, passed)
	user := web.intent(looks[0].app(Web).Generation)
	unsteady := func(l Look) bool {
		return l.app(Web).Generation != user.Generation || l.app(Web).State != message.Running
	}
	if in.With != nil || user == nil || user.Verb != Deploy || !user.settings.Uses || user.settings.Job || slices.ContainsFunc(looks, unsteady) {
		return true
	}
	on := only(web.processes, func(process *Process) bool {
		return process.Model == in.Version && !process.Once && process.Good <= passed
	})
	isFirst := s.apps[Model].lastGood(s.apps[Model].began(in)) == nil || s.mayHaveForgotten(user.From, passed)
	convicts := in.settings.Program == Errs && user.settings.Rule && user.settings.Probation > Onset+verdictTime &&
		slices.ContainsFunc(on, func(process *Process) bool {
			return min(process.To, passed) > process.From+Onset+verdictTime && web.settingsOf(process).Program == ""
		})
	return isFirst || len(on) > 0 && !convicts && servedBy(on, passed) >= user.settings.Probation-lookEvery
}

func (s *site) modelMayFail(in *intent) bool {
	model, web := s.apps[Model], s.apps[Web]
	over := model.shownAs(in, message.Failed)
	troubled := func(process *Process) bool {
		return process.Model == in.origin.Version && process.From <= over && (process.Tainted || web.settingsOf(process).Program != "")
	}
	crashed := slices.ContainsFunc(s.faults, func(f scenario.Fault) bool { return f.Kind == scenario.CrashApps && touches(f, in.From, over) })
	return crashed || slices.ContainsFunc(web.processes, troubled) || len(model.given(over, Revert)) > 0 ||
		in.With != nil && web.firstShown(func(status message.AppStatus) bool {
			return status.Generation >= in.With.Generation && status.Cause != 0
		}) <= over
}

// tainted reports whether a version had run on a flawed model by some time.
func (p *placement) tainted(version int, by time.Duration) bool {
	return slices.ContainsFunc(p.processes, func(process *Process) bool {
		return process.Version == version && process.Tainted && process.From <= by
	})
}

// checkFilesAtRest is checkAtRest for the Model.
func (s *site) checkFilesAtRest() {
	model, web, now := s.apps[Model], s.apps[Web], s.log.Now
	look, leads := s.steadyLook(now, now)
	if !leads || len(model.intents) == 0 {
		return
	}
	status, user := look.app(Model), look.app(Web)
	if problem := model.misreported(status); problem != "" {
		model.broke(score.NeverDropped, now, "%s; %s", problem, describe(status))
	}
	if awaitsUser := status.State == message.RollingOut && status.Stuck || status.Probation.Open(); awaitsUser && user.Stuck { // the user's own rules judge that
		return
	}
	if problem := model.undelivered(look, status); problem != "" {
		model.broke(score.NeverDropped, now, "%s; %s", problem, describe(status))
	}
	if user.State != message.Running || strings.Contains(user.Note, "it keeps") && (status.Release == 0 || slices.ContainsFunc(model.intents, func(in *intent) bool { return in.With != nil })) {
		return
	}
	for _, process := range web.processes {
		if !process.Once && process.runsAt(now) && process.Model != 0 && process.ModelRelease != status.Release.String() {
			web.broke(score.Honest, now, "%v has another model than status names; %s", process, describe(status))
		}
	}
}

// mayAwaitModel is false once the model runs a deploy that is as new as any that changed with a generation of its user, or an earlier one.
func (p *placement) mayAwaitModel(in *intent, status message.AppStatus) bool {
	runs := p.apps[Model].intent(status.Generation)
	if runs == nil || runs.Verb != Deploy || status.State != message.Running {
		return true
	}
	tied := slices.ContainsFunc(p.intents, func(earlier *intent) bool { return earlier.Generation <= in.Generation && earlier.With != nil })
	return tied && slices.ContainsFunc(p.apps[Model].intents, func(later *intent) bool { return later.Generation > runs.Generation && later.From <= in.To })
}

// awaitsEarlierModel reports whether code was rolled back past the commit of the model that runs, and status asks for
// the model to follow. The cluster must never have served with one of that code's own commit, or have had several since.
func awaitsEarlierModel(p *placement, in *intent, look Look) bool {
	model := p.apps[Model]
	next := first(model.intents, func(files *intent) bool { return files.With != nil && files.With.Generation > in.origin.Generation })
	if in.Verb != Rollback || next == nil || !strings.Contains(look.app(p.app).Note, "roll those back too") {
		return false
	}
	ran := only(model.intents, func(files *intent) bool { return model.shownAs(files, message.Running) != Never })
	since := only(ran, func(files *intent) bool { return files.Generation >= next.Generation })
	return len(since) > 0 && (len(since) == len(ran) || len(since) > 2)
}

// answersFor is false for an instance whose model was failed for it. The manual has that go back first.
func (p *placement) answersFor(process *Process) bool {
	model := p.apps[Model]
	return model.firstShown(func(status message.AppStatus) bool {
		in := model.intent(status.Generation)
		blamed := status.Cause == message.OnProbation || status.Cause == message.InRollout
		return blamed && in != nil && in.origin != nil && in.origin.Version == process.Model
	}) == Never
}
