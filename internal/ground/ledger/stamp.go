package ledger

import (
	"cmp"
	"slices"

	"lodestar/api"
	"lodestar/internal/platform/sorted"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// Code and its Files each belong to a commit: the last change that had both. That is named by the generation that it gave
// the code, or is 0 if there was none. Whichever is deployed alone joins the other's commit, and whatever
// goes back keeps its own. So if commits 1 and 2 have both, and the code is rolled back, it gets the last Files before 2.

// stampSearch bounds the steps that are read for one stamp.
const stampSearch = 32

// couple is an app and some Files that it uses, on one cluster, as a step of either is about to be saved.
type couple struct {
	ledger      *Ledger
	code, files *Pair
	now         int64
}

// stamp sets the Commits and the Stamp of a step that is about to join a pair, and runs a spec.
func stamp(l *Ledger, pair *Pair, step *Step, runs spec.App, submit Submit) *api.Error {
	if step.Origin == 0 {
		return nil
	}
	commits, with := map[string][]uint64{}, map[string]spec.Match{}
	for _, name := range runs.Uses {
		c := couple{l, pair, l.Pair(pair.Cluster, name), step.Saved}
		if c.files == nil {
			continue
		}
		commit, earlier := c.commitForCode(*step, submit)
		// The change may put the Files back too. It is judged whole when it is saved.
		triedAlone := submit.member.targets == nil && slices.Contains(submit.With, name)
		if earlier && !triedAlone {
			if refusal := c.checkHeld(commit); refusal != nil {
				return refusal
			}
		}
		commits[name] = []uint64{commit}
		with[name] = c.match(pair, c.files, commits[name], c.commitsOfFiles)
	}
	for _, user := range usersOf(l, pair, runs, submit) {
		c := couple{l, user, pair, step.Saved}
		own, tries := c.commitsForFiles(*step, submit)
		match := c.match(pair, user, own, func(code Step) []uint64 { return []uint64{c.commitOfCode(code)} })
		match.For = tries
		commits[user.App], with[user.App] = own, match
	}
	if len(with) > 0 {
		step.Commits, step.Stamp = commits, spec.Stamp{Generation: step.Generation, With: with}
	}
	return nil
}

// usersOf lists the apps that may run on a pair's Files. One that is being installed has no steps.
func usersOf(l *Ledger, files *Pair, runs spec.App, submit Submit) []*Pair {
	if !runs.IsFiles() {
		return nil
	}
	users := map[string]*Pair{}
	for _, name := range submit.member.usersOf(files) {
		users[name] = cmp.Or(l.Pair(files.Cluster, name), &Pair{Cluster: files.Cluster, App: name})
	}
	last := Step{}
	if len(files.Steps) > 0 {
		last = files.Newest()
	}
	for _, pair := range files.site.Pairs() {
		uses := func(step Step) bool {
			if step.Commits[files.App] != nil {
				return true
			}
			return step.Needs && slices.Contains(l.OriginOf(pair.Cluster, pair.App, step).SpecOn(pair.Cluster).Uses, files.App)
		}
		if pair.App != files.App && (last.Commits[pair.App] != nil && !pair.Removed() || slices.ContainsFunc(pair.Steps, uses)) {
			users[pair.App] = pair
		}
	}
	return sorted.Values(users)
}

// usersOf lists the apps that the batch deploys to a cluster, and that use some Files there.
func (m membership) usersOf(files *Pair) (users []string) {
	for _, submit := range m.all {
		deploy := &submit.Submission
		if deploy.Action == api.Deploy && slices.Contains(deploy.Spec.Uses, files.App) && m.targets[Change{Cluster: files.Cluster, App: deploy.App}] {
			users = append(users, deploy.App)
		}
	}
	return users
}

// commitForCode is for a new step. earlier is set if that is a deploy of code from another commit than its Files'.
func (c couple) commitForCode(step Step, submit Submit) (commit uint64, earlier bool) {
	if step.Action != api.Deploy || step.Hotfix != nil {
		deploy, _ := c.ledger.Step(c.code.Cluster, c.code.App, cmp.Or(step.Base, step.Origin))
		return c.commitOfCode(deploy), false
	}
	newest := c.commitsOfFiles(c.files.Newest())
	lastSaved := c.find(c.code, func(s Step) bool { return s.Hotfix == nil })
	if submit.member.changes(c.files) && newest[0] > lastSaved.Generation { // they have just opened one
		return newest[0], false
	}
	// Code that awaits Files which have failed is for those, and begins only once they are mended.
	awaited, _ := c.ledger.Step(c.files.Cluster, c.files.App, step.Ties.Awaits[c.files.App])
	files := c.commitsOfFiles(c.standing(c.files))
	if c.files.turnedBack(awaited) && awaited.Origin == c.files.Newest().Origin {
		files = newest
	}
	same := c.find(c.code, func(s Step) bool { return s.Release == step.Release && !s.isFollowedBy(step) })
	if same.Origin == 0 {
		return files[0], false
	}
	commit = c.commitOfCode(same)
	return commit, len(step.Lacks) > 0 && !slices.Contains(files, commit)
}

// commitsForFiles is for a new step. tries is its spec.Match.For.
func (c couple) commitsForFiles(step Step, submit Submit) (commits []uint64, tries uint64) {
	code := c.standing(c.code)
	current := c.commitOfCode(code)
	if step.Action != api.Deploy {
		deploy, _ := c.ledger.Step(c.files.Cluster, c.files.App, step.Origin)
		commits = c.commitsOfFiles(deploy)
		if returnsUnnamed(c.code) {
			return commits, 0
		}
		return withLater(current, commits), 0
	}
	last := c.find(c.files, func(Step) bool { return true })
	switch {
	case submit.member.change != 0 && last.Action == api.Deploy && last.Release == step.Release: // they are only sent again
		return c.commitsOfFiles(last), 0
	case slices.Contains(submit.member.usersOf(c.files), c.code.App):
		return []uint64{cmp.Or(step.Ties.Group[c.code.App], c.ledger.nextGeneration(c.code.App))}, 0
	}
	commits = []uint64{current}
	if newest := c.code.Newest(); c.code.turnedBack(newest) && newest.Origin != 0 { // they may be its mend
		commits = append(commits, c.commitOfCode(newest))
	}
	return slices.Compact(commits), code.Generation
}

// withLater is for Files that go back. Later code that stays is given them too. Earlier code is not: it has gone back further.
func withLater(code uint64, commits []uint64) []uint64 {
	if code < slices.Min(commits) {
		return commits
	}
	others := slices.DeleteFunc(slices.Clone(commits), func(commit uint64) bool { return commit == code })
	return append([]uint64{code}, others...)
}

// returnsUnnamed reports whether a pair is going back to a release that its cluster chooses, and has yet to report.
func returnsUnnamed(pair *Pair) bool {
	return len(pair.Steps) > 0 && pair.Newest().LastGood && !pair.Newest().ChangesSettings() && !pair.Begun(pair.Newest())
}

// find gives the newest of a pair's recent steps that matches, if any does.
func (c couple) find(pair *Pair, matches func(Step) bool) Step {
	if len(pair.Steps) == 0 {
		return Step{}
	}
	read := 0
	for step := range c.ledger.past(pair) {
		if matches(step) {
			return step
		}
		read++
		if read == stampSearch {
			break
		}
	}
	return Step{}
}

// standing is the step whose release a pair's cluster will run, unless that fails.
func (c couple) standing(pair *Pair) Step {
	newest := c.find(pair, func(s Step) bool {
		returnsLater := s.Action != api.Deploy && (s.Paused || s.NotBefore > c.now)
		return !s.Removes() && !s.ChangesSettings() && !returnsLater
	})
	if newest.LastGood && pair.Begun(newest) {
		if running, known := c.ledger.reportedRunning(pair); known {
			return running
		}
	}
	if newest.Origin != 0 && !pair.turnedBack(newest) && newest.Outcome.State != message.Superseded {
		return newest
	}
	ran := c.find(pair, func(s Step) bool {
		return s.Origin != 0 && s.ran() && !pair.turnedBack(s) && !slices.Contains(newest.Undone, s.Generation)
	})
	if ran.Origin != 0 {
		return ran
	}
	return c.find(pair, func(s Step) bool { return s.Origin != 0 })
}

// match says which of another pair's steps share one of some commits with a new step. It goes on from the last that said so.
func (c couple) match(own, other *Pair, commits []uint64, commitsOf func(Step) []uint64) spec.Match {
	if len(other.Steps) == 0 {
		return spec.Match{}
	}
	known := c.find(own, func(s Step) bool { return slices.Equal(s.Commits[other.App], commits) }).Stamp.With[other.App]
	var unread []Step
	c.find(other, func(s Step) bool {
		if s.Origin != 0 && s.Generation > known.Through {
			unread = append(unread, s)
		}
		return s.Generation <= known.Through
	})
	match, from := spec.Match{Through: other.Newest().Generation, Apart: known.Apart}, known.Through+1
	for i, step := range slices.Backward(unread) {
		through := match.Through
		if i > 0 {
			through = unread[i-1].Generation - 1
		}
		if !slices.ContainsFunc(commitsOf(step), func(commit uint64) bool { return slices.Contains(commits, commit) }) {
			match.Apart = match.Apart.With(from, through)
		}
		from = through + 1
	}
	return match
}

// checkHeld refuses a deploy of earlier code unless its cluster has the last Files of that code's commit. No step would send them.
func (c couple) checkHeld(commit uint64) *api.Error {
	own := c.find(c.files, func(s Step) bool {
		return s.Origin != 0 && !c.files.turnedBack(s) && slices.Contains(c.commitsOfFiles(s), commit)
	})
	if holding, _ := c.files.Holding(own.Release); holding.Whole {
		return nil
	}
	return api.Errorf(api.Conflict, "this is earlier code of %s, and %s is not known to have the files of %s that went with it; put those back too",
		c.code.App, c.code.Cluster, c.files.App)
}
