package ledger_test

import (
	"fmt"
	"testing"

	"lodestar/internal/content/digest"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
)

func TestAReceiptNamesTheRolloutsWhoseReleasesWillNotCome(t *testing.T) {
	t.Parallel()
	rolling := func(app string, generation uint64, intent digest.Short) message.AppStatus {
		return message.AppStatus{App: app, Generation: generation, Intent: intent, State: message.RollingOut, Release: 7}
	}
	for name, c := range map[string]struct {
		report message.Report
		want   []uint64
	}{
		"a lost generation":            {message.Report{Apps: []message.AppStatus{rolling(lt.App, 2, 0)}}, []uint64{2}},
		"a lost app":                   {message.Report{Apps: []message.AppStatus{rolling("other", 1, 0)}}, []uint64{1}},
		"a number that was used again": {message.Report{Apps: []message.AppStatus{rolling(lt.App, 1, 99)}}, []uint64{1}},
		"a release that is there":      {message.Report{Apps: []message.AppStatus{rolling(lt.App, 2, 0)}, Held: []digest.Short{7}}, nil},
		"a generation that is known":   {message.Report{Apps: []message.AppStatus{rolling(lt.App, 1, 0)}}, nil},
		"a number that both have":      {message.Report{Apps: []message.AppStatus{rolling(lt.App, 1, 0), rolling("other", 1, 0)}}, nil},
		"one that has settled":         {message.Report{Apps: []message.AppStatus{{App: lt.App, Generation: 2, State: message.Failed, Release: 7}}}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			d, _ := wentBack(level.Top)
			d.Hear("a", c.report)
			receipt, _ := d.Receipt(d.Site("a"))
			equal(t, "the forgotten", fmt.Sprint(receipt.Forgotten), fmt.Sprint(c.want))
		})
	}
}
