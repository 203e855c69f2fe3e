package cluster

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// served is a site whose intents are made by a real ledger, since the ties of a commit depend on those before it.
type served struct {
	*rig
	ground *lt.Fixture
}

func newServed(t *testing.T) served { return served{newSite(t, 1, 3), lt.New()} }

// save makes one change of some intents' releases and specs.
func (s served) save(members ...message.Intent) uint64 {
	s.t.Helper()
	var batch ledger.Batch
	for _, member := range members {
		deploy := lt.Deploy(0, "a")
		deploy.App, deploy.Release, deploy.Spec, deploy.Required = member.App, member.Release, member.Spec, member.Required
		needed := slices.AppendSeq(slices.Clone(member.Spec.Uses), maps.Keys(member.Spec.Needs))
		batch.Submits = append(batch.Submits, ledger.Submit{Submission: deploy, Described: needed, Measure: ledger.Measure{Size: 1}})
	}
	return s.do(ledger.Command{Batch: &batch})
}

func (s served) do(command ledger.Command) uint64 {
	s.t.Helper()
	command.Caller = &lt.Admin
	result := s.ground.Do(command)
	if result.Refusal != nil {
		s.t.Fatal(result.Refusal)
	}
	return result.Number
}

func (s served) undo(change uint64, abandon bool) {
	s.t.Helper()
	submissions, _ := s.ground.Undoing(lt.Admin, api.Undo{Change: change, Abandon: abandon}, "")
	batch := ledger.Batch{Undoes: change}
	for _, submission := range submissions {
		batch.Submits = append(batch.Submits, ledger.Submit{Submission: submission})
	}
	s.do(ledger.Command{Batch: &batch})
}

func (s served) prune(apps ...string) {
	s.t.Helper()
	var batch ledger.Batch
	for _, app := range apps {
		batch.Submits = append(batch.Submits, ledger.Submit{Submission: api.Submission{Action: api.Remove, App: app, Targets: lt.On("a")}})
	}
	s.do(ledger.Command{Batch: &batch})
}

// deliver sends all that waits, and lets it run unheard.
func (s served) deliver() {
	for _, pair := range s.ground.Site("a").Pairs() {
		for _, step := range pair.Shipped() {
			s.send(s.ground.IntentToSend(pair, *step))
			s.build(step.Release)
		}
		for _, step := range s.ground.Missing(pair) {
			s.build(step.Release)
		}
	}
	s.Run(2 * time.Hour)
}

// contact is two round trips.
func (s served) contact() {
	for range 2 {
		s.deliver()
		s.ground.Hear("a", s.report)
	}
}

func (s served) loseAllDisks() {
	s.t.Helper()
	s.powerCut()
	for _, m := range s.members {
		m.wipe()
	}
	s.epochRequest = message.EpochRequest{}
	s.startAll()
	s.await("a request for an epoch", func() bool { return s.epochRequest.Nonce != 0 })
	s.ground.Do(s.ground.EpochRequestCommand(&ledger.Heard[message.EpochRequest]{Cluster: "a", Body: s.epochRequest}))
	s.tell(message.KindEpoch, s.ground.Epoch(s.ground.Site("a"), s.ground.Site("a").Offers[0]))
	s.Run(time.Hour)
	s.epochRequest = message.EpochRequest{}
	s.contact()
}

func codeFor(release string, settings ...string) message.Intent {
	return using(unhooked(intent(0, release, settings...)), model)
}

func named(name string, in message.Intent) message.Intent {
	in.App = name
	return in
}

// migrated is one version of a migration, and of the code that needs it.
func migrated(version uint64) (migration, code message.Intent) {
	code = unhooked(intent(0, fmt.Sprint(version)))
	code.Spec.Needs = spec.Needs{"schema": 0}
	return named("schema", job(version, "")), code
}

func TestOldCodeGetsNoLaterFilesOnceItsOwnAreLost(t *testing.T) {
	t.Parallel()
	s := newServed(t)
	for _, release := range []string{"m1", "m2"} {
		s.save(filesOf(model, 0, release), codeFor(release))
		s.contact()
	}
	s.loseAllDisks()
	s.expectRunning("m2 m2 m2")
	back := lt.Act(api.Rollback, "a")
	back.App = web
	s.do(ledger.Command{Submit: &ledger.Submit{Submission: back}})
	s.contact()
	s.expectRunning("m2 m2 m2")
	equal(t, "whether status gives the way out", strings.Contains(s.statusOf(web).Note, "roll those back too"), true)
	back.App = model
	s.do(ledger.Command{Submit: &ledger.Submit{Submission: back}})
	s.contact()
	s.expectRunning("m1 m1 m1")
	equal(t, "their Files", s.models(), "m1 m1 m1")
}

func TestCodeThatIsRevertedAfterItsCommitFailedKeepsItsOwnFiles(t *testing.T) {
	t.Parallel()
	s := newServed(t)
	s.save(filesOf(model, 0, "m1"), codeFor("m1"))
	s.contact()
	s.save(filesOf(model, 0, "m2"), codeFor("m2", "APP=sick"))
	s.contact()
	equal(t, "the Files' state", s.statusOf(model).State, message.Failed)
	s.save(filesOf(model, 0, "m2"), codeFor("m1")) // apply sends again what failed only with its group
	s.contact()
	s.expectRunning("m1 m1 m1")
	equal(t, "their Files", s.models(), "m1 m1 m1")
	equal(t, "the code's state", [2]any{s.statusOf(web).Generation, s.statusOf(web).State}, [2]any{uint64(3), message.Running})
	s.save(codeFor("mended"))
	s.contact()
	s.expectRunning("mended mended mended")
	equal(t, "their Files", s.models(), "m2 m2 m2")
}

