package cluster

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// repository draws what a team does to an app and its model, through a real ledger. It reads no stamp.
// It keeps, for each release, the commits of both to which the operator's commands have joined it.
type repository struct {
	served
	random  *rand.Rand
	names   map[digest.Sum]string
	commits map[digest.Sum][]int
	// deploys has each app's, the newest last.
	deploys         map[string][]message.Intent
	commit, checked int
	change          uint64
	story           []string
}

func TestDrawnCommitsStartCodeOnlyOnItsOwnFiles(t *testing.T) {
	t.Parallel()
	first, end := uint64(0), uint64(60)
	seeds := os.Getenv("HISTORIES")
	if _, err := fmt.Sscanf(seeds, "%d-%d", &first, &end); seeds != "" && err != nil {
		t.Fatalf("HISTORIES is %q, not FIRST-END", seeds)
	}
	for seed := first; seed < end; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := &repository{
				served: newServed(t), random: rand.New(rand.NewPCG(seed, 5)),
				names: map[digest.Sum]string{}, commits: map[digest.Sum][]int{}, deploys: map[string][]message.Intent{},
			}
			defer func() { t.Log(strings.Join(r.story, "\n")) }()
			r.apply(r.newFiles(), r.newCode(true))
			if seed%2 == 1 { // a user that never changes takes any Files, and judges them
				r.save(named("other", codeFor("other")))
			}
			if seed%3 == 2 {
				r.beginUnstamped()
			}
			r.change = 0 // its undoing would leave nothing to pair
			r.contact()
			for range 14 {
				r.command()
				r.weather()
				r.checkStarts()
			}
			r.contact()
			r.checkRest()
			files, code := r.newFiles(), r.newCode(true)
			r.note("a last commit", r.submit(true, true, files, code))
			r.join(files, code)
			r.contact()
			r.contact()
			r.checkStarts()
			r.expectRunning(strings.TrimSpace(strings.Repeat(r.names[code.Release]+" ", 3)))
			r.checkRest()
			for _, p := range r.instances("other") {
				equal(t, "the other user's Files", r.names[p.Spec.Used[model]], r.names[files.Release])
			}
		})
	}
}

// beginUnstamped runs the first generations as release 3.1 would have saved them.
func (r *repository) beginUnstamped() {
	for range 1 + r.random.IntN(4) {
		r.ground.Unstamp()
		r.contact()
		r.ground.Now = r.ground.Now.Add(time.Hour)
		switch r.random.IntN(4) {
		case 0:
			r.alone(r.newFiles(), web)
		case 1:
			r.alone(r.newCode(true), model)
		default:
			r.apply(r.newFiles(), r.newCode(true))
		}
	}
	r.ground.Unstamp()
	r.ground.Now = r.ground.Now.Add(time.Hour)
	r.note("  so far with no stamps")
}

func (r *repository) note(what ...any) {
	r.story = append(r.story, strings.TrimSpace(fmt.Sprintln(what...)))
}

func (r *repository) chance(p float64) bool { return r.random.Float64() < p }

func (r *repository) name(prefix string) string {
	name := fmt.Sprint(prefix, len(r.names))
	r.names[releaseOf(name)] = name
	return name
}

func (r *repository) newFiles() message.Intent { return filesOf(model, 0, r.name("m")) }

func (r *repository) newCode(sound bool) message.Intent {
	if !sound && r.chance(0.2) {
		return codeFor(r.name("sick"), "APP=sick")
	}
	code := codeFor(r.name("c"))
	code.Required = !sound && r.chance(0.1)
	if !sound && r.chance(0.2) {
		code.Spec.Rollout.Probation = spec.Duration(3 * time.Hour)
	}
	return code
}

func (r *repository) earlier(app string) message.Intent {
	deploy := r.deploys[app][r.random.IntN(len(r.deploys[app]))]
	deploy.Required = false
	return deploy
}

