package ground

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/platform/knownbug"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

func TestWhatALedgerThatMayHaveLostARaiseSends(t *testing.T) {
	type step func(*lt.Fixture)
	vouch := func(lossy bool) step {
		return func(d *lt.Fixture) {
			d.NewEpoch(d.State, d.Reformed()+1000, wire.Encode(ledger.Vouching{By: lt.Admin.Name, Suspend: lossy}))
		}
	}
	hear := func(report message.Report, encrypted, fresh bool) step {
		return func(d *lt.Fixture) {
			if report.Epoch, report.Index = 1, d.Site("a").Report.Index+1; fresh {
				report.Heard = d.Reformed()
			}
			d.Do(ledger.Command{Report: &ledger.Heard[message.Report]{Cluster: "a", Body: report, Encrypted: encrypted}})
		}
	}
	amend := func(amendment ledger.Amendment) step {
		return func(d *lt.Fixture) {
			if amendment.Revision = d.Fleet().Revision; amendment.Fleet.Clusters == nil {
				amendment.Fleet = lt.Fleet()
			}
			d.Do(ledger.Command{Caller: &lt.Admin, Amend: &amendment})
		}
	}
	restore, keep, raise := vouch(true), amend(ledger.Amendment{KeepLevels: true}), amend(ledger.Amendment{Charter: new(lt.Charter(level.Top))})
	old, upgraded := hear(message.Report{}, false, true), hear(message.Report{Level: level.Top}, false, true)
	ciphertext := hear(message.Report{}, true, true)
	wiped := hear(message.Report{Apps: []message.AppStatus{{App: spec.SelfApp, Generation: 1, Release: 1}}}, false, true)
	without := lt.Fleet()
	without.Clusters = without.Clusters[1:]
	for name, c := range map[string]struct {
		steps []step
		sent  bool
	}{
		"no loss":                               {[]step{upgraded}, true},
		"a vouching for two logs":               {[]step{vouch(false)}, true},
		"before any contact":                    {[]step{old, restore}, false},
		"an old program":                        {[]step{restore, old}, true},
		"an old program's earlier report":       {[]step{restore, hear(message.Report{}, false, false)}, false},
		"an old program that upgrades":          {[]step{restore, old, upgraded}, true},
		"an old program, and a second restore":  {[]step{restore, old, restore}, false},
		"a raise that may never have arrived":   {[]step{restore, upgraded}, false},
		"wiped controllers of an upgraded site": {[]step{restore, wiped}, false},
		"a cluster that the backup lacks":       {[]step{amend(ledger.Amendment{Fleet: without}), restore, amend(ledger.Amendment{})}, false},
		"the admin's word":                      {[]step{restore, keep}, true},
		"a word from before the restore":        {[]step{restore, keep, restore}, false},
		"a word that the cluster belies":        {[]step{restore, keep, ciphertext, old}, false},
		"two old disks, and no vouching":        {[]step{ciphertext}, false},
		"raised again":                          {[]step{restore, ciphertext, raise}, true},
	} {
		t.Run(name, func(t *testing.T) {
			d, offered := lt.NewAt(level.First), board{}
			out := outbox{arrived: func(*ledger.Site) []message.Arrived { return nil }, ledger: d.Ledger, node: offered, alias: strings.ToUpper}
			out.forget()
			for _, step := range c.steps {
				step(d)
			}
			upgrade := lt.Deploy(2, "a")
			upgrade.App = spec.SelfApp
			d.Submit(lt.Deploy(1, "a"))
			d.Submit(upgrade)
			d.Do(ledger.Command{Caller: &lt.Admin, Ask: &api.OneOff{Action: message.Restart.String(), App: lt.App, Targets: lt.On("a")}})
			out.update(ledger.Change{})
			offers := func(prefix string) bool {
				return slices.ContainsFunc(slices.Collect(maps.Keys(offered)), func(slot string) bool { return strings.HasPrefix(slot, prefix) })
			}
			patches := func(app string) bool { return len((&demands{ledger: d.Ledger}).of(d.Pair("a", app)).Intents) > 0 }
			if intent := offers("1 2 nav/") || offers("1 2 A/NAV/"); intent != c.sent || offers("6 2 ") != c.sent || patches(lt.App) != c.sent {
				t.Errorf("it offers %v, and asks for patches: %v", offered, patches(lt.App))
			}
			if !offers("1 2 lodestar/") || !patches(spec.SelfApp) {
				t.Errorf("the upgrade, which is public, is held back: %v", offered)
			}
		})
	}
}

