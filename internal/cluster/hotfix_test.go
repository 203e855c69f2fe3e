package cluster

import (
	"slices"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// onRunning is the first generation of a hotfix whose file has a command, a hook and a need that only the new release can have.
func onRunning(generation uint64, settings ...string) message.Intent {
	fix := intent(generation, "", settings...)
	fix.Release, fix.LastGood, fix.Hotfix = digest.Sum{}, true, &message.Hotfix{}
	fix.Spec.Command, fix.Spec.Hooks.BeforeRollout, fix.Spec.Needs = []string{"./new"}, []string{"./new-hook"}, map[string]uint64{"db": 7}
	return fix
}

func TestAHotfixPutsItsSettingsOnWhateverRuns(t *testing.T) {
	t.Parallel()
	for _, running := range []string{"a", "b"} {
		s := newSite(t, 1, 3)
		s.install(intent(1, "a"))
		if s.send(intent(2, "b")); running == "b" {
			s.install(intent(2, "b"))
		}
		before := s.leader().apps[web].Record.Version.Spec
		s.send(intent(4, "c", "MODE=shut"))
		s.send(onRunning(3, "MODE=shut"))
		s.expect(3, message.Running)
		s.wipeControllers()
		s.expect(3, message.Running)
		got := s.leader().apps[web].Record.Version
		equal(t, "the release", got.Release, releaseOf(running))
		equal(t, "the setting", got.Spec.Env["MODE"], "shut")
		equal(t, "the command", got.Spec.Command[0], before.Command[0])
		equal(t, "the hook", got.Spec.Hooks.BeforeRollout[0], before.Hooks.BeforeRollout[0])
		equal(t, "the hash", s.status().Intent, onRunning(3, "MODE=shut").Hash())
		equal(t, "whether it meets a need for the upgrade", s.leader().apps[web].Record.Meets(2), running == "b")
		s.deploy(intent(4, "c", "MODE=shut")) // the ground sends again what the log has lost
		s.expect(4, message.Running)
	}
}

func TestTheSecondGenerationComesAfterAHotfixHasFailed(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(intent(1, "a"))
	s.send(intent(3, "b"))
	s.send(onRunning(2, "APP=crash"))
	s.expect(2, message.Failed)
	s.build(releaseOf("b"))
	s.expect(3, message.Running)
}

func TestAFixNeverReplacesNewerCode(t *testing.T) {
	t.Parallel()
	fix := intent(3, "f")
	fix.Hotfix, fix.Spec.Lacks = &message.Hotfix{Replaces: []digest.Short{releaseOf("a").Short()}}, spec.Generations{}.With(2, 2)
	s := newSite(t, 1, 3)
	s.install(intent(1, "a"))
	s.install(intent(2, "b"))
	s.deploy(fix)
	s.expectWaiting(3, message.ForSecond)
	s.install(intent(4, "c"))

	s = newSite(t, 1, 3)
	s.install(intent(1, "a"))
	s.send(fix)
	s.send(onRunning(5, "MODE=shut"))
	s.Run(10 * time.Minute)
	s.build(fix.Release)
	s.expect(5, message.Running)
	equal(t, "the release under a later hotfix of settings", s.status().Release, fix.Release.Short())
	equal(t, "whether it meets a need for the upgrade", s.leader().apps[web].Record.Meets(2), false)
}

func TestAHotfixDoesNotKeepWhatARollbackUndoes(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(intent(1, "a"))
	s.install(intent(2, "b"))
	fix, back := onRunning(4, "MODE=shut"), intent(3, "a")
	fix.Hotfix.Undone, back.Rollback, back.Origin = []uint64{2}, true, 1
	s.send(fix)
	s.expectWaiting(4, message.ForSecond)
	s.send(back)
	s.expect(4, message.Running)
	equal(t, "the release", s.status().Release, releaseOf("a").Short())
}

func TestARollbacksHotfixTakesTheNewestGoodReleaseThatIsNotUndone(t *testing.T) {
	t.Parallel()
	for want, undone := range map[string][]uint64{"a": {3}, "c": {4}, "": {3, 1}} {
		s := newSite(t, 1, 3)
		s.install(intent(1, "a"))
		s.install(intent(3, "c"))
		s.send(message.Intent{App: web, Generation: 5, Rollback: true, LastGood: true, Hotfix: &message.Hotfix{Undone: undone}})
		if want == "" {
			s.expectWaiting(5, message.ForSecond)
			continue
		}
		s.expect(5, message.Running)
		equal(t, "the release", s.status().Release, releaseOf(want).Short())
	}
}

func TestAHotfixLetsASmallUrgentDeployBeginFirst(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		urgent           int64
		rollback, paused bool
		crashes, slow    bool
		staged, sick     bool
		want             string
	}{
		"a small one":               {urgent: 10, want: "fix"},
		"most of the bytes":         {urgent: 200, want: "old"},
		"one that is paused":        {urgent: 10, paused: true, want: "old"},
		"one that crashes":          {urgent: 10, crashes: true, want: "old"},
		"one that is never healthy": {urgent: 10, sick: true, want: "old"},
		"a long minHealthy":         {urgent: 10, slow: true, want: "fix"},
		"a staged removal":          {urgent: 10, staged: true, want: "fix"},
		"a rollback's hotfix":       {urgent: 10, rollback: true, want: "fix"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newServed(t)
			save := func(release string, size int64, edit func(*api.Submission)) {
				in, deploy := intent(0, release), lt.Deploy(0, "a")
				deploy.App, deploy.Release, deploy.Spec = web, in.Release, in.Spec
				edit(&deploy)
				s.do(ledger.Command{Submit: &ledger.Submit{Submission: deploy, Measure: ledger.Measure{Size: size}}})
			}
			plain := func(*api.Submission) {}
			save("old", 10, plain)
			s.contact()
			save("fix", c.urgent, func(d *api.Submission) {
				if d.Priority = new(message.Urgent); c.crashes {
					d.Spec = intent(0, "fix", "APP=crash").Spec
				} else if c.sick {
					d.Spec = intent(0, "fix", "APP=sick").Spec
					d.Spec.Rollout.Deadline = spec.Duration(5 * time.Minute)
				} else if c.slow {
					d.Spec.Rollout.MinHealthy, d.Spec.Rollout.Deadline = spec.Duration(20*time.Hour), spec.Duration(30*time.Hour)
				}
			})
			if c.rollback {
				save("next", 100, plain)
				save("bad", 10, plain)
				s.do(ledger.Command{Submit: &ledger.Submit{Submission: api.Submission{Action: api.Rollback, App: web, Targets: lt.On("a"), Hotfix: &api.Hotfix{}}}})
			} else {
				save("next", 100, func(d *api.Submission) { d.Hotfix = &api.Hotfix{} })
			}
			if c.paused {
				pause, _ := s.ground.Pin(lt.Admin, api.Steering{Verb: api.Pause, App: web, Generation: 2, Targets: lt.On("a")})
				s.do(pause)
			}
			hotfix := s.ground.Pair("a", web).Newest().Generation - 1
			if c.staged {
				s.do(ledger.Command{Submit: &ledger.Submit{Submission: api.Submission{Action: api.Remove, App: web, Targets: lt.On("a"), NotBefore: time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC)}}})
			}
			pair := s.ground.Pair("a", web)
			for _, step := range slices.Backward(pair.Unsent()) {
				s.send(s.ground.IntentToSend(pair, *step))
				s.Run(time.Minute)
			}
			if pair.Steps[1].Among(pair.Shipped()) && !c.paused {
				s.build(releaseOf("fix"))
			}
			s.expect(hotfix, message.Running)
			equal(t, "the release under the hotfix", s.status().Release, releaseOf(c.want).Short())
			s.contact()
			s.expectRunning("next next next")
		})
	}
}
