package cluster

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// A drawn repository's commits are played on a site several times, and only how late the ground hears of them differs.
//
//	HISTORIES=0-5000 go test -run DrawnCommits

// draftedApp is one app's file in a drawn repository. Its release is its name and version.
type draftedApp struct {
	name, needs                 string
	version                     int
	hooked, required, probation bool
	// flaw is a setting that makes it fail, if any.
	flaw string
}

func (a draftedApp) String() string {
	return fmt.Sprint(a.name, a.version, map[bool]string{true: "+hook"}[a.hooked], map[bool]string{true: "+required"}[a.required],
		map[bool]string{true: "+probation"}[a.probation], "(", a.needs, ")", a.flaw)
}

func (a draftedApp) intent() message.Intent {
	in := named(a.name, intent(0, fmt.Sprint(a.name, a.version)))
	in.Spec.Replicas, in.Required = 1, a.required
	if a.needs != "" {
		in.Spec.Needs = spec.Needs{a.needs: 0}
	}
	if !a.hooked {
		in = unhooked(in)
	}
	if a.probation { // it outlasts the next commit
		in.Spec.Rollout.Probation = spec.Duration(3 * time.Hour)
	}
	switch a.flaw {
	case "sick":
		in.Spec.Env["APP"] = "sick"
	case "hook":
		in.Spec.Env["HOOK"] = "fail"
	}
	return in
}

// drawCommits gives the files that each commit changes. The first installs all of them, and the second changes all.
func drawCommits(seed uint64) (commits [][]draftedApp) {
	random := rand.New(rand.NewPCG(seed, 6))
	oneIn := func(n int) bool { return random.IntN(n) == 0 }
	apps := []draftedApp{{name: "db"}, {name: "api", needs: "db"}, {name: web, needs: []string{"db", "api"}[random.IntN(2)]}}[:2+random.IntN(2)]
	for i := range apps {
		apps[i].hooked, apps[i].probation = oneIn(2), oneIn(4)
	}
	for number := range 3 + random.IntN(2) {
		var commit []draftedApp
		surely := random.IntN(len(apps))
		for i, app := range apps {
			if number > 1 && i != surely && !oneIn(4) {
				continue
			}
			app.version, app.required = number+1, number > 0 && oneIn(8)
			app.probation = app.probation && number > 0
			if number > 0 && oneIn(2*number+1) {
				app.flaw = "sick"
				if app.hooked && oneIn(3) {
					app.flaw = "hook"
				}
			}
			commit = append(commit, app)
		}
		commits = append(commits, commit)
	}
	return commits
}

// playCommits says what runs in the end, and whether a wait would call the last change a success.
// Bit N of heard is set if the ground has the site's report when it saves commit N.
func playCommits(t *testing.T, commits [][]draftedApp, heard int) string {
	s := newServed(t)
	for number, commit := range commits {
		if number == 1 || heard>>number&1 == 1 {
			s.ground.Hear("a", s.report)
		}
		var members []message.Intent
		for _, app := range commit {
			members = append(members, app.intent())
		}
		s.save(members...)
		s.deliver()
	}
	s.Run(6 * time.Hour)
	s.contact()
	var running []string
	for _, app := range commits[0] {
		for _, p := range s.instances(app.name) {
			running = append(running, p.Env["RELEASE"])
		}
	}
	files := map[string]draftedApp{}
	for _, app := range slices.Concat(commits...) {
		files[app.name] = app
	}
	isFlawed := func(app draftedApp) bool { return app.flaw != "" }
	isStale := func(app draftedApp) bool { return !slices.Contains(running, fmt.Sprint(app.name, app.version)) }
	if latest := slices.Collect(maps.Values(files)); !slices.ContainsFunc(latest, isFlawed) && slices.ContainsFunc(latest, isStale) {
		t.Errorf("%v\nwith reports %04b, every file is sound, but there run %v", commits, heard, running)
	}
	last, _ := s.ground.SavedBatch(uint64(len(commits)))
	succeeded := true
	for _, member := range last.Members {
		step, _ := s.ground.Step("a", member.App, member.Generation)
		succeeded = succeeded && (step.Outcome.State == message.Running || step.StoodAside())
	}
	return fmt.Sprintf("%v run, and the last change has succeeded: %v", running, succeeded)
}

