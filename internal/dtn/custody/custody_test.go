package custody

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"lodestar/internal/dtn/bundle"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/transfer"
	"lodestar/internal/protocol/message"
)

const (
	mb    = 1_000_000
	ample = 1000 * mb
	mars  = 22 * time.Minute
)

// chain is a trunk too short for a round trip, and a last hop after it. Each
// window carries 60 MB, and they come every two hours.
func chain() []window {
	return repeated(120, 12, window{a: 1, b: 2, start: 1, end: 11, delay: mars}, window{a: 2, b: 10, start: 60, end: 70})
}

func TestAPatchRunsWithNoRoundTripAndCustodyIsThenReleased(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, chain())
	patch := net.patch(20 * mb)
	net.ship(10, net.job("a", message.Routine, patch))
	net.runUntil(59)
	if pinned := net.nodes[2].hold.Pinned; pinned < patch.Size {
		t.Fatalf("the relay has custody of %d bytes, not the whole patch", pinned)
	}
	net.mustArrive(10, patch, 65)
	net.runUntil(600)
	if pinned, again := net.nodes[2].hold.Pinned, net.count(2, sentAgain)+net.count(10, sentAgain); pinned != 0 || again != 0 {
		t.Fatalf("%d bytes are still in custody, and %d were sent again", pinned, again)
	}
}

func TestLostSignalsCauseNoResendAndStrandNothing(t *testing.T) {
	t.Parallel()
	for _, lostOfTen := range []int{3, 7, 10} {
		t.Run(fmt.Sprint(lostOfTen), func(t *testing.T) {
			net := newNetwork(t, ample, chain())
			random := net.NewRand("signals")
			net.drop = func(_, _ contact.Node, b bundle.Bundle) bool {
				return b.Flags&bundle.AdminRecord != 0 && random.IntN(10) < lostOfTen
			}
			patch := net.patch(150 * mb)
			net.ship(10, net.job("a", message.Bulk, patch))
			net.mustArrive(10, patch, 430)
			net.runUntil(700)
			if pinned, again := net.nodes[2].hold.Pinned, net.count(2, sentAgain)+net.count(10, sentAgain); pinned != 0 || again != 0 {
				t.Fatalf("%d bytes are still in custody, and %d were sent again", pinned, again)
			}
		})
	}
}

func TestKillingTheReceiverAtEveryTenthKeepsWhatArrived(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, repeated(70, 4, window{a: 1, b: 10, start: 1, end: 61}))
	patch := net.patch(100 * mb)
	net.ship(10, net.job("a", message.Routine, patch))
	for tenth := range int64(9) {
		net.RunUntil(time.Hour, func() bool { got, _ := net.nodes[10].Received(patch.ID); return got > (tenth+1)*patch.Size/10 })
		net.hosts[10].PowerOff()
		net.Run(2 * time.Second)
		net.hosts[10].Start()
	}
	net.mustArrive(10, patch, 140)
	if sent := net.count(10, func(a Arrived) bool { return !a.Spare }); sent > patch.Size*115/100 {
		t.Fatalf("%d bytes were sent for a patch of %d", sent, patch.Size)
	}
}

func TestWhatARelayLosesIsSentAgain(t *testing.T) {
	t.Parallel()
	faults := map[string]func(net *network){
		"wiped":   func(net *network) { net.hosts[2].Disk().Wipe() },
		"damaged": func(net *network) { net.hosts[2].Disk().DamageBlobs(5) },
		"no kv":   func(net *network) { net.hosts[2].Disk().DamageKV() },
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			net := newNetwork(t, ample, chain())
			patch := net.patch(20 * mb)
			net.ship(10, net.job("a", message.Routine, patch))
			net.nodes[ground].Post(message.KindIntent, 10, "a", []byte("intent"))
			net.runUntil(50)
			fault(net)
			net.hosts[2].Start()
			net.mustArrive(10, patch, 320)
			net.runUntil(320)
			if len(net.delivered[10]) == 0 {
				t.Fatal("the intent never arrived")
			}
		})
	}
}

