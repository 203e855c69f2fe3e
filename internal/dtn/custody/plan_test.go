package custody

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"lodestar/internal/dtn/bundle"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/share"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
)

func eachLevel(t *testing.T, test func(*testing.T, level.Level)) {
	for _, at := range []level.Level{level.Second, level.Top} {
		t.Run("level "+at.String(), func(t *testing.T) { test(t, at) })
	}
}

func (net *network) restart(nodes ...contact.Node) {
	for _, node := range nodes {
		net.hosts[node].Kill()
		net.hosts[node].Start()
	}
}

func (net *network) wipe(node contact.Node) {
	net.hosts[node].Kill()
	net.hosts[node].Disk().Wipe()
	net.hosts[node].Start()
}

func (net *network) replan(windows []window) *contact.Plan {
	plan := planOf(net.t, windows)
	net.recharter(func(c *message.Charter) { c.Plan = plan.Encode() })
	return plan
}

// mustHave checks that some nodes have their share of a plan, or all of it if they take no slices.
func (net *network) mustHave(minute float64, plan *contact.Plan, nodes ...contact.Node) {
	net.t.Helper()
	net.runUntil(minute)
	for _, node := range nodes {
		n, want := net.nodes[node], plan
		if n.fleet.Self.TakesSlices() {
			_, want = share.Cut(net.nodes[ground].Charter(), plan, node)
		}
		if !bytes.Equal(n.Plan().Encode(), want.Encode()) {
			net.t.Errorf("at minute %v node %d has %d contacts, and should have %d", minute, node, len(n.Plan().Schedule().Contacts), len(want.Schedule().Contacts))
		}
	}
}

// countCharters adds up, by receiver, the bytes of the distinct charters and slices that cross a link from now on.
func (net *network) countCharters() map[contact.Node]int {
	received, seen := map[contact.Node]int{}, map[string]bool{}
	net.drop = func(_, to contact.Node, b bundle.Bundle) bool {
		if kind, key := kindOf(b), string(rune(to))+string(b.Payload); (kind.Charters() || kind.HasEdition()) && !seen[key] {
			received[to], seen[key] = received[to]+len(b.Payload), true
		}
		return false
	}
	return received
}

// twoBranches has relay 2 before clusters 10 and 11, and relay 3 before cluster 12. They talk every ten minutes.
func twoBranches(times int) []window {
	return repeated(10, times, window{a: ground, b: 2, start: 1, end: 4}, window{a: ground, b: 3, start: 1, end: 4},
		window{a: 2, b: 10, start: 5, end: 8}, window{a: 2, b: 11, start: 5, end: 8}, window{a: 3, b: 12, start: 5, end: 8})
}

func TestOneChangedContactGoesOnlyToThoseConcerned(t *testing.T) {
	t.Parallel()
	windows := twoBranches(1000)
	net := newNetwork(t, ample, windows)
	net.recharter(func(*message.Charter) {})
	net.runUntil(39)
	for round := range 3 {
		if round == 2 {
			net.restart(ground, 2, 10)
			net.Run(minutes(30))
		}
		received := net.countCharters()
		windows = append(windows, window{a: 2, b: 10, start: float64(9009 + 10*round), end: float64(9010 + 10*round)})
		plan := net.replan(windows)
		net.Run(minutes(1))
		if behind := net.nodes[ground].Behind(); len(behind) != 2 || behind[0].Node != 2 || behind[1].Node != 10 || behind[1].Members {
			t.Errorf("these are behind: %v", behind)
		}
		net.mustHave(net.Now().Minutes()+29, plan, 2, 3, 10, 11, 12)
		if len(received) != 2 || received[2] > 2000 || received[10] > 1000 {
			t.Errorf("in round %d the nodes received %v bytes", round, received)
		}
		if behind := net.nodes[ground].Behind(); len(behind) > 0 {
			t.Errorf("these are still behind: %v", behind)
		}
	}
}

