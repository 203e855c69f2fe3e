package status

import (
	"regexp"
	"slices"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/protocol/spec"
)

// A cluster words its notes once, for every reader, and one app's note may name another: the owner of a port, a user
// of Files, a partner in a change. So every such text passes a veil, whichever release wrote it and whatever it says.

// anotherApp stands for the name of an app that the reader may not see.
const anotherApp = "another app"

var word = regexp.MustCompile(`[\w-]+`)

// A veil is the names that a caller must not read. It is safe for concurrent use.
type veil map[string]bool

// over replaces those names in a text.
func (hidden veil) over(text string) string {
	if len(hidden) == 0 {
		return text
	}
	return word.ReplaceAllStringFunc(text, func(name string) string {
		if hidden[name] {
			return anotherApp
		}
		return name
	})
}

// veilOn hides the apps of some clusters that the caller may not see there.
func (v View) veilOn(clusters ...string) veil {
	hidden := veil{}
	for _, cluster := range clusters {
		site := v.Ledger.Site(cluster)
		if site == nil || v.caller.MayAll(api.Viewer, cluster) {
			continue
		}
		for _, pair := range slices.Concat(site.Pairs(), v.Ledger.Unrecorded(cluster)) {
			if pair.App != spec.SelfApp && !v.sees(pair.App, cluster) {
				hidden[pair.App] = true
			}
		}
	}
	return hidden
}

// veiled is a text about an app, or a whole cluster, as the caller may read it.
// The apps that this one's own file names are no secret from its viewers.
func (v View) veiled(text, app, cluster string) string {
	if text == "" || v.caller.MayAll(api.Viewer, cluster) {
		return text
	}
	hidden := v.veilOn(cluster)
	if pair := v.Ledger.Pair(cluster, app); pair != nil && hidden.over(text) != text {
		for _, step := range pair.Steps {
			own := v.specOf(pair, step, ledger.Generation{})
			source, _ := own.Restore.Source()
			delete(hidden, source)
			for name := range own.AllNeeds() {
				delete(hidden, name)
			}
		}
	}
	return hidden.over(text)
}

// Veiled is a row without the names of the apps that the caller may not see. It changes nothing that the given row points to.
func (v View) Veiled(row api.Status) api.Status {
	if v.caller.MayAll(api.Viewer, row.Cluster) {
		return row
	}
	texts := []*string{&row.Pending, &row.Verdict.Cause}
	if row.Observed != nil {
		seen := new(*row.Observed)
		row.Observed, texts = seen, append(texts, &seen.Reason)
		if seen.Runs != nil {
			seen.Runs = new(*seen.Runs)
			texts = append(texts, &seen.Runs.Reason)
		}
		if seen.Restarts != nil {
			seen.Restarts = new(*seen.Restarts)
			texts = append(texts, &seen.Restarts.Reason)
		}
		if seen.Probation != nil {
			seen.Probation = new(*seen.Probation)
			texts = append(texts, &seen.Probation.Waits)
		}
	}
	for _, text := range texts {
		*text = v.veiled(*text, row.App, row.Cluster)
	}
	row.Wait = rewritten(row.Wait, func(text string) string { return v.veiled(text, row.App, row.Cluster) })
	return row
}

// rewritten is a copy of a wait, with each text that may name an app passed through a function.
func rewritten(wait *api.Wait, rewrite func(string) string) *api.Wait {
	if wait == nil {
		return nil
	}
	own := *wait
	own.App, own.Detail, own.Also = rewrite(own.App), rewrite(own.Detail), rewritten(own.Also, rewrite)
	return &own
}

// VeiledProblems is a copy of a cluster's problems, as the caller may read them.
func (v View) VeiledProblems(cluster string, problems []string) []string {
	problems = slices.Clone(problems)
	for i, problem := range problems {
		problems[i] = v.veiled(problem, "", cluster)
	}
	return problems
}

// mayReadLogs reports whether the logs that came with a step's note are for the caller. Files
// run nothing, so theirs are those of the user that the note names.
func (v View) mayReadLogs(app, cluster string, step ledger.Step, note string) bool {
	steps := []ledger.Step{step}
	if pair := v.Ledger.Pair(cluster, app); pair != nil && step.Origin == 0 { // a return to the last good release has no spec
		steps = pair.Steps
	}
	isFiles := func(step ledger.Step) bool { return v.Ledger.OriginOf(cluster, app, step).Spec.IsFiles() }
	if v.caller.MayAll(api.Viewer, cluster) || !slices.ContainsFunc(steps, isFiles) {
		return true
	}
	isUser := func(name string) bool { return name != app && v.Ledger.Pair(cluster, name) != nil }
	users := slices.DeleteFunc(word.FindAllString(note, -1), func(name string) bool { return !isUser(name) })
	return len(users) > 0 && !slices.ContainsFunc(users, func(user string) bool { return !v.sees(user, cluster) })
}