func TestDrawnCommitsDoTheSameHoweverLateTheirReportsAre(t *testing.T) {
	t.Parallel()
	first, end := uint64(0), uint64(60)
	seeds := os.Getenv("HISTORIES")
	_, err := fmt.Sscanf(seeds, "%d-%d", &first, &end)
	if seeds != "" && err != nil {
		t.Fatalf("HISTORIES is %q, not FIRST-END", seeds)
	}
	for seed := first; seed < end; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			commits := drawCommits(seed)
			prompt := playCommits(t, commits, -1)
			for heard := 0; heard < 1<<len(commits)-4; heard += 4 {
				late := playCommits(t, commits, heard)
				if late != prompt {
					t.Fatalf("%v\nwith every report: %s\nwith reports %04b: %s", commits, prompt, heard, late)
				}
			}
		})
	}
}

// unheardUpgrade has upgraded db and web, and the ground knows nothing of that.
func unheardUpgrade(t *testing.T, db, user draftedApp) served {
	s := newServed(t)
	s.save(draftedApp{name: "db", version: 1}.intent(), draftedApp{name: web, needs: "db", version: 1}.intent())
	s.contact()
	db.name, db.version, user.name, user.needs, user.version = "db", 2, web, "db", 2
	s.save(db.intent(), user.intent())
	s.deliver()
	return s
}

func (s served) expectDB(release string, state message.State) {
	s.t.Helper()
	s.deliver()
	equal(s.t, "the database", fmt.Sprint(s.instances("db")[0].Env["RELEASE"], " ", s.statusOf("db").State), fmt.Sprint(release, " ", state))
}

func TestARepeatRestartsNothingAndRunsNoHook(t *testing.T) {
	t.Parallel()
	for _, probation := range []bool{false, true} {
		s := unheardUpgrade(t, draftedApp{hooked: true}, draftedApp{probation: probation})
		instance, hooks := s.instances("db")[0], len(s.hooks)
		s.save(draftedApp{name: web, needs: "db", version: 3}.intent())
		s.expectDB("db2", message.Running)
		s.wipeControllers()
		s.Run(time.Hour)
		equal(t, "its generation", s.statusOf("db").Generation, 3)
		equal(t, "its instance", s.instances("db")[0], instance)
		equal(t, "the hooks", len(s.hooks), hooks)
	}
}

func TestARepeatGoesBackOnlyWithAGroupThatHadNotPassed(t *testing.T) {
	t.Parallel()
	for _, onProbation := range []bool{false, true} {
		s := unheardUpgrade(t, draftedApp{}, draftedApp{probation: onProbation})
		s.save(draftedApp{name: web, needs: "db", version: 3, flaw: "sick"}.intent())
		if onProbation {
			s.expectDB("db1", message.Failed)
		} else {
			s.expectDB("db2", message.Running)
		}
	}
}

func TestARepeatRunsNoHookThatHasFailed(t *testing.T) {
	t.Parallel()
	s := unheardUpgrade(t, draftedApp{}, draftedApp{hooked: true, flaw: "hook"})
	s.save(draftedApp{name: "db", version: 3}.intent())
	s.expectDB("db3", message.Running)
	equal(t, "the hooks", len(s.hooks), 1)
}

func TestACommitToWhatAFailedAppNeedsTriesThatAppAgain(t *testing.T) {
	t.Parallel()
	s := unheardUpgrade(t, draftedApp{}, draftedApp{flaw: "sick"})
	s.contact()
	s.save(draftedApp{name: "db", version: 3}.intent())
	s.expectDB("db1", message.Failed)
	equal(t, "the starts of the user", s.startsOf("web2"), 2)
}