func TestControllersThatFallBackToTheFirstLevelAreSentOnlyTheirUpgrade(t *testing.T) {
	upgraded := message.Report{Level: level.Top, Keepers: message.Keepers{Number: 1}}
	for name, c := range map[string]struct {
		before, asking message.Report
		then           func(d *lt.Fixture)
		withheld       bool
	}{
		"emptied":              {upgraded, message.Report{}, func(*lt.Fixture) {}, true},
		"in their new epoch":   {upgraded, message.Report{}, func(d *lt.Fixture) { d.Hear("a", message.Report{Epoch: 2}) }, true},
		"an earlier report":    {upgraded, message.Report{}, func(d *lt.Fixture) { d.Now = d.Now.Add(-time.Minute); d.Hear("a", upgraded) }, true},
		"upgraded again":       {upgraded, message.Report{}, func(d *lt.Fixture) { d.Hear("a", upgraded) }, false},
		"with the new package": {upgraded, message.Report{Level: level.Top}, func(*lt.Fixture) {}, false},
		"never upgraded":       {message.Report{}, message.Report{}, func(*lt.Fixture) {}, false},
		"the upgrade is removed": {upgraded, message.Report{}, func(d *lt.Fixture) {
			d.Submit(api.Submission{Action: api.Remove, App: spec.SelfApp, Targets: lt.On("a")})
		}, false},
	} {
		d, upgrade := lt.NewAt(level.First), lt.Deploy(2, "a")
		upgrade.App = spec.SelfApp
		d.Submit(upgrade)
		d.Hear("a", c.before)
		d.Now = d.Now.Add(time.Hour)
		c.asking.Time = d.Now.Unix()
		d.Do(ledger.Command{EpochRequest: &ledger.Heard[message.EpochRequest]{Cluster: "a", Body: message.EpochRequest{Nonce: 1, Report: c.asking}}})
		if c.then(d); d.Withholds(d.Site("a"), lt.App) != c.withheld || d.Withholds(d.Site("a"), spec.SelfApp) {
			t.Errorf("%s: an app's intents should be withheld: %v, and never the upgrade's", name, c.withheld)
		}
	}
}

// intents are those that a node would be offering.
type intents map[string]reading

// reading is the generation that 7496711 finds in an intent, and the one that this program does.
type reading struct{ released, upgraded uint64 }

func (i intents) Post(kind message.Kind, _ contact.Node, key string, body []byte) {
	if intent, err := wire.Decode[message.Intent](body); kind == message.KindIntent && err == nil && intent.App == lt.App {
		i[key] = reading{intent.Generation, intent.Unveil().Generation}
	}
}

func (i intents) PostWithPriority(kind message.Kind, to contact.Node, key string, body []byte, _ message.Priority) {
	i.Post(kind, to, key, body)
}

func (i intents) Withdraw(_ message.Kind, _ contact.Node, key string) { delete(i, key) }

func TestRelaysAreLeftNoHeldIntentForControllersThatMayFallBack(t *testing.T) {
	d, upgrade, offered := lt.NewAt(level.First), lt.Deploy(2, "a"), intents{}
	upgrade.App = spec.SelfApp
	d.Submit(upgrade)
	d.Submit(lt.Deploy(1, "a"))
	out := outbox{arrived: func(*ledger.Site) []message.Arrived { return nil }, ledger: d.Ledger, node: offered}
	out.forget()
	arrived := []message.AppStatus{{App: lt.App, Waiting: []message.Waiting{{Generation: 1}}}}
	for i, step := range []struct {
		report message.Report
		want   intents
	}{
		{message.Report{Hold: "spacewalk"}, intents{"nav/1": {0, 1}}},
		{message.Report{Hold: "spacewalk", Apps: arrived}, intents{"nav/1": {}}},
		{message.Report{Hold: "spacewalk"}, intents{"nav/1": {0, 1}}},
		{message.Report{Apps: arrived}, intents{"nav/1": {}}},
		{message.Report{Apps: []message.AppStatus{{App: lt.App, Generation: 1, State: message.Running}}}, intents{}},
	} {
		step.report.Keepers.Number = 1
		d.Hear("a", step.report)
		if out.update(ledger.Change{Cluster: "a"}); !maps.Equal(offered, step.want) {
			t.Errorf("after report %d it offers %v", i, offered)
		}
	}
}

