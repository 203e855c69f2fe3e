package ground

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground/amend"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/ground/status"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/signing"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

// vouchForOne empties two disks, and vouches for the third.
func (s *trio) vouchForOne() {
	s.t.Helper()
	for index, m := range s.members {
		if m.host.Kill(); index > 0 {
			m.host.Disk().Wipe()
		}
	}
	s.moveTo(s.addresses...)
	if err := s.members[0].ground.Vouch(lt.Admin); err != nil {
		s.t.Fatal(err)
	}
	s.Run(10 * time.Minute)
}

func TestAGroundThatMayHaveLostARevocationSealsNoSecretUntilAnAdminSaysSo(t *testing.T) {
	s, deploy := newTrio(t, 3), lt.Deploy(1, "a")
	deploy.Secrets = spec.Secrets{"KEY": "secret"}
	s.vouchAt()
	s.save(deploy)
	s.vouchForOne()
	s.moveTo()
	if _, err := s.submit(deploy); api.KindOf(err) != api.Conflict {
		t.Fatalf("with no site heard, a deploy with a secret gave %v", err)
	}
	s.save(lt.Deploy(2, "a"))
	for _, caller := range []api.Caller{{Name: "eve"}, lt.Admin} {
		s.leader().ground.ChangeKeys(caller, api.KeyChange{Resume: true}, func(api.Amendment, error) {})
		s.Run(time.Minute)
		if _, err := s.submit(deploy); (err == nil) != (caller.Name == lt.Admin.Name) {
			t.Errorf("on the word of %s, it gave %v", caller.Name, err)
		}
	}
}

func TestAGroundThatIsBehindItsFilesCanBeRaisedAndSpreadsNoCharter(t *testing.T) {
	s := newTrioAt(t, 3, level.Previous)
	s.vouchAt()
	g := s.leader().ground
	g.config.Fleet.Ground.KeyVersion = 1
	g.amend(lt.Admin, ledger.Request{}, false, func(_ api.Amendment, err error) {
		if err != nil {
			t.Error(err)
		}
	}, func() drafter {
		return func(fleet spec.Fleet, charter message.Charter) (amend.Draft, error) {
			return amend.Raise(fleet, charter, api.Raise{All: true}, []api.SiteLevel{{Site: spec.GroundName, Programs: level.Top.Number()}})
		}
	})
	if s.Run(time.Minute); !g.behind() || !g.ledger.Converted() || g.config.Node.Charter().Version > 1 {
		t.Errorf("behind: %v; raised: %v; the sites are sent charter %d", g.behind(), g.ledger.Converted(), g.config.Node.Charter().Version)
	}
}

func TestAGroundThatSharesOneComputerWithItsBackupIsADrill(t *testing.T) {
	const a, b, c, d, e = "192.0.2.1:7400", "192.0.2.2:7400", "192.0.2.3:7400", "192.0.2.4:7400", "192.0.2.5:7400"
	for second, drill := range map[string]bool{b: false, e: true} {
		s := newTrio(t, 3)
		s.moveTo(a, b, c)
		if s.vouchAt(d, second, c); s.leader().ground.elsewhere() != drill {
			t.Errorf("with its second replica at %s, it is a drill: %v", second, !drill)
		}
	}
}

type emptyDepot struct{ depot.Ground }

func (emptyDepot) Has(digest.Sum) bool { return false }

func TestACrateThatNoReplicaHasGetsNoReceiptAndIsListedAsLost(t *testing.T) {
	s := newTrio(t, 3)
	s.save(lt.Deploy(1, "a"))
	g, label := s.leader().ground, message.Crate{Release: digest.Of([]byte("crate")), Box: lt.Box, Order: 1, Files: 1}
	g.propose(ledger.Command{Crate: &ledger.Heard[ledger.Crate]{Cluster: "a", Body: ledger.Crate{Label: label}}}, func(uint64, error) {})
	if s.Run(time.Minute); !g.crates.isHome("a", label.Release.Short()) {
		t.Fatal("it is not home")
	}
	g.config.Depot, g.retention.depot = emptyDepot{g.config.Depot}, emptyDepot{g.config.Depot}
	g.retention.missing[label.Release], g.retention.nowhere[label.Release] = true, true
	var page api.OutboxPage
	g.OutboxFiles(lt.Admin, api.OutboxQuery{OutboxName: api.OutboxName{App: lt.Box.App, Box: lt.Box.Name, Cluster: "a"}}, func(got api.OutboxPage, _ error) { page = got })
	if s.Run(time.Second); g.crates.isHome("a", label.Release.Short()) || len(page.Lost) != 1 {
		t.Errorf("it counts as home, or is not among %+v", page.Lost)
	}
}

