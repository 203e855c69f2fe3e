package ledger_test

import (
	"slices"
	"testing"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

func epochRequest(d *lt.Fixture, nonce, count uint64) ledger.Command {
	return d.EpochRequestCommand(&ledger.Heard[message.EpochRequest]{Cluster: "a", Stamp: message.Stamp{Count: count}, Body: message.EpochRequest{Nonce: nonce}})
}

func offered(site *ledger.Site, nonce uint64) bool {
	return slices.ContainsFunc(site.Offers, func(offer ledger.Offer) bool { return offer.Epoch.Nonce == nonce })
}

func TestARepeatedEpochRequestIsAnsweredUnlessItsOfferStands(t *testing.T) {
	t.Parallel()
	d := lt.NewAt(level.Previous)
	d.Do(epochRequest(d, 100, 1))
	d.Do(epochRequest(d, 100, 2))
	equal(t, "offers", len(d.Site("a").Offers), 1)
	for late := range uint64(10) {
		d.Do(epochRequest(d, 1+late, 1))
	}
	equal(t, "its offer stands", offered(d.Site("a"), 100), false)
	d.Load(d.State)
	d.Do(ledger.Command{EpochRequest: epochRequest(d, 100, 3).EpochRequest})
	equal(t, "an older proposer's command answers it", offered(d.Site("a"), 100), false)
	d.Do(epochRequest(d, 100, 4))
	equal(t, "it is answered again", offered(d.Site("a"), 100), true)
}

func TestAReplayedEpochRequestChangesNothing(t *testing.T) {
	t.Parallel()
	d := lt.New()
	hear := func() {
		for nonce := range uint64(10) {
			d.Do(epochRequest(d, 1+nonce, 1))
			d.Do(epochRequest(d, 1+nonce, 2))
		}
	}
	hear()
	d.Load(d.State)
	before := string(wire.Encode(d.Site("a")))
	hear()
	equal(t, "the site is as it was", string(wire.Encode(d.Site("a"))) == before, true)
	d.Hear("a", message.Report{Epoch: d.Site("a").Issued})
	hear()
	equal(t, "offers after the recovery", len(d.Site("a").Offers), 0)
}

func TestASupersededGenerationIsNotAFloorsSettledOne(t *testing.T) {
	t.Parallel()
	d := lt.New()
	for release := range 3 {
		d.Submit(lt.Deploy(1+release, "a"))
	}
	d.Report("a", 1, message.Running, 1)
	d.Report("a", 3, message.RollingOut, 1, 3)
	equal(t, "generation 2", d.Pair("a", lt.App).Steps[1].Outcome.State, message.Superseded)
	d.Do(epochRequest(d, 5, 1))
	floor := d.Epoch(d.Site("a"), d.Site("a").Offers[0]).Floors[0]
	equal(t, "reported", floor.Reported, 3)
	equal(t, "settled", floor.Settled, 1)
}

func TestAnAnswerHasTheMostMachinesThatASiteIsKnownToHave(t *testing.T) {
	t.Parallel()
	d := lt.New()
	listed, _ := d.Fleet().Cluster("a")
	d.Do(epochRequest(d, 5, 1))
	equal(t, "before any report", d.Epoch(d.Site("a"), d.Site("a").Offers[0]).Machines, listed.Machines)
	d.Do(ledger.Command{Report: &ledger.Heard[message.Report]{Cluster: "a", Body: message.Report{Epoch: 1, Index: 1, Machines: listed.Machines + 1}}})
	equal(t, "after one of more", d.Epoch(d.Site("a"), d.Site("a").Offers[0]).Machines, listed.Machines+1)
}

func TestAFloorCoversAReportedGenerationThatTheLedgerHasLost(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Submit(lt.Deploy(1, "a"))
	d.Hear("a", message.Report{Apps: []message.AppStatus{{App: lt.App, Generation: 6, State: message.Running}}})
	d.Do(epochRequest(d, 5, 1))
	equal(t, "the floor", d.Epoch(d.Site("a"), d.Site("a").Offers[0]).Floors[0].Generation, 6)
}

func TestAPurgeIsNamedByLaterIntentsAndThenByFloors(t *testing.T) {
	t.Parallel()
	d := lt.New()
	purge := lt.Act(api.Remove, "a")
	purge.Purge = true
	for _, submission := range []api.Submission{lt.Deploy(1, "a"), purge, lt.Deploy(2, "a"), lt.Deploy(3, "a")} {
		d.Submit(submission)
	}
	pair := d.Pair("a", lt.App)
	equal(t, "the newest intent's", d.Intent(pair, pair.Newest()).LastPurge, 2)
	equal(t, "the purge seen done, at first", d.Intent(pair, pair.Newest()).Purged, 0)
	d.Report("a", 2, message.Removed)
	pair = d.Pair("a", lt.App)
	equal(t, "the purge seen done", d.Intent(pair, pair.Newest()).Purged, 2)
	d.Report("a", 4, message.Running, 3)
	d.Do(epochRequest(d, 5, 1))
	equal(t, "the floor's", d.Epoch(d.Site("a"), d.Site("a").Offers[0]).Floors[0].Purge, 2)
}
