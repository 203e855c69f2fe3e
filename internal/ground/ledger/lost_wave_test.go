package ledger_test

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// The waves are b, c and a. An order holds a's back, and is then lost in a restore.
func TestARestoredGroundOpensNoWaveOverAnOrderThatItHasLost(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		waved, order string
		gates        bool
	}{
		{"remove purge", "pause", true},
		{"remove purge", "pause", false},
		{"remove purge", "deploy 2 at 50", true},
		{"remove purge", "deploy 2 at 50", false},
		{"deploy 2", "pause", true},
	} {
		for _, heardFirst := range []bool{false, true} {
			t.Run(fmt.Sprint(c, heardFirst), func(t *testing.T) {
				d := lt.New()
				d.Submit(lt.Deploy(1, "a", "b", "c"))
				submit := ledger.Submit{Submission: order(d, c.waved)}
				submit.Submission.Targets, submit.Submission.Waves = lt.On("a", "b", "c"), &api.Waves{First: []api.Targets{lt.On("b"), lt.On("c")}}
				if submit.Hearing = d.Fleet().Hearing(submit, []string{"a", "b", "c"}, func(_, _ contact.Node) bool { return c.gates }); c.gates {
					submit.Hearing.Ticket[0] = 1
				}
				saved(t, d.Do(ledger.Command{Caller: &lt.Admin, Submit: &submit}), 2)
				backup := maps.Clone(d.State)
				if c.order == "pause" {
					saved(t, steer(d, api.Pause, 2, "a"), 2)
				} else {
					play(t, d, c.order)
				}
				had := posted(d, "a")[2]
				d.State = backup
				d.Load(d.State)
				play(t, d, "a day, vouch")

				intent := func() message.Intent {
					step, _ := d.Step("a", lt.App, 2)
					return d.Intent(d.Pair("a", lt.App), step)
				}
				waiting := message.Waiting{Generation: 2, Reason: message.ForResume, Revision: had.Revision}
				if heardFirst {
					hearWaiting(d, 1, 1, waiting)
				}
				for _, canary := range []string{"b", "c"} {
					d.Report(canary, 2, map[bool]message.State{true: message.Removed, false: message.Running}[had.Purge])
					if sent := intent(); sent.Revision > had.Revision && (!sent.Paused || len(sent.Wave.Gate) > 0) {
						t.Fatalf("after %s, revision %d is replaced by %+v", canary, had.Revision, sent)
					}
				}
				if hearWaiting(d, 1, 1, waiting); had.Purge {
					equal(t, "the ground holds the purge too", intent().Paused, true)
				}
				saved(t, steer(d, api.Resume, 2, "a"), 2)
				if sent := intent(); sent.Revision <= had.Revision || sent.Paused {
					t.Fatalf("the resumption is %+v", sent)
				}
			})
		}
	}
}

func TestARestoredGroundOpensAWaveThatNobodyHeldBack(t *testing.T) {
	t.Parallel()
	d := lt.New()
	gated(t, d, false, everywhere)
	play(t, d, "a day, vouch")
	d.Report("a", 1, message.Running, 1)
	d.Report("b", 1, message.Running, 1)
	if sent := newest(d, "c"); sent.Paused || sent.Revision == 0 {
		t.Fatalf("%+v", sent)
	}
}

func TestANewEpochKeepsTheGoodReleaseBehindWhatCannotHaveBegun(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		script string
		// ahead is how far the cluster's clock is.
		ahead time.Duration
		floor uint64
	}{
		{"remove purge waved, pause", 0, 1},
		{"remove purge waved, pause, resume", 0, 1},
		{"remove purge waved, deploy 2 waved", 0, 1},
		{"remove purge waved, vouch, pause", 0, 2},
		{"deploy 2 at 50", 0, 2},
		{"deploy 2 at 50, vouch", 0, 2},
		{"deploy 2 at 50, vouch, reported", 0, 2},
		{"remove at 50", 0, 2},
		{"deploy 2 at 5, a day", -48 * time.Hour, 2},
		{"deploy 2 at 5", 6 * time.Hour, 2},
	} {
		d := lt.New()
		d.Submit(lt.Deploy(1, "a", "b"))
		script, reported := strings.CutSuffix(c.script, ", reported")
		if play(t, d, "runs, "+script); reported {
			d.Report("a", 1, message.Running, 1)
		}
		request := message.EpochRequest{Nonce: 1, Report: message.Report{Time: d.Now.Add(c.ahead).Unix() + 1}}
		d.Do(d.EpochRequestCommand(&ledger.Heard[message.EpochRequest]{Cluster: "a", Body: request}))
		site := d.Site("a")
		mayBePurged := c.floor == 2 && strings.Contains(script, "purge")
		if floor := d.Epoch(site, site.Offers[0]).Floors[0]; floor.Generation != c.floor || (floor.Good == nil) != mayBePurged {
			t.Errorf("after %s: %+v", c.script, floor)
		}
	}
}