// submit saves some deploys as a change, or else the one by hand.
func (r *repository) submit(change, abandon bool, members ...message.Intent) *api.Error {
	var batch ledger.Batch
	for _, member := range members {
		deploy := lt.Deploy(0, "a")
		deploy.App, deploy.Release, deploy.Spec, deploy.Required, deploy.Abandon = member.App, member.Release, member.Spec, member.Required, abandon
		if member.App == web && len(r.deploys[web]) > 0 && r.chance(0.15) {
			deploy.Hotfix = &api.Hotfix{}
			r.note("with a hotfix of settings:")
		}
		batch.Submits = append(batch.Submits, ledger.Submit{Submission: deploy, Measure: ledger.Measure{Size: 1}})
		if change {
			batch.Submits[len(batch.Submits)-1].Described = member.Spec.Uses
		}
	}
	command := ledger.Command{Caller: &lt.Admin, Batch: &batch}
	if !change {
		command = ledger.Command{Caller: &lt.Admin, Submit: &batch.Submits[0]}
	}
	result := r.ground.Do(command)
	if result.Refusal != nil {
		return result.Refusal
	}
	for _, member := range members {
		r.deploys[member.App] = append(r.deploys[member.App], member)
	}
	if change {
		r.change = result.Number
	}
	return nil
}

func (r *repository) describe(member message.Intent) string {
	return fmt.Sprint(r.names[member.Release], map[bool]string{true: " required"}[member.Required], map[bool]string{true: " probation"}[member.Spec.Rollout.Probation > 0])
}

// apply commits both. Files that it only sends again have not changed with the code.
func (r *repository) apply(files, code message.Intent) {
	again := len(r.deploys[model]) > 0 && r.ground.Pair("a", model).Newest().Action == api.Deploy && r.ground.Pair("a", model).Newest().Release == files.Release
	refusal := r.submit(true, false, files, code)
	r.note("apply", r.describe(files), r.describe(code), refusal)
	if refusal == nil && !again {
		r.join(files, code)
	} else if refusal == nil && r.commits[code.Release] == nil {
		r.commits[code.Release] = slices.Clone(r.commits[files.Release])
	}
}

func (r *repository) join(files, code message.Intent) {
	r.commit++
	for _, release := range []digest.Sum{files.Release, code.Release} {
		r.commits[release] = append(r.commits[release], r.commit)
	}
}

// wanted lists the commits of what the operator takes an app to run: its newest generation, or what the cluster was last heard to run instead.
func (r *repository) wanted(app string) []int {
	pair := r.ground.Pair("a", app)
	newest := pair.Newest()
	commits := slices.Clone(r.commits[newest.Release])
	if newest.Release.IsZero() || newest.Outcome.State == message.Failed || pair.Reported().Reverting {
		for release := range r.names {
			if release.Short() == pair.Reported().Release {
				commits = append(commits, r.commits[release]...)
			}
		}
		for _, step := range pair.Steps {
			if step.Outcome.State != message.Failed {
				commits = append(commits, r.commits[step.Release]...)
			}
		}
	}
	return commits
}

// alone deploys one app. Earlier code keeps its commits, and anything else joins the other app's.
func (r *repository) alone(member message.Intent, other string) {
	change := r.chance(0.5)
	refusal := r.submit(change, false, member)
	r.note(map[bool]string{true: "apply", false: "deploy"}[change], r.describe(member), refusal)
	if refusal == nil && (member.App == model || r.commits[member.Release] == nil) {
		r.commits[member.Release] = append(r.commits[member.Release], r.wanted(other)...)
	}
}

func (r *repository) act(submission api.Submission) {
	refusal := r.ground.Do(ledger.Command{Caller: &lt.Admin, Submit: &ledger.Submit{Submission: submission}}).Refusal
	r.note(submission.Action, submission.App, "to", submission.To, "last good", submission.LastGood, "is", r.names[r.ground.Pair("a", submission.App).Newest().Release], refusal)
	if refusal == nil && submission.App == model && submission.Action != api.Cancel {
		r.filesWentBack()
	}
}

// filesWentBack gives them to the code that stays, unless that is from before them.
func (r *repository) filesWentBack() {
	if release := r.ground.Pair("a", model).Newest().Release; !release.IsZero() {
		own := slices.Min(r.commits[release])
		r.commits[release] = append(r.commits[release], slices.DeleteFunc(r.wanted(web), func(commit int) bool { return commit < own })...)
	}
}