func TestASiteThatIsSilentForTwoWeeksFindsItsNextContact(t *testing.T) {
	t.Parallel()
	trunks := []window{{a: ground, b: 2, start: 1, end: 30 * minutesADay}, {a: ground, b: 3, start: 1, end: 30 * minutesADay}}
	// The plan reaches three days ahead, and the site moves to another relay on the tenth.
	days := func(first int) (windows []window) {
		for day := first; day < first+3; day++ {
			windows = append(windows, window{a: contact.Node(2 + day/10), b: 10, start: float64(day*minutesADay + 60), end: float64(day*minutesADay + 70)})
		}
		return append(windows, trunks...)
	}
	net := newNetwork(t, ample, days(0))
	net.runUntil(100)
	net.drop = func(from, to contact.Node, _ bundle.Bundle) bool { return from == 10 || to == 10 }
	var plan *contact.Plan
	for day := 1; day <= 14; day++ {
		net.runUntil(float64(day * minutesADay))
		plan = net.replan(days(day))
	}
	if behind := net.nodes[ground].Behind(); !slices.ContainsFunc(behind, func(lag Lag) bool { return lag.Node == 10 && lag.Plan && lag.Members }) {
		t.Errorf("these are behind: %v", behind)
	}
	net.drop = func(_, _ contact.Node, _ bundle.Bundle) bool { return false }
	net.nodes[10].Post(message.KindReport, ground, "", []byte("back"))
	if net.mustHave(14*minutesADay+70, plan, 10); net.got(ground) == "" {
		t.Error("its report did not leave in its first contact")
	}
}

func TestASiteThatGoesBackToAnOlderShareIsMended(t *testing.T) {
	t.Parallel()
	windows := twoBranches(100)
	net := newNetwork(t, ample, windows)
	var plan *contact.Plan
	for round := range 3 {
		windows = append(windows, window{a: 2, b: 10, start: float64(2000 + 10*round), end: float64(2001 + 10*round)})
		plan = net.replan(windows)
		net.Run(minutes(30))
	}
	net.wipe(10)
	net.wipe(2)
	net.mustHave(150, plan, 2, 10, 11)
}

func TestAChangeThatIsUndoneOnItsWayDoesNotStay(t *testing.T) {
	t.Parallel()
	windows := twoBranches(100)
	net := newNetwork(t, ample, windows)
	net.recharter(func(*message.Charter) {})
	net.runUntil(40)
	net.drop = func(from, _ contact.Node, _ bundle.Bundle) bool { return from == 10 }
	net.mustHave(50, net.replan(append(slices.Clone(windows), window{a: 2, b: 10, start: 2000, end: 2001})), 10)
	net.mustHave(60, net.replan(windows), 10)
}

func TestOnlyTheWayToASiteThatTakesNoSlicesCarriesTheWholeCharter(t *testing.T) {
	t.Parallel()
	for _, old := range []contact.Node{2, 10} {
		windows := twoBranches(100)
		net := newNetworkAt(t, level.Second, ample, windows)
		net.recharter(func(c *message.Charter) {
			for i := range c.Members {
				if c.Members[i].Node != old {
					c.Members[i].Level = level.Top
				}
			}
		})
		net.runUntil(59)
		net.drop = func(_, to contact.Node, b bundle.Bundle) bool {
			if kind := kindOf(b); to == old && kind.HasEdition() || (to == 3 || to == 12 || to == 11 && old == 10) && kind == message.KindCharter {
				t.Errorf("with node %d not raised, node %d was sent a notice of kind %d", old, to, kind)
			}
			return false
		}
		for _, cluster := range []contact.Node{10, 11, 12} {
			windows = append(windows, window{a: 2 + cluster/12, b: cluster, start: 2000, end: 2001})
		}
		net.mustHave(70, net.replan(windows), 2, 3, 10, 11, 12)
	}
}