func TestAHaltAndAPromotionEndNoPauseThatWasLost(t *testing.T) {
	t.Parallel()
	const unheard = -1
	for reported, held := range map[int]bool{unheard: true, 1: true, 0: false} {
		d := lt.New()
		gated(t, d, false, everywhere)
		play(t, d, "a day, vouch")
		if reported != unheard {
			waiting := message.Waiting{Generation: 1, Reason: message.ForResume, Revision: uint32(reported)}
			d.Hear("b", message.Report{Heard: d.Reformed(), Apps: []message.AppStatus{{App: lt.App, Waiting: []message.Waiting{waiting}}}})
		}
		d.Report("a", 1, message.Failed, 1)
		equal(t, "its gate", gateOf(d, "b"), "")
		saved(t, steer(d, api.NextWave, 1), 1)
		equal(t, fmt.Sprint("held, having reported revision ", reported), newest(d, "b").Paused, held)
	}
}

// Cluster c has a pause, as revision 1, that the ground has lost. Its wave opens, and the rollout then halts.
func TestAHaltAfterAWaveHasOpenedEndsNoPauseThatWasLost(t *testing.T) {
	t.Parallel()
	for _, outcome := range []message.State{message.Superseded, message.Failed} {
		d, fleet := lt.New(), lt.Fleet()
		fleet.Clusters = append(fleet.Clusters, spec.Cluster{Site: spec.Site{Name: "d", Node: 5}, Machines: 1, Quota: lt.Quota})
		d.Do(ledger.Command{Caller: &lt.Admin, Amend: &ledger.Amendment{Fleet: fleet}})
		submit := ledger.Submit{Submission: lt.Deploy(1, "a", "b", "c", "d")}
		submit.Submission.Waves = &api.Waves{First: []api.Targets{lt.On("a", "b"), lt.On("c")}, Tolerate: 1}
		submit.Hearing = d.Fleet().Hearing(submit, submit.Submission.Targets.Clusters, func(_, _ contact.Node) bool { return true })
		submit.Hearing.Ticket[0] = 1
		saved(t, d.Do(ledger.Command{Caller: &lt.Admin, Submit: &submit}), 1)
		d.Submit(lt.Deploy(2, "a"))
		play(t, d, "a day, vouch")

		d.Report("b", 1, message.Running, 1)
		equal(t, "the opening's revision", newest(d, "c").Revision, 1)
		status := message.AppStatus{App: lt.App, Generation: 2, State: message.Running, Outcomes: []message.Outcome{{Generation: 1, State: outcome}}}
		d.Hear("a", message.Report{Heard: d.Reformed(), Apps: []message.AppStatus{status}})
		equal(t, fmt.Sprint("the revision once a canary is ", outcome), newest(d, "c").Revision, 1)
	}
}

func TestAWaiverEndsNoPauseThatWasLost(t *testing.T) {
	t.Parallel()
	const unheard = -1
	for reported, paused := range map[int]bool{unheard: true, 1: true, 0: false} {
		d := lt.New()
		if play(t, d, "deploy 1, runs, deploy 2 required, remove purge, a day, vouch"); reported != unheard {
			hearWaiting(d, 1, 1, message.Waiting{Generation: 3, Revision: uint32(reported)})
		}
		equal(t, fmt.Sprint("refused, having reported revision ", reported), steer(d, api.Waive, 3).Refusal != nil, paused)
		equal(t, fmt.Sprint("no revision is sent, having reported revision ", reported), newest(d, "a").Revision == 0, paused)
	}
}
