package ledger_test

import (
	"testing"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
)

// gated saves a generation for a, then b, then c.
func gated(t *testing.T, d *lt.Fixture, manual bool, reaches func(from, to string) bool) {
	t.Helper()
	submit := ledger.Submit{Submission: lt.Deploy(1, "a", "b", "c")}
	submit.Submission.Waves = &api.Waves{First: []api.Targets{lt.On("a"), lt.On("b")}, Manual: manual}
	submit.Hearing = d.Fleet().Hearing(submit, []string{"a", "b", "c"}, func(from, to contact.Node) bool { return reaches(d.Fleet().Name(from), d.Fleet().Name(to)) })
	if submit.Hearing != nil {
		submit.Hearing.Ticket[0] = 1
	}
	saved(t, d.Do(ledger.Command{Caller: &lt.Admin, Submit: &submit}), 1)
}

func everywhere(_, _ string) bool { return true }

func gateOf(d *lt.Fixture, cluster string) (names string) {
	for _, node := range newest(d, cluster).Wave.Gate {
		names += d.Fleet().Name(node)
	}
	return names
}

func TestAGateNamesEveryEarlierClusterThatHasNotSucceeded(t *testing.T) {
	t.Parallel()
	d := lt.New()
	gated(t, d, false, everywhere)
	equal(t, "gates", []string{gateOf(d, "a"), gateOf(d, "b"), gateOf(d, "c")}, []string{"", "a", "ab"})
	equal(t, "a tells", len(newest(d, "a").Wave.Tell), 2)
	d.Report("a", 1, message.Running, 1)
	equal(t, "gates", []string{gateOf(d, "b"), gateOf(d, "c")}, []string{"", "b"})
	equal(t, "revision", newest(d, "c").Revision, 1)

	d = lt.New()
	gated(t, d, false, func(from, _ string) bool { return from != "a" })
	equal(t, "with a out of hearing", gateOf(d, "c"), "")
	d.Report("a", 1, message.Running, 1)
	equal(t, "once a has succeeded", gateOf(d, "c"), "b")

	d = lt.New()
	gated(t, d, false, everywhere)
	retire(d, "b")
	equal(t, "once b is retired", gateOf(d, "c"), "a")
}

func TestThereIsNoGateUnderManualAPauseOrAFailure(t *testing.T) {
	t.Parallel()
	d := lt.New()
	gated(t, d, true, everywhere)
	equal(t, "manual", newest(d, "b").Wave, message.Wave{})

	d = lt.New()
	gated(t, d, false, everywhere)
	d.Hear("b", message.Report{Apps: []message.AppStatus{{App: lt.App, Waiting: []message.Waiting{{Generation: 1}}}}})
	for i, step := range []struct {
		verb api.Verb
		gate string
	}{{api.Pause, ""}, {api.Resume, "a"}} {
		d.Do(ledger.Command{Caller: &lt.Admin, Steer: &api.Steering{Verb: step.verb, App: lt.App}})
		equal(t, "gate", gateOf(d, "b"), step.gate)
		equal(t, "revision", newest(d, "b").Revision, uint32(i+1))
		equal(t, "sent again", len(unsent(d, "b")), 1)
	}
	d.Report("a", 1, message.Failed, 1)
	equal(t, "after a failure", gateOf(d, "b")+gateOf(d, "c"), "")
}

func TestAWaveThatReportsBeforeItsCanaryStillOpensTheNext(t *testing.T) {
	t.Parallel()
	for state, opens := range map[message.State]bool{message.Running: true, message.Failed: false} {
		d := lt.New()
		gated(t, d, false, everywhere)
		d.Report("b", 1, state, 1)
		equal(t, "b is held", newest(d, "b").Paused, false)
		equal(t, "c is held", newest(d, "c").Paused, true)
		d.Report("a", 1, message.Running, 1)
		equal(t, "c is held", newest(d, "c").Paused, !opens)
		equal(t, "c's gate", gateOf(d, "c"), "")
	}
}

func TestAFloorLeavesOutAWaveThatCouldNeverHaveOpened(t *testing.T) {
	t.Parallel()
	for _, manual := range []bool{false, true} {
		d := lt.New()
		gated(t, d, manual, everywhere)
		for cluster, covered := range map[string]bool{"a": true, "b": !manual} {
			d.Do(d.EpochRequestCommand(&ledger.Heard[message.EpochRequest]{Cluster: cluster, Body: message.EpochRequest{Nonce: 1}}))
			site := d.Site(cluster)
			equal(t, "the floor of "+cluster+" covers it", d.Epoch(site, site.Offers[0]).Floors[0].Generation == 1, covered)
		}
	}
}