func TestANodeThatIsInstalledWithAKeyThatIsNotYetAppliedIsPutRight(t *testing.T) {
	t.Parallel()
	for _, node := range []contact.Node{2, 10} {
		net := newNetwork(t, ample, twoBranches(100))
		net.runUntil(20)
		ahead := net.fleet
		ahead.Clusters = slices.Clone(ahead.Clusters)
		ahead.Clusters[0].KeyVersion++
		net.installed[node], _ = share.Cut(net.authority.Charter(ahead, net.installed[ground].Plan), net.nodes[ground].Plan(), node)
		net.wipe(node)
		net.nodes[10].Post(message.KindReport, ground, "", []byte("heard"))
		if net.runUntil(80); net.got(ground) == "" {
			t.Errorf("with node %d installed early, the cluster is not heard", node)
		}
	}
}

func TestARestoredGroundGetsTheNewerPlanBack(t *testing.T) {
	t.Parallel()
	const relay, cluster, away contact.Node = 2, 10, 11
	often := repeated(10, 40, window{a: ground, b: relay, start: 1, end: 4}, window{a: relay, b: cluster, start: 5, end: 8})
	windows := append(often, window{a: relay, b: away, start: 150, end: 155}, window{a: relay, b: away, start: 250, end: 255})
	eachLevel(t, func(t *testing.T, at level.Level) {
		net := newNetworkAt(t, at, 100e6, windows)
		backup := net.nodes[ground].Charter()
		publish := func(version uint64, plan []byte) {
			charter := backup
			charter.Version, charter.Plan = version, plan
			net.nodes[ground].Govern(charter)
		}
		newer := planOf(t, append(windows, window{a: ground, b: relay, start: 900, end: 910}))
		publish(2, newer.Encode())
		net.mustHave(29, newer, ground, relay, cluster)

		net.wipe(ground)
		publish(1000, backup.InheritedPlan())
		net.mustHave(69, newer, ground, relay, cluster)

		// It outlasts restarts, and reaches a site that had missed it.
		net.restart(ground, relay, cluster)
		net.mustHave(179, newer, ground, relay, cluster, away)

		publish(1001, backup.Plan) // as an operator has applied it
		net.mustHave(279, planOf(t, windows), ground, relay, cluster, away)
	})
}

func TestAGroundThatIsRestoredInPlaceGivesAWipedRelayTheNewerPlan(t *testing.T) {
	t.Parallel()
	const relay, cluster contact.Node = 2, 10
	windows := []window{{a: ground, b: relay, start: 1, end: minutesADay}, {a: relay, b: cluster, start: 1, end: minutesADay}}
	eachLevel(t, func(t *testing.T, at level.Level) {
		net := newNetworkAt(t, at, 100e6, windows)
		net.recharter(func(*message.Charter) {})
		backup := net.nodes[ground].Charter()
		newer := net.replan(append(windows, window{a: relay, b: cluster, start: 2000, end: 2010}))
		net.runUntil(29)
		net.wipe(ground)
		net.nodes[ground].Govern(backup)
		net.mustHave(69, newer, ground)
		net.wipe(relay)
		net.mustHave(75, newer, relay, cluster)
	})
}

func TestARestoredGroundTakesNoPlanThatItNeverSigned(t *testing.T) {
	t.Parallel()
	windows := []window{{a: ground, b: 2, start: 1, end: minutesADay}, {a: 2, b: 10, start: 1, end: minutesADay}}
	net := newNetwork(t, ample, windows)
	net.replan(append(windows, window{a: 2, b: 10, start: 2000, end: 2010}))
	net.runUntil(20)
	net.hosts[10].Kill()
	net.nodes[2].given.Plan = planOf(t, append(windows, window{a: 2, b: 10, start: 3000, end: 3010})).Encode()
	net.wipe(ground)
	net.mustHave(90, planOf(t, windows), ground)
	if _, answered := net.nodes[ground].governor.copies[2]; !answered {
		t.Error("the relay never answered")
	}
}

