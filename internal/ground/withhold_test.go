package ground

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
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
