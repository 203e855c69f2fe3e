package cluster

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// chain is a repository in which web needs api, and that needs db.
type chain [3]draftedApp

func chainAt(version int) chain {
	return chain{{name: "db", version: version}, {name: "api", needs: "db", version: version}, {name: web, needs: "api", version: version}}
}

func installedChain(t *testing.T) served {
	s, first := newServed(t), chainAt(1)
	s.commit(first[:]...)
	s.contact()
	return s
}

func (s served) commit(apps ...draftedApp) uint64 {
	s.t.Helper()
	var members []message.Intent
	for _, app := range apps {
		members = append(members, app.intent())
	}
	return s.save(members...)
}

func (s served) expectChain(version int) {
	s.t.Helper()
	for _, app := range chainAt(version) {
		equal(s.t, "what runs", s.instances(app.name)[0].Env["RELEASE"], fmt.Sprint(app.name, version))
	}
}

func TestARequiredCommitBeginsThoughTheOneThatRepeatedItIsUndone(t *testing.T) {
	t.Parallel()
	for required := 1; required < 8; required++ {
		for _, later := range chainAt(3) {
			t.Run(fmt.Sprintf("required %03b, then %s", required, later.name), func(t *testing.T) {
				t.Parallel()
				s, second := installedChain(t), chainAt(2)
				for i := range second {
					second[i].required = required>>i&1 == 1
				}
				s.commit(second[:]...)
				s.undo(s.commit(later), false)
				s.contact()
				s.expectChain(2)
				for _, app := range second {
					equal(t, "the waiting generations of "+app.name, len(s.statusOf(app.name).Waiting), 0)
				}
			})
		}
	}
}

func TestACommitThatFirstRunsByAnUndoRevertsAsOne(t *testing.T) {
	t.Parallel()
	third := chainAt(3)
	for sick := range third {
		for _, undone := range [][]draftedApp{third[:1], third[2:], third[:]} {
			t.Run(fmt.Sprint(third[sick].name, " fails, past ", undone), func(t *testing.T) {
				t.Parallel()
				s, second := installedChain(t), chainAt(2)
				second[sick].flaw = "sick"
				s.commit(second[:]...)
				s.undo(s.commit(undone...), false)
				s.contact()
				s.expectChain(1)
			})
		}
	}
}

// chainOnProbation runs version 2, and the ground knows that.
func chainOnProbation(t *testing.T) served {
	s, second := installedChain(t), chainAt(2)
	s.save(longOnProbation(second[0]), longOnProbation(second[1]), longOnProbation(second[2]))
	s.contact()
	return s
}

func longOnProbation(app draftedApp) message.Intent {
	in := app.intent()
	in.Spec.Rollout.Probation = spec.Duration(24 * time.Hour)
	return in
}

func TestUndoingAFailedCommitReturnsItsWholeGroupToTheOneOnProbation(t *testing.T) {
	t.Parallel()
	for _, sick := range chainAt(3) {
		t.Run(sick.name, func(t *testing.T) {
			t.Parallel()
			s := chainOnProbation(t)
			sick.flaw = "sick"
			change := s.commit(sick)
			s.contact()
			s.expectChain(1)
			s.undo(change, false)
			s.contact()
			s.expectChain(2)
		})
	}
}

func TestUndoingACommitPassesOverOneThatFailedWhileItWasRepeated(t *testing.T) {
	t.Parallel()
	for _, failing := range []string{"db", "api"} {
		t.Run(failing, func(t *testing.T) {
			t.Parallel()
			s := chainOnProbation(t)
			change := s.save(longOnProbation(chainAt(3)[2]))
			s.deliver()
			for range 3 {
				s.crashInstance(s.instances(failing)[0])
				s.Run(5 * time.Minute)
			}
			s.contact()
			s.expectChain(1)
			s.undo(change, false)
			s.contact()
			s.expectChain(1)
		})
	}
}
