package alerter

import (
	"testing"
	"time"

	"lodestar/api"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
)

func TestOnlyAFreshReportEndsAnAlertThatAReportBegan(t *testing.T) {
	d, noted := lt.New(), api.Alert{Kind: api.AppDegraded, Subject: "nav on a", Cluster: "a", Reported: &time.Time{}}
	for ended := range 2 {
		found := finding{noted: map[string]api.Alert{noted.Key(): noted}}
		found.keepUnheard(d.Ledger)
		if news := newMerger().news(found, map[string]time.Time{}, time.Now()); len(news.Ended) != ended || len(news.Begun)+len(news.Changed) > 0 {
			t.Errorf("after %d reports: %+v", ended, news)
		}
		d.Hear("a", message.Report{})
	}
}