func TestAcceptedCustodySurvivesPowerLoss(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, repeated(120, 1, window{a: 1, b: 2, start: 1, end: 11}, window{a: 2, b: 10, start: 60, end: 70}))
	patch := net.patch(10 * mb)
	net.ship(10, net.job("a", message.Routine, patch))
	checked := 0
	for step := range 40 {
		relay := net.nodes[2]
		seen := relay.peers[ground].channel.Accepts.Count()
		net.RunUntil(time.Minute, func() bool { return relay.peers[ground].channel.Accepts.Count() > seen+step%3 })
		before, _ := relay.Received(patch.ID)
		net.hosts[2].PowerOff()
		net.hosts[2].Start()
		if after, _ := net.nodes[2].Received(patch.ID); after < before || before > 0 && net.nodes[2].hold.Pinned < before {
			t.Fatalf("the relay accepted %d bytes, and has %d after losing power, %d in custody", before, after, net.nodes[2].hold.Pinned)
		}
		if before > 0 && before < patch.Size {
			checked++
		}
	}
	if checked < 5 {
		t.Fatalf("only %d power cuts fell within the transfer", checked)
	}
}

func TestAOneWayLinkWorksThroughAnotherWayBack(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, repeated(120, 6,
		window{a: 1, b: 2, start: 1, end: 11, forwardOnly: true}, window{a: 2, b: 10, start: 20, end: 30, forwardOnly: true},
		window{a: 10, b: 3, start: 40, end: 50, forwardOnly: true}, window{a: 3, b: 2, start: 55, end: 60, forwardOnly: true},
		window{a: 2, b: 3, start: 62, end: 64, forwardOnly: true}, window{a: 3, b: 1, start: 70, end: 80, forwardOnly: true}))
	random := net.NewRand("loss")
	net.drop = func(_, _ contact.Node, b bundle.Bundle) bool {
		return b.Destination.Service == transfer.PieceService && net.Now() < time.Hour && random.IntN(10) == 0
	}
	patch := net.patch(20 * mb)
	net.ship(10, net.job("a", message.Routine, patch))
	net.mustArrive(10, patch, 150)
	net.runUntil(400)
	if pinned := net.nodes[2].hold.Pinned; pinned != 0 {
		t.Fatalf("%d bytes are still in custody", pinned)
	}
}

func TestAnOverbookedWindowSpillsToASecondRoute(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, []window{
		{a: 1, b: 2, start: 1, end: 11}, {a: 2, b: 10, start: 20, end: 30},
		{a: 1, b: 3, start: 1, end: 11}, {a: 3, b: 10, start: 40, end: 50},
	})
	patch := net.patch(90 * mb)
	net.ship(10, net.job("a", message.Routine, patch))
	net.mustArrive(10, patch, 50)
}

func TestAPieceCrossesASharedHopOnce(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, []window{
		{a: 1, b: 2, start: 1, end: 31}, {a: 2, b: 3, start: 35, end: 55},
		{a: 2, b: 10, start: 60, end: 70}, {a: 3, b: 11, start: 60, end: 70}, {a: 3, b: 12, start: 80, end: 90},
	})
	patch := net.patch(20 * mb)
	for cluster := range contact.Node(3) {
		net.ship(10+cluster, net.job("a", message.Routine, patch))
	}
	net.mustArrive(12, patch, 90)
	all := func(Arrived) bool { return true }
	if !net.has(10, patch) || !net.has(11, patch) || net.count(2, all) != patch.Size || net.count(3, all) != patch.Size {
		t.Fatalf("the relays were sent %d and %d bytes of a patch of %d", net.count(2, all), net.count(3, all), patch.Size)
	}
}

func TestBulkCannotFillARelay(t *testing.T) {
	t.Parallel()
	const storage = 30 * mb
	net := newNetwork(t, storage, repeated(120, 12, window{a: 1, b: 2, start: 1, end: 41}, window{a: 2, b: 10, start: 60, end: 70}))
	bulk, urgent := net.patch(100*mb), net.patch(2*mb)
	jobs := []message.Job{net.job("a", message.Bulk, bulk)}
	net.ship(10, jobs...)
	net.runUntil(35)
	net.ship(10, append(jobs, net.job("b", message.Urgent, urgent))...)
	net.mustArrive(10, urgent, 61)
	net.RunUntil(24*time.Hour, func() bool {
		if used := net.nodes[2].hold.Used; used > storage {
			t.Fatalf("the relay holds %d bytes", used)
		}
		return net.has(10, bulk)
	})
	net.mustArrive(10, bulk, 1440)
}