func TestApplyCallsNoAppUnchangedWithoutAWordUntilItsClusterHasReported(t *testing.T) {
	d := lt.New()
	d.Submit(lt.Deploy(1, "a", "b"))
	d.NewEpoch(d.State, 5_000_000, wire.Encode(ledger.Vouching{By: "ada"}))
	d.Report("a", 1, message.Running, 1)
	difference := api.Difference{App: lt.App, Targeted: []string{"a", "b"}}
	if warnUnheard(d.Ledger, &difference); len(difference.Warnings) != 1 || !slices.Equal(difference.Warnings[0].Clusters, []string{"b"}) {
		t.Errorf("it warns %+v", difference.Warnings)
	}
}

func TestApplySendsAgainWhatWaitsForALostRelease(t *testing.T) {
	d := lt.New()
	d.Submit(lt.Deploy(1, "a", "b"))
	d.Report("a", 1, message.Running, 1)
	difference := api.Difference{App: lt.App, Targeted: []string{"a", "b"}}
	addLostReleases(status.View{Ledger: d.Ledger, Lost: func() map[digest.Sum]bool { return map[digest.Sum]bool{lt.Release(1): true} }}, &difference)
	if !slices.Equal(difference.Differing, []string{"b"}) {
		t.Errorf("it is sent to %v", difference.Differing)
	}
}

func TestAnExportHasAllThatASiteRanOnceItHasAskedForAnEpoch(t *testing.T) {
	s, d := newTrio(t, 3), lt.New()
	d.Submit(lt.Deploy(1, "a"))
	d.Report("a", 1, message.Running, 1)
	request := message.EpochRequest{Nonce: 7, Report: message.Report{Time: d.Now.Add(time.Hour).Unix()}}
	d.Do(d.EpochRequestCommand(&ledger.Heard[message.EpochRequest]{Cluster: "a", Body: request}))
	var cargo Cargo
	g := s.leader().ground
	g.ledger = d.Ledger
	if g.addCargo(&cargo, d.Pair("a", lt.App)); len(cargo.Notices) != 1 || !slices.Contains(cargo.Releases, lt.Release(1)) {
		t.Errorf("it has %d intents, and the releases %v", len(cargo.Notices), cargo.Releases)
	}
}

func TestAnUnsignedReturnToAProgramCarriesItsEarlierSignature(t *testing.T) {
	s, d, upgrade := newTrio(t, 3), lt.New(), lt.Deploy(1, "a")
	upgrade.App, upgrade.Spec.Runtime = spec.SelfApp, spec.Self
	g, build := s.leader().ground, signing.NewBuild(spec.SelfApp, []digest.Sum{lt.Release(1)}, upgrade.Spec, nil)
	g.ledger = d.Ledger
	for _, signature := range [][]byte{wire.Encode(keys.SeededAuthority(1).State(signing.Claim{Build: &build})), nil} {
		upgrade.Signature = signature
		submit, refusal := g.approve(ledger.Submit{Submission: upgrade}, []string{"a"}, false)
		submit.Submission.Signature = nil
		number := d.Do(ledger.Command{Caller: &lt.Admin, Submit: &submit}).Number
		d.Hear("a", message.Report{Apps: []message.AppStatus{{App: spec.SelfApp, Generation: number, State: message.Running}}})
		pair := d.Pair("a", spec.SelfApp)
		if err := g.signingRules().Check(spec.SelfApp, lt.Release(1), d.Intent(pair, pair.Newest()).Spec); refusal != nil || err != nil {
			t.Errorf("generation %d is refused: %v, %v", number, refusal, err)
		}
	}
}

func TestAGroundThatIsRestoredUnderASlowClockNumbersNothingUntilAClusterReports(t *testing.T) {
	s := newTrio(t, 3)
	s.save(lt.Deploy(1, "a"))
	for _, m := range s.members {
		m.host.Skew(-time.Hour)
	}
	s.vouchForOne()
	if _, err := s.submit(lt.Deploy(2, "a")); api.KindOf(err) != api.Conflict {
		t.Errorf("a deploy gave %v", err)
	}
	g := s.leader().ground
	g.propose(ledger.Command{Report: &ledger.Heard[message.Report]{Cluster: "b", Body: message.Report{Heard: g.ledger.Reformed()}}}, func(uint64, error) {})
	s.Run(time.Minute)
	s.save(lt.Deploy(2, "a"))
}

