package cluster

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/protocol/message"
)

// restoredAt is the first generation from a ground whose backup ended with generation 1.
const restoredAt = 1001

func (s *rig) afterRestore(next message.Intent) message.Intent {
	next.LostGenerations = message.LostGenerations{{After: 1, Until: restoredAt - 1, Ended: s.in(0)}}
	return next
}

// in is a time from now, in Unix seconds.
func (s *rig) in(d time.Duration) int64 { return s.leader().node.Now().Add(d).Unix() }

func TestAPurgeStaysPausedThoughTheGroundHasLostThePause(t *testing.T) {
	t.Parallel()
	for known, data := range map[uint32]string{0: "[1 1 1]", 1: "[1 1 1]", 2: "[1001 1001 1001]"} {
		s := installed(t, 3)
		paused, next := purge(2), intent(restoredAt, "c")
		paused.Paused, paused.Revision, next.LastPurge, next.PurgeRevision = true, 1, 2, known
		s.send(paused)
		s.install(next)
		equal(t, "the data", s.dataSince(), data)
	}
}

func TestALostRemovalIsWithdrawnAsAKnownOneIs(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		purge, arrivesLate bool
		savedIn, nextIn    time.Duration
		outcome            message.State
	}{
		"a purge":                           {true, false, 0, 2 * time.Hour, message.Superseded},
		"a purge that comes second":         {true, true, 0, 2 * time.Hour, message.Superseded},
		"a purge that was due":              {true, false, time.Hour, 2 * time.Hour, message.Removed},
		"a removal, and a return after it":  {false, false, 0, 2 * time.Hour, message.Removed},
		"a removal, and a deploy before it": {false, false, 0, time.Minute, message.Superseded},
	} {
		t.Run(name, func(t *testing.T) {
			s := installed(t, 3)
			lost, next := purge(2), s.afterRestore(intent(restoredAt, "c"))
			lost.Purge, lost.NotBefore, next.NotBefore, next.LostGenerations[0].Ended = c.purge, s.in(time.Hour), s.in(c.nextIn), s.in(c.savedIn)
			if c.arrivesLate {
				s.send(next)
			}
			s.send(lost)
			s.send(next)
			s.Run(90 * time.Minute)
			s.install(next)
			equal(t, "its outcome", s.outcomes[2].State, c.outcome)
			equal(t, "whether the data was kept", s.dataSince() == "[1 1 1]", !c.purge || c.outcome == message.Superseded)
		})
	}
}

func TestALostRequiredGenerationIsSkippedOnlyIfItIsWaived(t *testing.T) {
	t.Parallel()
	for waived, outcome := range map[bool]message.State{false: message.Running, true: message.Superseded} {
		s := installed(t, 3)
		required, next := intent(2, "b"), s.afterRestore(intent(restoredAt, "c"))
		required.Required, required.NotBefore = true, s.in(5*time.Hour)
		s.send(required)
		s.deploy(next)
		s.expectWaiting(restoredAt, message.ForDecision) // the ground cannot send its release
		s.build(required.Release)
		s.expectWaiting(restoredAt, message.ForRequired)
		next.Generation, next.LostGenerations[0].Waived = restoredAt+1, waived
		s.send(next)
		s.Run(3 * time.Hour)
		s.expect(restoredAt+1, message.Running)
		equal(t, "its outcome", s.outcomes[2].State, outcome)
	}
}

func TestALostRequiredGenerationThatHasStalledDoesNotGiveWay(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	nowhere := intent(2, "b")
	nowhere.Required, nowhere.Spec.Machines = true, map[string]string{"odd": "maybe"}
	s.deploy(nowhere)
	s.deploy(s.afterRestore(intent(restoredAt, "c")))
	s.expectWaiting(restoredAt, message.ForRequired)
}

func TestAPauseOutranksAnEarlierIntentThatNamesItsPurge(t *testing.T) {
	t.Parallel()
	for _, pauseFirst := range []bool{true, false} {
		s := installed(t, 3)
		staged, next := purge(2), intent(3, "c")
		staged.NotBefore, next.LastPurge = s.in(24*time.Hour), 2
		paused := staged
		paused.Paused, paused.Revision = true, 1
		r := s.leader().app(web).Record.Clone()
		for _, arrived := range map[bool][]message.Intent{true: {staged, paused, next}, false: {staged, next, paused}}[pauseFirst] {
			r.Accept(arrived, 0)
		}
		equal(t, "whether the purge is paused", r.Waiting[0].Paused, true)
	}
}