func TestARecallFreesARelay(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, []window{{a: 1, b: 2, start: 1, end: 41}, {a: 2, b: 10, start: 60, end: 70}})
	net.ship(10, net.job("a", message.Routine, net.patch(20*mb)))
	net.runUntil(20)
	pinned := net.nodes[2].hold.Pinned
	net.ship(10)
	net.runUntil(80)
	if pinned == 0 || net.nodes[2].hold.Pinned != 0 || len(net.arrived[10]) != 0 {
		t.Fatalf("custody went from %d to %d bytes, and %d pieces were delivered", pinned, net.nodes[2].hold.Pinned, len(net.arrived[10]))
	}
}

func TestAFullDiskRefusesAndThenRecovers(t *testing.T) {
	t.Parallel()
	for _, full := range []contact.Node{2, 10} {
		net := newNetwork(t, ample, chain())
		net.hosts[full].Disk().SetFull(true)
		patch := net.patch(5 * mb)
		net.ship(10, net.job("a", message.Routine, patch))
		net.nodes[ground].Post(message.KindIntent, 10, "a", []byte("rollback"))
		net.runUntil(100)
		if net.got(10) != "rollback" {
			t.Fatalf("with node %d full, the cluster got %q", full, net.got(10))
		}
		net.hosts[full].Disk().SetFull(false)
		net.mustArrive(10, patch, 320)
	}
}

func TestANewerNoticeReplacesAnOlderOneInEveryQueue(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, []window{{a: 2, b: 10, start: 1, end: 61}, {a: 1, b: 2, start: 70, end: 80}})
	for version := range 3000 {
		net.nodes[10].Post(message.KindReport, ground, "", fmt.Append(bytes.Repeat([]byte(" "), 500), version))
		net.Run(time.Second)
	}
	net.runUntil(90)
	if len(net.delivered[ground]) != 1 || !bytes.HasSuffix([]byte(net.got(ground)), []byte(" 2999")) {
		t.Fatalf("the ground got %d reports", len(net.delivered[ground]))
	}
	if sent := net.sent[10]; sent > 70_000 {
		t.Fatalf("a report that changed every second for 50 minutes took %d bytes", sent)
	}
}

func TestRelaysForgetWithdrawnNotices(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, chain())
	for k := range 8 {
		net.nodes[ground].Withdraw(message.KindIntent, 10, fmt.Sprint(k-1))
		net.nodes[ground].Post(message.KindIntent, 10, fmt.Sprint(k), []byte(fmt.Sprint(k)))
		net.Run(2 * time.Hour)
	}
	held := len(net.nodes[2].Carry(10))
	if net.got(10) != "0 1 2 3 4 5 6 7" || held != 1 {
		t.Fatalf("the cluster got %q, and the relay holds %d notices", net.got(10), held)
	}
}

func TestANoticeWaitsForALeader(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, chain())
	net.nodes[10].Deactivate()
	net.nodes[ground].Post(message.KindIntent, 10, "a", []byte("intent"))
	net.runUntil(80)
	early := net.got(10)
	net.nodes[10].Activate(1, 9)
	net.Run(time.Second)
	if early != "" || net.got(10) != "intent" {
		t.Fatalf("got %q with no leader, and %q with one", early, net.got(10))
	}
}