func TestARestoredGroundTakesOnlyTheRootsSignature(t *testing.T) {
	s, root, ops, upgrade := newTrio(t, 3), keys.SeededAuthority(1), keys.SeededAuthority(2), lt.Deploy(1, "a")
	grant := root.State(signing.Claim{Grant: &signing.Signer{Name: "ops", Key: ops.Signer().PublicKey().Marshal()}})
	s.leader().ground.ChangeKeys(lt.Admin, api.KeyChange{Statement: wire.Encode(grant)}, func(api.Amendment, error) {})
	s.Run(time.Minute)
	upgrade.App, upgrade.Spec.Runtime = spec.SelfApp, spec.Self
	takes := func(signer keys.Authority) bool {
		upgrade.Signature = wire.Encode(signer.State(signing.Claim{Build: new(signing.NewBuild(spec.SelfApp, []digest.Sum{lt.Release(1)}, upgrade.Spec, nil))}))
		_, refusal := s.leader().ground.approve(ledger.Submit{Submission: upgrade}, []string{"a"}, false)
		return refusal == nil
	}
	before := takes(ops)
	if s.vouchForOne(); !before || takes(ops) || !takes(root) {
		t.Errorf("it took the signer's: %v; now that: %v, and the root's: %v", before, takes(ops), takes(root))
	}
	g := s.leader().ground
	shutOut := ops.State(signing.Claim{ShutOut: &signing.ShutOut{Fleet: g.signingRules().Root.Fingerprint(), Node: g.ledger.Fleet().Node("b")}})
	g.ChangeKeys(lt.Admin, api.KeyChange{Statement: wire.Encode(shutOut)}, func(api.Amendment, error) {})
	if s.Run(time.Minute); g.ledger.Site("b") == nil {
		t.Error("the signer has revoked a site")
	}
}

func TestTheBackupsCountOfMachinesDoesNotSpreadBeforeTheFleetIsApplied(t *testing.T) {
	s := newTrio(t, 3)
	recharter := func(machines int) (err error) {
		s.leader().ground.amend(lt.Admin, ledger.Request{}, false, func(_ api.Amendment, failure error) { err = failure }, func() drafter {
			return func(fleet spec.Fleet, charter message.Charter) (amend.Draft, error) {
				charter.Members = slices.Clone(charter.Members)
				charter.Members[len(charter.Members)-1].Machines = machines
				return amend.Remark(fleet, charter, "a new charter"), nil
			}
		})
		s.Run(time.Minute)
		return err
	}
	before := recharter(2)
	s.vouchForOne()
	if after := recharter(3); before != nil || api.KindOf(after) != api.Conflict {
		t.Errorf("before the restore it gave %v, and then %v", before, after)
	}
}

func TestApplySendsAgainALostReleaseThatRanOnceItsClusterLacksIt(t *testing.T) {
	d := lt.New()
	d.Submit(lt.Deploy(1, "a"))
	d.Report("a", 1, message.Running, 1)
	d.Hear("a", message.Report{Epoch: 2})
	difference := api.Difference{App: lt.App, Targeted: []string{"a"}}
	addLostReleases(status.View{Ledger: d.Ledger, Lost: func() map[digest.Sum]bool { return map[digest.Sum]bool{lt.Release(1): true} }}, &difference)
	if len(difference.Differing) != 1 {
		t.Error("it is called unchanged")
	}
}

func TestAReleaseThatNoReplicaHasMakesNoneUnhealthy(t *testing.T) {
	s := newTrio(t, 3)
	s.save(lt.Deploy(1, "a"))
	g := s.leader().ground
	g.retention.depot, g.retention.missing[lt.Release(1)] = emptyDepot{g.config.Depot}, true
	before := g.Health()
	g.retention.nowhere[lt.Release(1)] = true
	if after := g.Health(); before.Healthy || !after.Healthy || after.Lost != 1 {
		t.Errorf("its account was %+v, and is %+v", before, after)
	}
}

func TestNoNewDeployHasASignatureThatCoversAMixtureOfOverrides(t *testing.T) {
	g, upgrade := newTrio(t, 3).leader().ground, lt.Deploy(1, "a")
	upgrade.App, upgrade.Spec.Runtime = spec.SelfApp, spec.Self
	upgrade.Spec.Overrides = []spec.Override{{Clusters: []string{"b"}, Env: map[string]string{"A": "1", "B": "2"}}}
	build := signing.NewBuild(spec.SelfApp, []digest.Sum{lt.Release(1)}, upgrade.Spec, nil)
	for _, layers := range [][]signing.Layer{build.Layers, nil} { // release 3.0 wrote none
		build.Layers = layers
		upgrade.Signature = wire.Encode(keys.SeededAuthority(1).State(signing.Claim{Build: &build}))
		if _, refusal := g.approve(ledger.Submit{Submission: upgrade}, []string{"a"}, false); (refusal == nil) != (layers != nil) {
			t.Errorf("with %d layers: %v", len(layers), refusal)
		}
	}
}

func TestAnAlertNamesAReleaseThatNoReplicaHas(t *testing.T) {
	s := newTrio(t, 3)
	s.save(lt.Deploy(1, "a"))
	g, sound := s.leader().ground, s.leader().ground.config.Depot
	named := func() bool {
		s.Run(time.Minute)
		alerts, _ := g.view.For(lt.Admin).Alerts()
		return slices.ContainsFunc(alerts, func(a api.Alert) bool {
			return a.Kind == api.ReleaseGone && a.App == lt.App && strings.Contains(a.Message, fmt.Sprint(lt.Release(1).Short()))
		})
	}
	g.retention.depot, g.retention.nowhere[lt.Release(1)] = emptyDepot{sound}, true
	if !named() {
		t.Error("no alert names it")
	}
	g.retention.depot = sound
	if named() {
		t.Error("the alert outlasts its mending")
	}
}