func TestASiteThatGoesBackToAPlanThatHasRunOutGetsItsShareUnasked(t *testing.T) {
	t.Parallel()
	// It hears from one relay and speaks to another, so nothing that it hears opens a way back.
	days := func(count int) []window {
		return repeated(60, 24*count, window{a: ground, b: 2, start: 1, end: 4}, window{a: ground, b: 3, start: 1, end: 4},
			window{a: 2, b: 10, start: 10, end: 15, forwardOnly: true}, window{a: 10, b: 3, start: 30, end: 35, forwardOnly: true})
	}
	net := newNetwork(t, ample, days(1))
	net.replan(days(2))
	net.runUntil(minutesADay)
	plan := net.replan(days(3))
	net.runUntil(minutesADay + 300)
	net.wipe(10)
	net.mustHave(minutesADay+300+9*60, plan, 10)
}

func TestAnInventoryShowsNoShareThatAPowerCutCouldTake(t *testing.T) {
	t.Parallel()
	windows := []window{{a: ground, b: 2, start: 1, end: 20}}
	net := newNetwork(t, ample, windows)
	net.runUntil(5)
	net.hosts[2].Disk().SetSyncTime(time.Hour)
	net.replan(append(windows, window{a: ground, b: 2, start: 2000, end: 2001}))
	if net.runUntil(20); net.nodes[2].Charter().Version != 2 || len(net.nodes[ground].Behind()) != 1 {
		t.Errorf("the relay has charter %d, and these are behind: %v", net.nodes[2].Charter().Version, net.nodes[ground].Behind())
	}
}

func TestARestoredGroundIsToldOfATrunkThatItsBackupLacks(t *testing.T) {
	t.Parallel()
	trunk := func(relay contact.Node) window { return window{a: ground, b: relay, start: 1, end: minutesADay} }
	net := newNetwork(t, ample, []window{trunk(2), trunk(3), {a: 2, b: 10, start: 1, end: minutesADay}})
	backup := net.nodes[ground].Charter()
	backup.Plan = planOf(t, []window{trunk(2), {a: 2, b: 10, start: 1, end: minutesADay}}).Encode()
	moved := net.replan([]window{trunk(2), trunk(3), {a: 3, b: 10, start: 1, end: minutesADay}})
	net.runUntil(30)
	net.installed[ground] = backup
	net.wipe(ground)
	net.mustHave(6*60, moved, ground, 2, 3, 10)
}

func TestAGroundThatIsRestoredToItsInstallationGetsTheNewerPlanBack(t *testing.T) {
	t.Parallel()
	windows := twoBranches(100)
	eachLevel(t, func(t *testing.T, at level.Level) {
		net := newNetworkAt(t, at, ample, windows)
		newer := net.replan(append(slices.Clone(windows), window{a: 2, b: 10, start: 2000, end: 2010}))
		net.runUntil(29)
		net.wipe(ground)
		net.mustHave(69, newer, ground, 2, 10)
	})
}

// A link goes on answering a site that a new plan has left out, and then names no ends in its contact.
func TestAContactThatOutlivesItsPlaceInThePlanIsStillUsed(t *testing.T) {
	t.Parallel()
	both := []window{{a: 1, b: 10, start: 1, end: minutesADay}, {a: 1, b: 11, start: 1, end: minutesADay}}
	for _, revisedBefore := range []bool{true, false} {
		net := newNetwork(t, ample, both)
		net.runUntil(5)
		node, radio := net.nodes[ground], net.radios[ground]
		answered := *radio.open[10]
		answered.From, answered.To = 0, 0
		adopt := func(windows []window) { node.rewire(node.fleet.Charter, planOf(t, windows)) }
		if revisedBefore {
			radio.user.Revised(10, answered)
			adopt(both[1:])
			adopt(both)
		} else {
			adopt(both[1:])
			radio.user.Revised(10, answered)
		}
		if !node.peers[10].Open {
			t.Errorf("the contact is closed, if whether the plan has it again is %v", revisedBefore)
		}
	}
}