func TestARelayCannotForgeAlterOrRedirect(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, repeated(120, 3, window{a: 1, b: 2, start: 1, end: 11}, window{a: 2, b: 10, start: 20, end: 30}, window{a: 2, b: 11, start: 20, end: 30}))
	patch := net.patch(2 * mb)
	net.ship(10, net.job("a", message.Routine, patch))
	net.nodes[ground].Post(message.KindIntent, 10, "a", []byte("true"))
	net.alter = func(from contact.Node, b *bundle.Bundle) {
		if from == 2 && net.Now() < time.Hour && b.Flags&bundle.AdminRecord == 0 {
			b.Payload = bytes.Clone(b.Payload)
			b.Payload[len(b.Payload)*3/4] ^= 1
		}
	}
	net.runUntil(60)
	relay := net.nodes[2]
	forged := message.Sign(message.Notice{Slot: message.Slot{Kind: message.KindIntent, From: ground, To: 10}, Body: []byte("forged")}, relay.config.Trust)
	own := message.Sign(message.Notice{Slot: message.Slot{Kind: message.KindIntent, From: 2, To: 10}, Body: []byte("own")}, relay.config.Trust)
	for _, err := range []error{net.nodes[10].Inject(forged), net.nodes[10].Inject(own), net.nodes[11].Inject(relay.Carry(10)[0])} {
		if err == nil {
			t.Error("a forged or redirected notice was taken")
		}
	}
	if got, _ := net.nodes[10].Received(patch.ID); got != 0 || net.got(10)+net.got(11) != "" {
		t.Fatalf("altered bundles gave %d bytes and the notices %q", got, net.got(10)+net.got(11))
	}
	net.mustArrive(10, patch, 150)
	for _, signed := range relay.Carry(10) {
		if err := net.nodes[10].Inject(signed); err != nil {
			t.Fatal(err)
		}
	}
	net.Run(time.Minute)
	if net.got(10) != "true" {
		t.Fatalf("after a replay the cluster has got %q", net.got(10))
	}
}

func TestANewCharterReachesEveryNodeAndOutlivesARestart(t *testing.T) {
	t.Parallel()
	first := []window{{a: 1, b: 2, start: 1, end: 11}, {a: 2, b: 10, start: 20, end: 30}}
	net := newNetwork(t, ample, first)
	charter := net.nodes[ground].Charter()
	charter.Version++
	charter.Plan = planOf(t, repeated(100, 2, first...)).Encode()
	net.nodes[ground].Govern(charter)
	net.runUntil(50)
	for _, node := range []contact.Node{ground, 2, 10} {
		net.hosts[node].PowerOff()
		net.hosts[node].Start()
	}
	patch := net.patch(mb)
	net.ship(10, net.job("a", message.Routine, patch))
	net.mustArrive(10, patch, 130)
}

func TestTheOutlookNamesTheWindow(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, chain())
	patch := net.patch(80 * mb)
	net.ship(10, net.job("a", message.Routine, patch))
	outlook, _ := net.nodes[ground].Outlook(10, "a")
	quote := net.nodes[ground].Quote([]Guess{{App: "b", Cluster: 10, Priority: message.Urgent, Bytes: 50 * mb}})[0]
	net.mustArrive(10, patch, 200)
	if off := outlook.Arrives.Sub(net.nodes[ground].Now()).Abs(); off > 2*time.Minute || len(outlook.Route) != 2 || outlook.Bytes != patch.Size {
		t.Fatalf("the outlook was %+v, which is off by %v", outlook, off)
	}
	if len(quote.Delays) != 1 || quote.Delays[0].App != "a" || quote.Delays[0].By < 100*time.Minute {
		t.Fatalf("the quote names the delays %+v", quote.Delays)
	}
}

func FuzzReceive(f *testing.F) {
	f.Add(uint8(transfer.NoticeService), []byte{}, []byte{0x83, 1, 0x40, 0x40})
	f.Add(uint8(transfer.PieceService), []byte{0xa0}, message.Piece{Size: 1, Data: []byte{1}}.Encode())
	f.Add(uint8(transfer.PieceService), []byte{0xa0}, message.Piece{Size: 1 << 62}.Encode())
	f.Fuzz(func(t *testing.T, service uint8, block, payload []byte) {
		net := newNetwork(t, 10*mb, chain()[:2])
		relay := net.nodes[2]
		b := bundle.Bundle{Source: bundle.IPN(ground, 0), Destination: bundle.IPN(relayNode, uint64(service%3)), Created: 1, Lifetime: bundle.Forever, CRC: bundle.CRC16}
		b.SetCustody(bundle.Custody{Number: 1, Series: 1, Custodian: bundle.IPN(ground, 0)})
		b.SetBlock(transfer.PieceBlockType, block)
		b.Payload = payload
		linkUser{relay}.Receive(ground, b.Encode())
		net.Run(2 * time.Hour)
		if relay.hold.Used > 10*mb || net.got(10) != "" {
			t.Fatalf("the relay holds %d bytes, and the cluster got %q", relay.hold.Used, net.got(10))
		}
	})
}