func TestTheNextCommitFreesAMigrationWhoseUndoIsUnreported(t *testing.T) {
	t.Parallel()
	for _, hasRun := range []bool{false, true} {
		s := newServed(t)
		migration, code := migrated(1)
		s.save(migration, named("api", code), code)
		s.contact()
		migration, code = migrated(2)
		undone := s.save(migration, named("api", code))
		if hasRun {
			s.deliver()
		}
		s.undo(undone, false)
		s.deliver()
		s.save(code)
		s.deliver()
		s.expectRunning("2 2 2")
		equal(t, "the migrations that have run", len(s.hooks), 2)
	}
}

func TestAnUndoneRequiredMigrationRunsUnlessTheUndoWaivesIt(t *testing.T) {
	t.Parallel()
	for _, abandon := range []bool{false, true} {
		s := newServed(t)
		s.save(migrated(1))
		s.contact()
		migration, code := migrated(2)
		migration.Required = true
		s.undo(s.save(migration, code), abandon)
		s.contact()
		equal(t, "the migrations that have run", len(s.hooks), 1)
		s.save(migrated(3))
		s.contact()
		s.expectRunning("3 3 3")
		equal(t, "whether the undone one ran", slices.ContainsFunc(s.hooks, func(p *program) bool { return p.Generation == 2 }), !abandon)
	}
}

func TestAPrunedAppReturnsFromAnUndoOnlyWhileItsUserNeedsIt(t *testing.T) {
	t.Parallel()
	for user, want := range map[string]string{"APP=sound": "", "APP=sick": "1 1 1"} {
		s := newServed(t)
		front := named("front", unhooked(intent(0, "f1")))
		front.Spec.Needs = spec.Needs{web: 0}
		s.save(unhooked(intent(0, "1")), front)
		s.contact()
		s.save(named("front", unhooked(intent(0, "f2", user))))
		s.prune(web)
		s.deliver()
		again := s.save(unhooked(intent(0, "3")))
		s.deliver()
		s.expectRunning("3 3 3")
		before := len(s.starts)
		s.undo(again, false)
		pair := s.ground.Pair("a", web)
		s.send(s.ground.IntentToSend(pair, *pair.Shipped()[0]))
		s.build(pair.Shipped()[0].Release)
		s.Run(time.Hour)
		s.contact()
		s.expectRunning(want)
		equal(t, "whether anything started", len(s.starts) > before, want != "")
		s.save(named("front", unhooked(intent(0, "f3"))))
		s.contact()
		equal(t, "its state once nothing needs it", s.statusOf(web).State, message.Removed)
	}
}

func TestAWaivedGenerationDoesNotStartWithAnothersMigration(t *testing.T) {
	t.Parallel()
	s := newServed(t)
	apply := func(version uint64) {
		migration, code := migrated(version)
		code.Required = version == 2
		s.save(migration, named("api", code), code)
		s.contact()
	}
	apply(1)
	s.holdAll("docking")
	apply(2)
	apply(1)
	waiver, refusal := s.ground.Pin(lt.Admin, api.Steering{Verb: api.Waive, App: web, Targets: lt.On("a")})
	equal(t, "the refusal", refusal, nil)
	s.do(waiver)
	s.contact()
	s.holdAll("")
	s.contact()
	s.expectRunning("1 1 1")
	started := slices.ContainsFunc(s.starts, func(p *program) bool { return p.App == web && p.Generation == 2 })
	equal(t, "whether the waived generation started", started, false)
	equal(t, "whether the other required one did", slices.ContainsFunc(s.starts, func(p *program) bool { return p.App == "api" && p.Generation == 2 }), true)
}

func TestTheUndoOfAWaitingRevertLetsItsCommitRun(t *testing.T) {
	t.Parallel()
	s := newServed(t)
	s.save(filesOf(model, 0, "m1"), codeFor("old"))
	s.contact()
	s.save(filesOf(model, 0, "m2"), codeFor("new"))
	s.undo(s.save(codeFor("old")), false)
	s.contact()
	equal(t, "what runs", s.running()+", "+s.models(), "new new new, m2 m2 m2")
}

func TestTheUndoOfALaterUserStrandsNoMigration(t *testing.T) {
	t.Parallel()
	for _, pruned := range []bool{false, true} {
		s := newServed(t)
		migration, code := migrated(1)
		s.save(migration, named("api", code), named("later", code), code)
		s.contact()
		migration, code = migrated(2)
		if pruned {
			s.save(migration, named("api", code), code)
			s.prune("api")
		} else {
			s.undo(s.save(migration, code), false)
		}
		if s.undo(s.save(named("later", code)), false); !pruned {
			s.do(ledger.Command{Submit: &ledger.Submit{Submission: api.Submission{Action: api.Rollback, App: web, Targets: lt.On("a"), To: 2}}})
		}
		s.contact()
		equal(t, "what runs", s.running(), "2 2 2")
	}
}

func TestAnUndoPrunesAChainAgain(t *testing.T) {
	t.Parallel()
	s, chain := newServed(t), func(release string) []message.Intent {
		middle := named("middle", unhooked(intent(0, release)))
		middle.Spec.Needs = spec.Needs{web: 0}
		return []message.Intent{unhooked(intent(0, release)), middle}
	}
	front := named("front", unhooked(intent(0, "f1")))
	front.Spec.Needs = spec.Needs{"middle": 0}
	s.save(append(chain("1"), front)...)
	s.contact()
	s.save(named("front", unhooked(intent(0, "f2"))))
	s.prune("middle", web)
	s.undo(s.save(chain("3")...), false)
	s.contact()
	equal(t, "the state of its last app", s.statusOf(web).State, message.Removed)
}
