package cluster

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// A chain's second commit has yet to pass when its third fails. Each app of the second is plain (-), on probation (p),
// stateful (s) or both (b). The third leaves each out (-), upgrades it (u) or breaks it (x). A later change may need api.
type failedCommit struct {
	second, third string
	outsider      bool
}

func (f failedCommit) intent(at, version int) message.Intent {
	in := chainAt(version)[at].intent()
	in.Spec.Stateful = strings.ContainsRune("sb", rune(f.second[at]))
	if version > 1 && strings.ContainsRune("pb", rune(f.second[at])) {
		in.Spec.Rollout.Probation = spec.Duration(100 * time.Hour)
	}
	if version == 3 && f.third[at] == 'x' {
		in.Spec.Env["APP"] = "crash"
	}
	return in
}

func (f failedCommit) play(t *testing.T) {
	s := served{newSiteWith(t, 1, 1, 1-lan.Replicas), lt.New()}
	runs := func() (versions string) {
		for _, app := range chainAt(1) {
			versions += strings.TrimPrefix(s.instances(app.name)[0].Env["RELEASE"], app.name)
		}
		return versions
	}
	for version := 1; version <= 2; version++ {
		s.save(f.intent(0, version), f.intent(1, version), f.intent(2, version))
		s.contact()
	}
	if f.outsider {
		s.commit(draftedApp{name: "store", needs: "api", version: 2})
		s.contact()
	}
	var third []message.Intent
	for at, change := range f.third {
		if change != '-' {
			third = append(third, f.intent(at, 3))
		}
	}
	s.save(third...)
	s.contact()

	got := runs()
	for at, app := range chainAt(1) {
		// The two ends of the chain change as two groups, if only a repeat joins them.
		apart, canStay := f.third[1] == '-' && f.third[0] != '-' && f.third[2] != '-', f.outsider || strings.ContainsAny(f.second, "sb")
		needed := at < 2 && got[at+1] > '1' || at == 1 && f.outsider
		onProbation := strings.ContainsRune("pb", rune(f.second[at])) && f.third[at] != '-'
		switch {
		case got[at] == '1' && needed:
			t.Errorf("the chain runs %s, so %s is older than what needs it", got, app.name)
		case apart, got == "111":
		case !canStay, got[at] == '3':
			t.Errorf("the chain runs %s, so %s has not gone back with its group", got, app.name)
		case got[at] == '1' && !onProbation && got[max(0, at-1)] != '1':
			t.Errorf("the chain runs %s, so %s has gone back too far", got, app.name)
		}
	}
	// One that was only saved again is still on probation.
	for at, app := range chainAt(1) {
		if f.second[at] == 'p' && f.third[at] == '-' && runs()[at] == '2' {
			equal(t, "the fallback of "+app.name, s.statusOf(app.name).Probation.Fallback, 1)
		}
	}
}

func TestAFailedCommitTakesAGroupBackWholeOrLeavesWhatIsNeeded(t *testing.T) {
	t.Parallel()
	all := []failedCommit{{"b--", "--x", false}, {"sp-", "-ux", false}, {"sp-", "--x", false}, {"p--", "ux-", true}, {"ps-", "x--", false}, {"-p-", "-ux", false}, {"b--", "x--", false}}
	if os.Getenv("SEARCH") != "" {
		all = nil
		for n := range 4 * 4 * 4 * 3 * 3 * 3 * 2 {
			f := failedCommit{outsider: n%2 == 1}
			for at := range 3 {
				kind, change := "-psb"[n/2>>(2*at)%4], "-ux"[n/128/[]int{1, 3, 9}[at]%3]
				if (kind == 's' || kind == 'b') && change == 'u' { // it would stay on the third
					change = '?'
				}
				f.second, f.third = f.second+string(kind), f.third+string(change)
			}
			if strings.ContainsAny(f.second, "pb") && strings.Count(f.third, "x") == 1 && !strings.Contains(f.third, "?") {
				all = append(all, f)
			}
		}
	}
	for _, f := range all {
		t.Run(fmt.Sprint(f), func(t *testing.T) {
			t.Parallel()
			f.play(t)
		})
	}
}

func TestAUserFollowsAFailedProbationAfterLostDisksThoughTheirDatabaseStays(t *testing.T) {
	t.Parallel()
	s, second := installedChain(t), chainAt(2)
	held, tried := second[0].intent(), second[1].intent()
	held.Spec.Rollout.OnFailure, tried.Spec.Rollout.Probation = spec.Hold, spec.Duration(100*time.Hour)
	s.save(held, tried, second[2].intent())
	s.contact()
	s.loseAllDisks()
	for range 4 {
		p := s.instances("api")[0]
		s.machines[p.machine].exit(p.ID, 0, "it ran out of memory")
		s.Run(time.Minute)
	}
	s.Run(time.Hour)
	s.expectRunning("web1")
}
