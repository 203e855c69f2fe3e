package ledger_test

import (
	"errors"
	"testing"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/platform/knownbug"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

func TestAClusterThatIsUnheardSinceARestoreGetsAFloorAboveAllThatWasLost(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		script                 string
		lossy, reports, barred bool
	}{
		"it is unheard":         {"deploy 1", true, false, true},
		"it has reported":       {"deploy 1", true, true, false},
		"nothing was lost":      {"deploy 1", false, false, false},
		"its removal is paused": {"deploy 1, remove, pause", true, false, true},
		"the app is removed":    {"deploy 1, remove", true, false, false},
	} {
		d := lt.New()
		play(t, d, c.script)
		if d.NewEpoch(d.State, 5_000_000, wire.Encode(ledger.Vouching{Suspend: c.lossy})); c.reports {
			d.Report("a", 1, message.Running, 1)
		}
		// It loses its disks again once it has reported.
		for nonce := range uint64(2) {
			d.Do(d.EpochRequestCommand(&ledger.Heard[message.EpochRequest]{Cluster: "a", Body: message.EpochRequest{Nonce: nonce + 1}}))
			site := d.Site("a")
			epoch := d.Epoch(site, site.Offers[len(site.Offers)-1])
			floor := epoch.Floors[0].Generation
			equal(t, name, floor >= 5_000_000, c.barred)
			d.Hear("a", message.Report{Epoch: epoch.Epoch, Heard: d.Reformed()})
			pair := d.Pair("a", lt.App)
			equal(t, name+": it asks for a deploy", pair.IsBelowFloor() && d.Missed(pair) == floor, c.barred)
		}
		d.Submit(lt.Deploy(1, "a"))
		equal(t, name+": it still asks", d.Pair("a", lt.App).IsBelowFloor(), false)
	}
}

func TestARestoredGroundAddsLittleToAClusterUntilThatHasReported(t *testing.T) {
	t.Parallel()
	d := lt.New()
	saved(t, d.SubmitAs(lt.Admin, lt.Deploy(1, "a"), 100, 100), 1)
	d.NewEpoch(d.State, 5_000_000, wire.Encode(ledger.Vouching{Suspend: true}))
	equal(t, "a small fix", d.SubmitAs(lt.Admin, lt.Deploy(2, "a"), 130, 30).Refusal, nil)
	refused(t, d.SubmitAs(lt.Admin, lt.Deploy(3, "a"), 160, 30), api.Conflict, "has not reported")
	d.Report("a", 1, message.Running, 1)
	equal(t, "after the report", d.SubmitAs(lt.Admin, lt.Deploy(3, "a"), 160, 30).Refusal, nil)
}

func TestAGroundThatIsRestoredFromLevel2DoesNotGiveTheBackupsFloor(t *testing.T) {
	d := lt.NewAt(level.Second)
	play(t, d, "deploy 1")
	d.NewEpoch(d.State, 5_000_000, wire.Encode(ledger.Vouching{Suspend: true}))
	d.Do(d.EpochRequestCommand(&ledger.Heard[message.EpochRequest]{Cluster: "a", Body: message.EpochRequest{Nonce: 1}}))
	if floor := d.Epoch(d.Site("a"), d.Site("a").Offers[0]).Floors[0].Generation; floor == 1 {
		t.Error("generation 1 may start, though a later one may have run")
	}

}

// Cluster a was revoked after the backup.
func TestLimitARestoredGroundBelievesTheFirstSiteThatItHears(t *testing.T) {
	d := lt.New()
	play(t, d, "deploy 1")
	d.NewEpoch(d.State, 5_000_000, wire.Encode(ledger.Vouching{Suspend: true}))
	d.Report("a", 1, message.Running, 1)
	knownbug.Shows(t, func() error {
		if d.Suspension().Holds() && d.Pair("a", lt.App).Newest().Settled() {
			return errors.New("its report has settled a generation")
		}
		return nil
	})
}

func TestAGroundThatIsRestoredFromLevel2DoubtsItsKeys(t *testing.T) {
	d := lt.NewAt(level.Second)
	d.NewEpoch(d.State, 5_000_000, wire.Encode(ledger.Vouching{Suspend: true}))
	if !d.Suspension().Holds() {
		t.Error("a site that was revoked after the backup is believed, and is sealed secrets")
	}
}

func TestTheBackupsKeepDeletesNothingWhileALostGenerationMayHaveRaisedIt(t *testing.T) {
	t.Parallel()
	for reported, kept := range map[uint64]int{0: 4, 1: 1, 2: 4} {
		d, deploy := lt.New(), lt.Deploy(1, "a")
		deploy.Spec.Outbox = map[string]spec.Box{lt.Box.Name: {Keep: 1}}
		d.Submit(deploy)
		d.Report("a", 1, message.Running, 1)
		if d.NewEpoch(d.State, 5_000_000, wire.Encode(ledger.Vouching{Suspend: true})); reported != 0 {
			d.Report("a", reported, message.Running, 1)
		}
		for order := range 4 {
			d.Crate("a", order+1, 1, spec.Box{Keep: 1})
		}
		equal(t, "the crates", len(keptOrders(d)), kept)
		d.Report("a", d.Submit(deploy).Number, message.Running, 1)
		d.Crate("a", 5, 1, spec.Box{Keep: 1})
		equal(t, "the crates after a new deploy", len(keptOrders(d)), 1)
	}
}

func TestAClusterThatDidNotNeedItsFloorIsNotGivenItAgain(t *testing.T) {
	t.Parallel()
	for _, runs := range []uint64{1, 2} {
		d := lt.New()
		play(t, d, "deploy 1")
		d.NewEpoch(d.State, 5_000_000, wire.Encode(ledger.Vouching{Suspend: true}))
		d.Do(d.EpochRequestCommand(&ledger.Heard[message.EpochRequest]{Cluster: "a", Body: message.EpochRequest{Nonce: 1}}))
		d.Report("a", runs, message.Running, 1)
		d.Do(d.EpochRequestCommand(&ledger.Heard[message.EpochRequest]{Cluster: "a", Body: message.EpochRequest{Nonce: 2}}))
		for _, offer := range d.Site("a").Offers {
			equal(t, "the floor", d.Epoch(d.Site("a"), offer).Floors[0].Generation, runs)
		}
	}
}
