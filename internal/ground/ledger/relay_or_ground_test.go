package ledger_test

import (
	"testing"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

func withRelay(t *testing.T) *lt.Fixture {
	d, fleet := lt.NewAt(level.Previous), lt.Fleet()
	fleet.Relays = []spec.Relay{{Site: spec.Site{Name: "orbiter", Node: 9}, Storage: 8 * lt.Size}}
	saved(t, d.Do(ledger.Command{Caller: &lt.Admin, Amend: &ledger.Amendment{Fleet: fleet}}), 0)
	return d
}

func upgrade(d *lt.Fixture, version int, size int64, site string) ledger.Result {
	submission := lt.Deploy(version, site)
	submission.App, submission.Spec.Runtime = spec.SelfApp, spec.Self
	return d.Do(ledger.Command{Caller: &lt.Admin, Submit: &ledger.Submit{Submission: submission, Measure: ledger.Measure{Size: size}, RelayOrGround: true}})
}

func TestARelayTakesOnlyUpgradesThatFitItsStorage(t *testing.T) {
	t.Parallel()
	d := withRelay(t)
	refused(t, d.Submit(lt.Deploy(1, "orbiter")), api.NotFound, "only upgrades")
	refused(t, upgrade(d, 1, lt.Size+1, "orbiter"), api.OverQuota, "orbiter")
	saved(t, upgrade(d, 1, lt.Size, "orbiter"), 1)
	refused(t, d.Do(ledger.Command{Caller: &lt.Admin, Carry: &ledger.Carry{Cluster: "orbiter"}}), api.NotFound, "no cluster")

	saved(t, d.Do(ledger.Command{Caller: &lt.Admin, Amend: &ledger.Amendment{Revision: 1, Fleet: lt.Fleet()}}), 0)
	d.Load(d.State)
	equal(t, "a retired relay's pair", d.Pair("orbiter", spec.SelfApp), nil)
}

func TestTheGroundsStandingFollowsItsReports(t *testing.T) {
	t.Parallel()
	d := lt.NewAt(level.Previous)
	hear := func(generation uint64, state message.State) {
		d.Hear(spec.GroundName, message.Report{Apps: []message.AppStatus{{App: spec.SelfApp, Generation: generation, State: state}}})
	}
	saved(t, upgrade(d, 1, lt.Size, spec.GroundName), 1)
	hear(1, message.Running)
	saved(t, upgrade(d, 2, lt.Size, spec.GroundName), 2)
	hear(2, message.Failed)
	saved(t, upgrade(d, 3, lt.Size, spec.GroundName), 3)
	s := d.Standing(d.Pair(spec.GroundName, spec.SelfApp))
	equal(t, "good, current and waiting", []uint64{s.Good.Generation, s.Current.Generation, s.Waiting[0].Generation}, []uint64{1, 2, 3})
	equal(t, "the good release", s.Good.Release, lt.Release(1))
}

func TestAnUpgradeThatRanOnARelayStaysGoodThoughAnOldDiskFailsIt(t *testing.T) {
	t.Parallel()
	d, fleet := lt.New(), lt.Fleet()
	fleet.Relays = []spec.Relay{{Site: spec.Site{Name: "orbiter", Node: 9}, Storage: 8 * lt.Size}}
	saved(t, d.Do(ledger.Command{Caller: &lt.Admin, Amend: &ledger.Amendment{Fleet: fleet}}), 0)
	saved(t, upgrade(d, 1, lt.Size, "orbiter"), 1)
	for _, state := range []message.State{message.Running, message.RollingOut, message.Failed} {
		d.Hear("orbiter", message.Report{Nonce: 7, Apps: []message.AppStatus{{App: spec.SelfApp, Generation: 1, State: state}}})
	}
	reminder, _ := d.Reminder(d.Pair("orbiter", spec.SelfApp))
	equal(t, "the outcome", reminder.Floors[0].State, message.Running)
	equal(t, "it names the good program", reminder.Floors[0].Good != nil, true)
}

func TestARelaysUpgradeThatARestoreLostCanBeRemoved(t *testing.T) {
	t.Parallel()
	d, fleet := lt.New(), lt.Fleet()
	fleet.Relays = []spec.Relay{{Site: spec.Site{Name: "orbiter", Node: 9}, Storage: 8 * lt.Size}}
	saved(t, d.Do(ledger.Command{Caller: &lt.Admin, Amend: &ledger.Amendment{Fleet: fleet}}), 0)
	d.NewEpoch(d.State, 1000, wire.Encode(ledger.Vouching{By: lt.Admin.Name}))
	d.Hear("orbiter", message.Report{Heard: d.Reformed()})
	equal(t, "the site of a relay with no upgrade", d.Site("orbiter"), nil)

	d.Hear("orbiter", message.Report{Heard: d.Reformed(), Apps: []message.AppStatus{{App: spec.SelfApp, Generation: 1, State: message.Running}}})
	d.Load(d.State)
	equal(t, "its lost apps", len(d.Unrecorded("orbiter")), 1)
	removal := lt.Act(api.Remove, "orbiter")
	removal.App = spec.SelfApp
	d.Do(ledger.Command{Caller: &lt.Admin, Submit: &ledger.Submit{Submission: removal, RelayOrGround: true}})
	pair := d.Pair("orbiter", spec.SelfApp)
	equal(t, "whether the removal is saved", pair != nil && pair.Newest().Removes(), true)
}