func (r *repository) undoLast() {
	submissions, refusal := r.ground.Undoing(lt.Admin, api.Undo{Change: r.change}, "")
	batch := ledger.Batch{Undoes: r.change}
	for _, submission := range submissions {
		batch.Submits = append(batch.Submits, ledger.Submit{Submission: submission})
	}
	if refusal == nil {
		refusal = r.ground.Do(ledger.Command{Caller: &lt.Admin, Batch: &batch}).Refusal
	}
	r.note("undo is", r.names[r.ground.Pair("a", model).Newest().Release], r.names[r.ground.Pair("a", web).Newest().Release], refusal)
	if refusal == nil && slices.ContainsFunc(submissions, func(s api.Submission) bool { return s.App == model }) {
		r.filesWentBack()
	}
}

func (r *repository) command() {
	back := lt.Act(api.Rollback, "a")
	back.App = []string{web, web, model}[r.random.IntN(3)]
	switch r.random.IntN(14) {
	case 0, 1, 2:
		r.apply(r.newFiles(), r.newCode(false))
	case 3:
		r.alone(r.newCode(false), model)
	case 4, 5:
		r.alone(r.newFiles(), web)
	case 6:
		r.alone(r.earlier(web), model)
	case 7:
		r.apply(r.earlier(model), r.earlier(web))
	case 8:
		back.LastGood = r.chance(0.3)
		r.act(back)
	case 9:
		back.To = 1 + r.random.Uint64N(r.ground.Latest(back.App))
		r.act(back)
	case 10:
		back.Action = api.Cancel
		r.act(back)
	case 11, 12:
		r.undoLast()
	case 13:
		back.App, back.Hotfix = web, &api.Hotfix{}
		r.act(back)
	}
}

// weather lets a part of what waits arrive, is heard or not, and may lose disks.
func (r *repository) weather() {
	switch roll := r.random.IntN(12); {
	case roll < 4:
		r.contact()
		r.note("  contact")
	case roll < 7:
		app := []string{web, model, ""}[roll-4]
		for _, pair := range r.ground.Site("a").Pairs() {
			for _, step := range pair.Shipped() {
				if pair.App != app {
					r.send(r.ground.IntentToSend(pair, *step))
					r.build(step.Release)
				}
			}
		}
		r.Run([]time.Duration{20 * time.Second, time.Hour}[r.random.IntN(2)])
		r.note("  unheard, all arrives but", app)
	default:
		return
	}
	switch r.random.IntN(10) {
	case 0:
		r.note("  the controllers are wiped")
		r.wipeControllers()
		r.Run(time.Hour)
	case 1:
		r.note("  all disks are lost")
		r.loseAllDisks()
	}
	for _, app := range []string{model, web} {
		status := r.statusOf(app)
		r.note("   ", app, status.Generation, status.State, status.Note, status.Waiting)
	}
	for _, p := range r.instances(web) {
		r.story[len(r.story)-1] += fmt.Sprint(" ", r.names[p.Release], "/", r.names[p.Spec.Used[model]])
	}
}

func (r *repository) together(code, files digest.Sum) bool {
	return slices.ContainsFunc(r.commits[code], func(commit int) bool { return slices.Contains(r.commits[files], commit) })
}

func (r *repository) checkStarts() {
	for _, p := range r.starts[r.checked:] {
		if code, files := p.Release, p.Spec.Used[model]; p.App == web && !r.together(code, files) {
			r.t.Fatalf("generation %d started %s, of commits %v, on %s, of %v", p.Generation, r.names[code], r.commits[code], r.names[files], r.commits[files])
		}
	}
	r.checked = len(r.starts)
}

// checkRest demands that status say so, if the app is down or has other Files than theirs.
func (r *repository) checkRest() {
	code, files := r.statusOf(web), r.statusOf(model)
	if len(r.instances(web)) == 0 && code.Note == "" && len(code.Waiting) == 0 {
		r.t.Fatalf("the app is down, and its status is %+v", code)
	}
	for _, p := range r.instances(web) {
		if p.Spec.Used[model].Short() != files.Release && code.State == message.Running && code.Note == "" && !files.Stuck {
			r.t.Fatalf("it has %s; its status is %+v, and that of the Files %+v", r.names[p.Spec.Used[model]], code, files)
		}
	}
	if files.State == message.RollingOut && !files.Stuck {
		r.t.Fatalf("the Files roll out for ever: %+v", files)
	}
}
