package custody

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lodestar/internal/dtn/bundle"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func TestAHopThatLosesPowerAsItSignalsLosesNothing(t *testing.T) {
	t.Parallel()
	for _, hop := range []contact.Node{2, 10} {
		for _, signalLeft := range []bool{false, true} {
			t.Run(fmt.Sprint(hop, signalLeft), func(t *testing.T) {
				net := newNetwork(t, ample, repeated(120, 6, window{a: 1, b: 2, start: 1, end: 11}, window{a: 2, b: 10, start: 60, end: 70}))
				cuts := 0
				net.drop = func(from, _ contact.Node, b bundle.Bundle) bool {
					if from != hop || b.Flags&bundle.AdminRecord == 0 || cuts == 5 {
						return false
					}
					cuts++
					net.After(0, func() { net.hosts[hop].PowerOff(); net.hosts[hop].Start() })
					return !signalLeft
				}
				patch := net.patch(20 * mb)
				net.ship(10, net.job("a", message.Routine, patch))
				net.nodes[ground].Post(message.KindIntent, 10, "a", []byte("intent"))
				net.mustArrive(10, patch, 320)
				net.runUntil(700)
				if pinned := net.nodes[2].hold.Pinned; cuts != 5 || pinned != 0 || len(net.delivered[10]) == 0 {
					t.Fatalf("after %d cuts, %d bytes are still in custody and the cluster got %q", cuts, pinned, net.got(10))
				}
			})
		}
	}
}

// The network fails the test on any bundle id that it sees twice.
func TestAnOldDiskAndASteppedClockReuseNoBundleID(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, repeated(20, 6, window{a: 1, b: 2, start: 1, end: 19}, window{a: 2, b: 10, start: 1, end: 19}))
	net.runUntil(2)
	relay := net.hosts[2]
	old := relay.Disk().Snapshot()
	for round := range int64(4) {
		began := net.Now()
		patch := net.patch(mb + round)
		net.ship(10, net.job("a", message.Routine, patch))
		net.mustArrive(10, patch, began.Minutes()+10)
		relay.PowerOff()
		relay.Disk().Restore(old)
		relay.Skew(2*time.Minute - net.Now())
		relay.Start()
	}
}

func TestNothingExpiresIn400DaysOfSilence(t *testing.T) {
	t.Parallel()
	const later = 400 * 24 * 60
	net := newNetwork(t, ample, []window{{a: 1, b: 2, start: 1, end: 11}, {a: 2, b: 10, start: later, end: later + 10}})
	patch := net.patch(mb)
	net.ship(10, net.job("a", message.Routine, patch))
	net.nodes[ground].Post(message.KindIntent, 10, "a", []byte("intent"))
	net.mustArrive(10, patch, later+10)
	if net.got(10) != "intent" {
		t.Fatalf("the cluster got %q", net.got(10))
	}
}

func TestNullAddressesHarmNothing(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*bundle.Bundle){
		"source":      func(b *bundle.Bundle) { b.Source = bundle.EID{} },
		"destination": func(b *bundle.Bundle) { b.Destination = bundle.EID{} },
		"report-to":   func(b *bundle.Bundle) { b.ReportTo = bundle.EID{} },
		"custodian":   func(b *bundle.Bundle) { b.SetCustody(bundle.Custody{Number: 1 << 40, Series: 1}) },
	} {
		t.Run(name, func(t *testing.T) {
			net := newNetwork(t, ample, chain())
			net.alter = func(_ contact.Node, b *bundle.Bundle) { spoil(b) }
			patch := net.patch(mb)
			net.ship(10, net.job("a", message.Routine, patch))
			net.runUntil(100)
			net.alter = nil
			net.mustArrive(10, patch, 560)
		})
	}
}

// A relay starts from the charter that it was installed with.
func TestARecallFreesARestartedRelayOfALaterClustersPieces(t *testing.T) {
	t.Parallel()
	windows := []window{{a: 1, b: 2, start: 1, end: 61}, {a: 2, b: 10, start: 600, end: 610}}
	net := newNetwork(t, ample, windows)
	net.fleet.Clusters = append(net.fleet.Clusters, spec.Cluster{Site: spec.Site{Name: "later", Node: 11}})
	charter := net.authority.Charter(net.fleet, planOf(t, append(windows, window{a: 2, b: 11, start: 90, end: 100})).Encode())
	charter.Version++
	net.nodes[ground].Govern(charter)
	net.runUntil(5)
	net.ship(11, net.job("a", message.Routine, net.patch(20*mb)))
	net.runUntil(30)
	net.hosts[2].PowerOff()
	net.hosts[2].Start()
	net.runUntil(31)
	pinned := net.nodes[2].hold.Pinned
	net.ship(11)
	if net.runUntil(80); pinned == 0 || net.nodes[2].hold.Pinned != 0 {
		t.Fatalf("custody went from %d to %d bytes", pinned, net.nodes[2].hold.Pinned)
	}
}

func TestDamageIsFoundEarlyEvenIfTheClaimsWentWithIt(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, append(repeated(120, 4, window{a: 1, b: 2, start: 1, end: 11}), window{a: 2, b: 10, start: 200, end: 210}))
	patch := net.patch(20 * mb)
	net.ship(10, net.job("a", message.Routine, patch))
	net.runUntil(50)
	net.hosts[2].Disk().DamageBlobs(5)
	net.hosts[2].Disk().DamageKV()
	net.hosts[2].Start()
	net.mustArrive(10, patch, 210)
}