func TestARollbackUndoesADeployTogetherWithItsRepeats(t *testing.T) {
	t.Parallel()
	for _, heard := range []bool{false, true} {
		s := unheardUpgrade(t, draftedApp{}, draftedApp{})
		s.save(draftedApp{name: web, needs: "db", version: 3}.intent())
		s.deliver()
		if heard {
			s.contact()
		}
		back := lt.Act(api.Rollback, "a")
		back.App = "db"
		s.do(ledger.Command{Submit: &ledger.Submit{Submission: back}})
		s.expectDB("db1", message.Running)
	}
}

func TestUndoingAChangeLeavesWhatItRepeated(t *testing.T) {
	t.Parallel()
	for _, before := range []func(served){served.contact, served.deliver, func(served) {}} {
		s := unheardUpgrade(t, draftedApp{hooked: true}, draftedApp{})
		change := s.save(draftedApp{name: web, needs: "db", version: 3}.intent())
		before(s)
		s.undo(change, false)
		s.expectDB("db2", message.Running)
		s.expectRunning("web2")
		equal(t, "the hooks", len(s.hooks), 1)
	}
}

func TestAPauseOrACancellationStopsADeployWithItsRepeats(t *testing.T) {
	t.Parallel()
	steer := func(verb api.Verb, generation uint64) ledger.Command {
		return ledger.Command{Steer: &api.Steering{Verb: verb, App: "db", Generation: generation}}
	}
	cancel := ledger.Command{Submit: &ledger.Submit{Submission: api.Submission{Action: api.Cancel, App: "db", Targets: lt.On("a")}}}
	for _, order := range []ledger.Command{steer(api.Pause, 2), steer(api.Pause, 3), cancel} {
		s := newServed(t)
		for version := 1; version <= 2; version++ {
			if version > 1 {
				s.contact()
			}
			s.save(draftedApp{name: "db", version: version}.intent(), draftedApp{name: web, needs: "db", version: version}.intent())
		}
		s.save(draftedApp{name: web, needs: "db", version: 3}.intent())
		s.do(order)
		s.contact()
		equal(t, "the starts of the stopped release", s.startsOf("db2"), 0)
		if order.Steer != nil {
			s.do(steer(api.Resume, 0))
			s.expectDB("db2", message.Running)
			s.expectRunning("web3")
		}
	}
}

func TestARepeatOfWhatRunsIsNotCancelled(t *testing.T) {
	t.Parallel()
	s := unheardUpgrade(t, draftedApp{}, draftedApp{probation: true})
	s.ground.Hear("a", s.report)
	s.save(draftedApp{name: web, needs: "db", version: 3}.intent())
	refusal := s.ground.Submit(api.Submission{Action: api.Cancel, App: "db", Targets: lt.On("a")}).Refusal
	contains(t, fmt.Sprint(refusal), "rollback undoes one that has begun")
}

func TestAfterALossARepeatAnswersForTheHookThatItRepeats(t *testing.T) {
	t.Parallel()
	for flaw, want := range map[string]bool{"": true, "hook": false} {
		s := unheardUpgrade(t, draftedApp{hooked: true, probation: true, flaw: flaw}, draftedApp{})
		s.ground.Hear("a", s.report)
		s.save(draftedApp{name: web, needs: "db", version: 3}.intent())
		s.loseAllDisks()
		equal(t, "whether the commit runs", s.running() == "web3", want)
		equal(t, "the hooks", len(s.hooks), 1)
	}
}

func TestUndoingAChangeWaitsForNoRequiredRepeat(t *testing.T) {
	t.Parallel()
	for _, probation := range []bool{false, true} {
		s := unheardUpgrade(t, draftedApp{hooked: true, required: true}, draftedApp{probation: probation})
		s.undo(s.save(draftedApp{name: web, needs: "db", version: 3}.intent()), false)
		equal(t, "whether the release is still required", s.ground.Pair("a", "db").Newest().Required, true)
		s.contact()
		s.expectDB("db2", message.Running)
		s.expectRunning("web2")
		equal(t, "the generations that wait", len(s.statusOf("db").Waiting)+len(s.status().Waiting), 0)
		equal(t, "the hooks", len(s.hooks), 1)
	}
}
