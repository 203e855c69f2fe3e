package ground

import (
	"testing"
	"time"

	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
)

func TestAGroundThatIsBehindReadsOnlyTheNewestOfASitesReports(t *testing.T) {
	s := newTrio(t, 3)
	g, cluster, read := s.leader().ground, lt.Fleet().Clusters[0], 0
	const reports = 10 * mostRecording
	g.loop.Post(func() {
		for index := range uint64(reports) {
			g.inbox.add(unread{
				Notice: message.Notice{Slot: message.Slot{Kind: message.KindReport, From: cluster.Node}}, done: func() {},
				read: func(message.Notice) (ledger.Command, bool) {
					read++
					return ledger.Command{Report: &ledger.Heard[message.Report]{Cluster: cluster.Name, Body: message.Report{Epoch: 1, Index: index + 1}}}, true
				},
			})
		}
	})
	s.Run(time.Minute)
	if stored := g.ledger.Site(cluster.Name).Report.Index; stored != reports || read != mostRecording+1 {
		t.Errorf("it read %d of %d reports, and has stored number %d", read, reports, stored)
	}
}

func TestAStrainedLeaderPutsOffAReportThatOnlyConfirmsAndLosesNone(t *testing.T) {
	s := newTrio(t, 3)
	names, g := s.widen(usualWide+1), s.leader().ground
	s.save(lt.Deploy(1, names[:2]...))
	index, durable := uint64(0), 0
	report := func(name string, status message.AppStatus) {
		index, status.App = index+1, lt.App
		heard := &ledger.Heard[message.Report]{Cluster: name, Body: message.Report{Epoch: 1, Index: index, Program: level.Top, Apps: []message.AppStatus{status}}}
		g.inbox.add(unread{
			Notice: message.Notice{Slot: message.Slot{Kind: message.KindReport, From: g.ledger.Fleet().Node(name)}}, done: func() { durable++ },
			read: func(message.Notice) (ledger.Command, bool) { return ledger.Command{Report: heard}, true },
		})
	}
	strain := func(lasting time.Duration) {
		for range lasting / lookAgain {
			g.gate.note(strained)
			s.Run(lookAgain)
		}
	}
	stored := func() [2]uint64 {
		return [2]uint64{g.ledger.Site(names[0]).Report.Index, g.ledger.Site(names[1]).Report.Index}
	}
	report(names[0], message.AppStatus{})
	report(names[1], message.AppStatus{})
	strain(time.Second)
	report(names[0], message.AppStatus{Waiting: []message.Waiting{{Generation: 1}}})
	report(names[1], message.AppStatus{Waiting: []message.Waiting{{Generation: 1}}})
	strain(5 * time.Second)
	if stored() != [2]uint64{1, 2} {
		t.Errorf("reports %v are stored at once", stored())
	}
	report(names[0], message.AppStatus{Generation: 1, State: message.Running})
	strain(time.Second)
	if stored() != [2]uint64{5, 2} {
		t.Errorf("reports %v are stored once one runs", stored())
	}
	strain(mostPutOff)
	if stored() != [2]uint64{5, 4} || durable != 4 {
		t.Errorf("reports %v are stored in the end, and %d in all", stored(), durable)
	}
}

func TestWhatFollowsASettledPairWaitsForTheOtherReports(t *testing.T) {
	s := newTrio(t, 3)
	g, offered := s.leader().ground, s.tap()
	s.save(lt.Deploy(1, "a", "b"))
	// The inbox has a report that never gets its turn.
	stuck := message.Slot{Kind: message.KindReport, From: 4}
	g.inbox.recording, g.inbox.line, g.inbox.waiting[stuck] = mostRecording, []message.Slot{stuck}, unread{since: g.loop.Elapsed() - time.Second}
	for _, name := range []string{"a", "b"} {
		for index, status := range []message.AppStatus{{App: lt.App}, {App: lt.App, Generation: 1, State: message.Running}} {
			s.commit(ledger.Command{Report: &ledger.Heard[message.Report]{Cluster: name, Body: message.Report{Epoch: 1, Index: uint64(1 + index), Program: level.Top, Apps: []message.AppStatus{status}}}})
		}
	}
	intents := func() (open [2]bool) {
		return [2]bool{offered["1 2 A/NAV/1"], offered["1 3 B/NAV/1"]}
	}
	s.Run(time.Second)
	if intents() != [2]bool{true, true} {
		t.Errorf("the intents that are offered are %v", offered)
	}
	other := lt.Deploy(2, "a")
	other.App = "other"
	s.save(other)
	s.Run(time.Second)
	if intents() != [2]bool{false, true} {
		t.Errorf("after a deploy to the first, they are %v", offered)
	}
	g.inbox.line = nil
	s.Run(time.Second)
	if intents() != [2]bool{} {
		t.Errorf("once no report waits, they are %v", offered)
	}
}

func TestAnUrgentSitesReportPassesThoughAnEarlierOneOfItsWaitsInLine(t *testing.T) {
	s := newTrio(t, 3)
	names, g := s.widen(2*mostRecording), s.leader().ground
	last, read := names[len(names)-1], []string{}
	report := func(name string, index uint64) {
		heard := &ledger.Heard[message.Report]{Cluster: name, Body: message.Report{Epoch: 1, Index: index, Program: level.Top}}
		g.inbox.add(unread{
			Notice: message.Notice{Slot: message.Slot{Kind: message.KindReport, From: g.ledger.Fleet().Node(name)}}, done: func() {},
			read: func(message.Notice) (ledger.Command, bool) {
				read = append(read, name)
				return ledger.Command{Report: heard}, true
			},
		})
	}
	g.inbox.recording = mostRecording
	for _, name := range names {
		report(name, 1)
	}
	urgent := lt.Deploy(1, last)
	urgent.Priority = new(message.Urgent)
	s.save(urgent)
	report(last, 2)
	if len(read) != 1 || read[0] != last {
		t.Errorf("%d reports are read while the others wait", len(read))
	}
	g.inbox.recording -= mostRecording
	s.Run(time.Minute)
	if len(read) != len(names) || g.ledger.Site(last).Report.Index != 2 || g.inbox.age() != 0 {
		t.Errorf("%d of %d were read, and the next has waited for %v", len(read), len(names), g.inbox.age())
	}
}