func TestASiteRecoversFromACopyThatSignedWithHigherStamps(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		from, to contact.Node
		kind     message.Kind
	}{{ground, 10, message.KindIntent}, {10, ground, message.KindReport}} {
		// The copy's word reaches the far end, and the near relay forgets it.
		net := newNetwork(t, ample, repeated(60, 40, window{a: 1, b: 2, start: 1, end: 11}, window{a: 2, b: 3, start: 20, end: 30}, window{a: 3, b: 10, start: 40, end: 50}))
		net.nodes[c.from].Activate(1, 1<<30)
		net.nodes[c.from].Post(c.kind, c.to, "", []byte("copy"))
		net.runUntil(235)
		near := net.hosts[map[contact.Node]contact.Node{ground: 2, 10: 3}[c.from]]
		near.PowerOff()
		near.Disk().Wipe()
		near.Start()
		for round, patience := range []int{12, 4} {
			// The second round is a restart, which must not have to learn it again.
			net.hosts[c.from].PowerOff()
			net.hosts[c.from].Start()
			word := fmt.Sprint("real", round)
			for hour := 0; !strings.Contains(net.got(c.to), word); hour++ {
				if hour > patience {
					t.Fatalf("node %d has only got %q", c.to, net.got(c.to))
				}
				net.nodes[c.from].Post(c.kind, c.to, "", fmt.Append(nil, word, hour))
				net.Run(time.Hour)
			}
		}
	}
}

func TestASiteThatIsAddedWhileItsWindowIsOpenIsServed(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, []window{{a: 1, b: 2, start: 1, end: 60}, {a: 2, b: 10, start: 10, end: 60}})
	whole := net.nodes[ground].Charter()
	without := whole
	without.Members = slices.DeleteFunc(slices.Clone(whole.Members), func(m message.Member) bool { return m.Node == 10 })
	without.Version, whole.Version = whole.Version+1, whole.Version+2
	net.nodes[ground].Govern(without)
	net.runUntil(20)
	net.nodes[ground].Govern(whole)
	patch := net.patch(mb)
	net.ship(10, net.job("a", message.Routine, patch))
	net.mustArrive(10, patch, 25)
}

func TestARelayThatRestartsInAFastTransferIsSentWhatItLostAtOnce(t *testing.T) {
	t.Parallel()
	for _, wiped := range []bool{false, true} {
		windows := []window{{a: ground, b: 2}, {a: 2, b: 10}}
		for i := range windows {
			windows[i].end, windows[i].rate, windows[i].delay = minutesADay, 10*mb, 10*time.Millisecond
		}
		net := newNetwork(t, ample, windows)
		net.runUntil(10)
		patch := net.patch(60 * mb)
		net.ship(10, net.job("maps", message.Routine, patch))
		net.RunUntil(time.Minute, func() bool { return len(net.arrived[2]) > 20 })
		began := net.Now()
		net.hosts[2].PowerOff()
		if wiped {
			net.hosts[2].Disk().Wipe()
		}
		net.After(2*time.Second, func() { net.hosts[2].Start() })
		net.mustArrive(10, patch, 120)
		if took := net.Now() - began; took > 20*time.Second {
			t.Errorf("6 s of pieces took %v (wiped: %v)", took, wiped)
		}
	}
}

func TestARestartedRelaySoonHearsWhatItsClusterHas(t *testing.T) {
	t.Parallel()
	windows := []window{{a: ground, b: 2, rate: 20 * mb}, {a: 2, b: 10, rate: 2 * mb}}
	for i := range windows {
		windows[i].end, windows[i].delay = minutesADay, time.Second
	}
	net := newNetwork(t, ample, windows)
	net.runUntil(10)
	patch := net.patch(60 * mb)
	net.ship(10, net.job("maps", message.Routine, patch))
	net.RunUntil(time.Minute, func() bool { return len(net.arrived[10]) > 180 })
	began := net.Now()
	net.hosts[2].PowerOff()
	net.After(2*time.Second, func() { net.hosts[2].Start() })
	net.mustArrive(10, patch, 120)
	if took := net.Now() - began; took > 18*time.Second {
		t.Errorf("7 s of pieces took %v", took)
	}
}

func TestADiskThatWasFullForSecondsCostsSeconds(t *testing.T) {
	t.Parallel()
	windows := []window{{a: ground, b: 2}, {a: 2, b: 10}}
	for i := range windows {
		windows[i].end, windows[i].rate, windows[i].delay = minutesADay, 10*mb, 10*time.Millisecond
	}
	net := newNetwork(t, ample, windows)
	net.runUntil(10)
	began, patch := net.Now(), net.patch(60*mb)
	net.After(time.Second, func() { net.hosts[2].Disk().SetFull(true) })
	net.After(6*time.Second, func() { net.hosts[2].Disk().SetFull(false) })
	net.ship(10, net.job("maps", message.Routine, patch))
	net.mustArrive(10, patch, 120)
	if took := net.Now() - began; took > 25*time.Second {
		t.Errorf("6 s of pieces took %v", took)
	}
}
