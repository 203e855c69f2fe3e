package ledger_test

import (
	"slices"
	"testing"

	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/message"
	"lodestar/internal/wire"
)

func plea(nonce, count uint64) ledger.Command {
	return ledger.Command{Plea: &ledger.Heard[message.Plea]{Cluster: "a", Stamp: message.Stamp{Count: count}, Body: message.Plea{Nonce: nonce}}}
}

func offered(site *ledger.Site, nonce uint64) bool {
	return slices.ContainsFunc(site.Offers, func(offer ledger.Offer) bool { return offer.Epoch.Nonce == nonce })
}

func TestARepeatedPleaIsAnsweredUnlessItsOfferStands(t *testing.T) {
	d := lt.New()
	d.Do(plea(100, 1))
	d.Do(plea(100, 2))
	equal(t, "offers", len(d.Site("a").Offers), 1)
	for late := range uint64(10) {
		d.Do(plea(1+late, 1))
	}
	equal(t, "its offer stands", offered(d.Site("a"), 100), false)
	d.Load(d.State)
	d.Do(plea(100, 3))
	equal(t, "it is answered again", offered(d.Site("a"), 100), true)
}

func TestAReplayedPleaChangesNothing(t *testing.T) {
	d := lt.New()
	hear := func() {
		for nonce := range uint64(10) {
			d.Do(plea(1+nonce, 1))
			d.Do(plea(1+nonce, 2))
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
	d := lt.New()
	for release := range 3 {
		d.Submit(lt.Deploy(1+release, "a"))
	}
	d.Report("a", 1, message.Running, 1)
	d.Report("a", 3, message.RollingOut, 1, 3)
	equal(t, "generation 2", d.Pair("a", lt.App).Steps[1].Outcome.State, message.Superseded)
	d.Do(plea(5, 1))
	floor := d.Site("a").Offers[0].Epoch.Floors[0]
	equal(t, "reported", floor.Reported, 3)
	equal(t, "settled", floor.Settled, 1)
}