func TestASmallJobOvertakesALargeOneOfItsPriority(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, chain())
	large, small := net.patch(200*mb), net.patch(3*mb)
	net.ship(10, net.job("a", message.Routine, large), net.job("b", message.Routine, small))
	net.mustArrive(10, small, 61)
}

func TestASpareCopyCoversAMissedWindow(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, []window{
		{a: 1, b: 2, start: 1, end: 11}, {a: 2, b: 10, start: 20, end: 30},
		{a: 1, b: 3, start: 1, end: 11}, {a: 3, b: 10, start: 40, end: 50},
	})
	net.drop = func(from, to contact.Node, _ bundle.Bundle) bool { return from+to == 12 }
	patch := net.patch(10 * mb)
	net.ship(10, net.job("a", message.Routine, patch))
	net.mustArrive(10, patch, 43)
}

func TestAHalfSentPatchFinishesOverAnotherRelay(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, repeated(360, 6,
		window{a: 1, b: 2, start: 1, end: 31}, window{a: 2, b: 10, start: 40, end: 50},
		window{a: 1, b: 3, start: 100, end: 110}, window{a: 3, b: 10, start: 120, end: 150}))
	patch := net.patch(100 * mb)
	net.ship(10, net.job("a", message.Routine, patch))
	net.runUntil(44)
	net.hosts[2].PowerOff()
	net.mustArrive(10, patch, 900)
	if again := net.count(10, sentAgain); again > 0 {
		t.Fatalf("%d bytes reached the cluster twice", again)
	}
}

func TestAnAppliedPatchCostsItsWholeSizeAgain(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, []window{{a: 1, b: 10, start: 1, end: 11}})
	patch := net.patch(5 * mb)
	net.ship(10, net.job("a", message.Routine, patch))
	net.mustArrive(10, patch, 10)
	net.nodes[10].SetBuilt(patch.ID, true)
	net.runUntil(20)
	listed := net.nodes[ground].Progress(10, patch)
	net.ship(10)
	if dropped := net.nodes[ground].Progress(10, patch); listed.Lacking != 0 || dropped.Unsent != patch.Size {
		t.Fatalf("its progress was %+v while it was listed, and %+v after", listed, dropped)
	}
}

func TestOneTeamsFloodDoesNotCrowdOutAnother(t *testing.T) {
	t.Parallel()
	for team, wanted := range map[string]bool{"other": true, "flood": false} {
		net := newNetwork(t, ample, chain())
		var jobs []message.Job
		for k := range int64(30) {
			jobs = append(jobs, net.job(fmt.Sprint(k), message.Routine, net.patch(5*mb+k)))
			jobs[k].Team = "flood"
		}
		lone := net.job("lone", message.Routine, net.patch(20*mb))
		lone.Team = team
		net.ship(10, append(jobs, lone)...)
		net.runUntil(80)
		if got := net.has(10, lone.Patches[0]); got != wanted || !net.has(10, jobs[5].Patches[0]) {
			t.Errorf("in team %s, the lone job's arrival in the first window is %v", team, got)
		}
	}
}

func TestAnOpenLastHopTakesEachPieceAsItComes(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, []window{{a: 1, b: 2, start: 1, end: 30}, {a: 2, b: 10, start: 1, end: 30}})
	patch := net.patch(20 * message.PieceSize)
	net.ship(10, net.job("a", message.Routine, patch))
	for !net.has(2, patch) {
		net.Run(100 * time.Millisecond)
	}
	lastHop := net.nodes[2].peers[10].Contact
	crossing := lastHop.TimeFor(message.PieceSize) + lastHop.Delay
	if net.Run(crossing + time.Second); !net.has(10, patch) {
		t.Errorf("the last piece takes %v to cross, and a second later it has not come", crossing)
	}
}
