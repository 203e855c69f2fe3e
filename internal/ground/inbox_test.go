package ground

import (
	"testing"
	"time"

	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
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