func TestAnIntentIsVeiledOnlyWhileItsClusterIsUpgraded(t *testing.T) {
	d, upgrade, offered := lt.NewAt(level.First), lt.Deploy(2, "a"), intents{}
	upgrade.App = spec.SelfApp
	d.Submit(upgrade)
	d.Submit(lt.Deploy(1, "a"))
	out := outbox{arrived: func(*ledger.Site) []message.Arrived { return nil }, ledger: d.Ledger, node: offered}
	out.forget()
	expect := func(when string, change ledger.Change, want reading) {
		t.Helper()
		if out.update(change); offered["nav/1"] != want {
			t.Errorf("%s it offers %v", when, offered)
		}
	}
	site, upgraded := ledger.Change{Cluster: "a"}, message.Report{Keepers: message.Keepers{Number: 1}}
	expect("before the upgrade", site, reading{1, 1})
	d.Hear("a", upgraded)
	expect("after it", site, reading{0, 1})
	d.Hear("a", message.Report{})
	expect("once the cluster has given it up", site, reading{1, 1})
	d.Hear("a", upgraded)
	expect("after another", site, reading{0, 1})
	d.Submit(api.Submission{Action: api.Remove, App: spec.SelfApp, Targets: lt.On("a")})
	expect("with its removal", ledger.Change{Cluster: "a", App: spec.SelfApp}, reading{1, 1})
	upgraded.Apps = []message.AppStatus{{App: spec.SelfApp, Generation: 2, State: message.Removed}}
	d.Hear("a", upgraded)
	expect("when that is reported, before the controllers restart", site, reading{1, 1})
}

func TestKnownBugAnIntentHasNoVeilUntilTheUpgradeIsReported(t *testing.T) {
	d, upgrade := lt.NewAt(level.First), lt.Deploy(2, "a")
	upgrade.App = spec.SelfApp
	d.Submit(upgrade)
	d.Submit(lt.Deploy(1, "a"))
	knownbug.Shows(t, func() error {
		if pair := d.Pair("a", lt.App); d.Sent(pair, pair.Newest()).Generation != 0 {
			return errors.New("the cluster may have upgraded and been put on hold, and 7496711 would obey the relay's copy")
		}
		return nil
	})
}

func TestACarriedIntentIsNewsToAClusterThatPassedOverItsVeiledForm(t *testing.T) {
	s, upgrade := newTrioAt(t, 3, level.First), lt.Deploy(2, "a")
	upgrade.App = spec.SelfApp
	g := s.leader().ground
	g.propose(ledger.Command{Caller: &lt.Admin, Submit: &ledger.Submit{Submission: upgrade}}, func(uint64, error) {})
	s.save(lt.Deploy(1, "a"))
	slots := map[string]bool{g.outbox.intentKey(g.ledger.Pair("a", lt.App), 1): true}
	for i, keepers := range []message.Keepers{{Number: 1}, {}} {
		report := message.Report{Epoch: 1, Index: uint64(i + 1), Keepers: keepers}
		g.propose(ledger.Command{Report: &ledger.Heard[message.Report]{Cluster: "a", Body: report}}, func(uint64, error) {})
		s.Run(time.Minute)
		var cargo Cargo
		g.addCargo(&cargo, g.ledger.Pair("a", lt.App))
		notice, _ := message.ParseNotice(cargo.Notices[0])
		slots[notice.Slot.Key] = true
	}
	if len(slots) != 3 {
		t.Errorf("the links and the two files share slots: %v", slots)
	}
}
