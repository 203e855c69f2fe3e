package ledger_test

import (
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

// readByOlder lists the generations of an app's offered intents in which a program of 3.1 finds an app.
func readByOlder(t *testing.T, d *lt.Fixture, app string) (generations []uint64) {
	pair := d.Pair("a", app)
	for _, step := range d.Offered(pair) {
		sent, _ := wire.Decode[message.Intent](wire.Encode(d.IntentToSend(pair, *step)))
		equal(t, "what this program reads", sent.Unseal().Hash(), step.Hash)
		sent.Sealed = nil
		if read := sent.Unseal(); read.App != "" {
			generations = append(generations, read.Generation)
		}
	}
	return generations
}

func TestAnOlderProgramReadsOnlyTheUpgradeThatItsSiteHadSettledOn(t *testing.T) {
	t.Parallel()
	d := lt.New()
	own := func(generation uint64, state message.State, release int) message.AppStatus {
		status := message.AppStatus{App: spec.SelfApp, Generation: generation, State: state}
		if release != 0 {
			status.Release = lt.Release(release).Short()
		}
		return status
	}
	older := func(report message.Report) {
		report.Epoch, report.Version, report.Remembers = 2, "3.1.0", true
		d.Hear("a", report)
	}
	saved(t, upgrade(d, 3, 1, "a"), 1)
	saved(t, d.Submit(lt.Deploy(1, "a")), 1)
	equal(t, "the upgrades, while the site has none", readByOlder(t, d, spec.SelfApp), []uint64{1})
	equal(t, "an app's", readByOlder(t, d, lt.App), []uint64(nil))

	d.Hear("a", message.Report{Apps: []message.AppStatus{own(1, message.Running, 3), {App: lt.App, Generation: 1, State: message.Running}}})
	saved(t, upgrade(d, 4, 1, "a"), 2)
	equal(t, "the upgrades, while a later one waits", readByOlder(t, d, spec.SelfApp), []uint64(nil))

	older(message.Report{Hold: "a storm"})
	pair := d.Pair("a", spec.SelfApp)
	equal(t, "the upgrades, after a reinstall", readByOlder(t, d, spec.SelfApp), []uint64{1})
	equal(t, "the first release to ship", pair.Shipped()[0].Release, lt.Release(3))
	equal(t, "the holds on it", d.IntentToSend(pair, pair.Steps[0]).Held, []message.Hold(nil))
	equal(t, "an app's, after a reinstall", readByOlder(t, d, lt.App), []uint64(nil))
	receipt, _ := d.Receipt(d.Site("a"))
	equal(t, "whether a report with no app shows that the site went back", receipt.WentBack, false)

	older(message.Report{Hold: "a storm", Apps: []message.AppStatus{{App: spec.SelfApp, Floor: 2}}})
	equal(t, "the upgrades, if a keeper rules the settled one out", readByOlder(t, d, spec.SelfApp), []uint64{1, 2})
	older(message.Report{Hold: "a storm", Apps: []message.AppStatus{own(1, message.Failed, 0)}})
	equal(t, "the upgrades, once the settled one has failed", readByOlder(t, d, spec.SelfApp), []uint64{2})
}

func TestAnOlderProgramIsShownEachUpgradeThatAMachineMayRemember(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		state  message.State
		frozen bool
		want   []uint64
	}{
		"failed":                 {message.Failed, true, []uint64{1, 2}},
		"under way":              {message.RollingOut, true, []uint64{1, 2}},
		"unreported":             {0, false, []uint64{1, 2, 3}},
		"unreported, and frozen": {0, true, []uint64{1}},
	} {
		d := lt.New()
		hear := func(generation uint64, state message.State) {
			d.Hear("a", message.Report{Apps: []message.AppStatus{{App: spec.SelfApp, Generation: generation, State: state, Release: lt.Release(3).Short()}}})
		}
		saved(t, upgrade(d, 3, 1, "a"), 1)
		hear(1, message.Running)
		saved(t, upgrade(d, 4, 1, "a"), 2)
		if c.state != 0 {
			hear(2, c.state)
		}
		saved(t, upgrade(d, 5, 1, "a"), 3)
		if c.frozen {
			d.Do(ledger.Command{Caller: &lt.Admin, Freeze: &api.Freezing{Targets: lt.On("a"), Until: d.Now.Add(time.Hour)}})
		}
		d.Hear("a", message.Report{Epoch: 2, Version: "3.1.0"})
		equal(t, "the upgrades, with the second "+name, readByOlder(t, d, spec.SelfApp), c.want)
	}
}

// A restore of an old backup lowers a site's level, and a wiped node there may have the package of 3.0.
func TestAnOlderProgramReadsNoIntentThoughTheGroundHasLostItsSitesRaise(t *testing.T) {
	t.Parallel()
	for _, at := range []level.Level{level.Third, level.Fourth, level.Fifth} {
		d := lt.NewAt(at)
		saved(t, d.Submit(lt.Deploy(1, "a")), 1)
		equal(t, "the intents", readByOlder(t, d, lt.App), []uint64(nil))
	}
}