func TestAStagedPurgeThatALaterIntentNamesIsDue(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	staged, next := purge(2), intent(3, "c")
	staged.NotBefore, next.LastPurge = s.in(24*time.Hour), 2
	s.send(staged)
	s.install(next)
	equal(t, "the data", s.dataSince(), "[3 3 3]")
}

func TestARollbackThatWasChosenWithoutALostGenerationFails(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		lost, guessed bool
		outcome       message.State
		runs          string
	}{
		"a guess":         {true, true, message.Failed, "c"},
		"by its number":   {true, false, message.Running, "a"},
		"nothing is lost": {false, true, message.Running, "a"},
	} {
		t.Run(name, func(t *testing.T) {
			s := installed(t, 3)
			if c.lost {
				s.install(intent(2, "b"))
			}
			s.install(s.afterRestore(intent(restoredAt, "c")))
			back := intent(restoredAt+1, "a")
			back.Rollback, back.Origin, back.Guess = true, 1, uint64(oneIf(c.guessed))
			s.deploy(back)
			s.expect(back.Generation, c.outcome)
			status := s.leader().status(s.leader().apps[back.App])
			equal(t, "the release", status.Release, intent(1, c.runs).Release.Short())
			equal(t, "what it reports as lost", status.Forgotten, uint64(2*oneIf(c.lost)))
		})
	}
}

func TestARequiredGenerationStaysWaivedThoughTheGroundHasLostTheWaiver(t *testing.T) {
	t.Parallel()
	for waived, hooks := range map[bool]string{true: "[1 1001]", false: "[1 2 1001]"} {
		s := installed(t, 3)
		s.holdWeb("docking")
		required, lost, next := intent(2, "b"), intent(3, "c"), intent(restoredAt, "d")
		required.Required, lost.After, next.After = true, uint64(2*oneIf(!waived)), 2
		next.LostGenerations = message.LostGenerations{{After: 2, Until: restoredAt - 1, Ended: s.in(0)}}
		s.deploy(required)
		s.send(lost)
		s.deploy(next)
		s.holdWeb("")
		s.expect(restoredAt, message.Running)
		var ran []uint64
		for _, hook := range s.hooks {
			ran = append(ran, hook.Generation)
		}
		equal(t, "the hooks", fmt.Sprint(ran), hooks)
	}
}

func TestAWaiverOutlastsTheLostRemovalThatBroughtIt(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	s.holdWeb("docking")
	required, next := intent(2, "b"), intent(restoredAt, "d")
	required.Required, next.After = true, 2
	next.LostGenerations = message.LostGenerations{{After: 2, Until: restoredAt - 1, Ended: s.in(0)}}
	s.deploy(required)
	s.send(message.Intent{App: web, Generation: 3, Remove: true, NotBefore: s.in(48 * time.Hour)})
	s.deploy(next)
	s.deploy(required) // the restored ground sends it again
	s.holdWeb("")
	s.expect(restoredAt, message.Running)
	s.Run(72 * time.Hour)
	s.expectRunning("d d d")
	equal(t, "the hooks, with none of the waived generation", len(s.hooks), 2)
}

func TestALostStagedDeployDoesNotRunInThePlaceOfAPausedOne(t *testing.T) {
	t.Parallel()
	for nextIn, running := range map[time.Duration]string{time.Hour: "a a a", 3 * time.Hour: "b b b"} {
		s := installed(t, 3)
		lost, next := intent(2, "b"), s.afterRestore(intent(restoredAt, "b"))
		lost.NotBefore, next.NotBefore = s.in(time.Hour), s.in(nextIn)
		s.deploy(lost)
		s.send(next)
		s.Run(time.Minute)
		next.Paused, next.Revision = true, 1
		s.send(next)
		s.Run(2 * time.Hour)
		s.expectRunning(running)
	}
}
