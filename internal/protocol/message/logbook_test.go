package message

import (
	"fmt"
	"strings"
	"testing"

	"lodestar/internal/protocol/wire"
)

func TestTheSummaryKeepsToItsBoundAndToTheWorst(t *testing.T) {
	var report Report
	for i := range 2000 {
		report.Apps = append(report.Apps, AppStatus{App: fmt.Sprint(i)})
	}
	bare := len(wire.Encode(report))
	for i := range report.Apps {
		report.Apps[i].Exits = Exits{Count: 999, Streak: 999, Last: 1.9e9 + int64(i), Problem: strings.Repeat("x", 100)}
		report.Apps[i].Outage = Outage{From: 1.8e9 + int64(i), To: 1.9e9}
		report.Disks = append(report.Disks, Disk{Source: fmt.Sprint("machine/", i), Path: "/var/lib/lodestar", Free: 1e9, Full: 1.9e9})
	}
	report.TrimSummary()
	data := wire.Encode(report)
	got, err := wire.Decode[Report](data)
	if added := len(data) - bare; err != nil || added > SummaryBytes || added < SummaryBytes*9/10 {
		t.Fatalf("the summary takes %d bytes: %v", added, err)
	}
	if got.Apps[1999].Exits.Count != 999 || got.Apps[0].Outage.From != 1.8e9 || got.Disks[0].Source != "machine/0" || len(got.Disks)+got.MoreDisks != 2000 {
		t.Errorf("it has %+v, %+v and %+v", got.Apps[0], got.Apps[1999], got.Disks)
	}
}
