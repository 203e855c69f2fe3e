package ledger_test

import (
	"errors"
	"testing"

	"lodestar/api"
	"lodestar/internal/content/digest"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/platform/knownbug"
	"lodestar/internal/protocol/message"
)

func TestAfterARestoreAnExportTakesNoReleaseForStillThere(t *testing.T) {
	t.Parallel()
	for script, retained := range map[string]bool{"deploy 1": true, "vouch, deploy 1": false} {
		d := lt.New()
		play(t, d, "deploy 1")
		d.Report("a", 1, message.Running, 1)
		play(t, d, script)
		pair := d.Pair("a", lt.App)
		equal(t, script, pair.Retains(pair.Newest()), retained)
	}
}

func TestAfterARestoreTheQuotaCountsTheReleasesThatTheGroundHasLost(t *testing.T) {
	t.Parallel()
	d := lt.New()
	play(t, d, "vouch")
	hear := func(held ...digest.Short) {
		d.Hear("a", message.Report{Heard: d.Reformed(), Held: held, Stored: 700})
	}
	hear(lt.Release(9).Short())
	equal(t, "used", d.Site("a").Used(), 700)
	refused(t, d.SubmitAs(lt.Admin, lt.Deploy(1, "a"), 200, 200), api.OverQuota, "300 B of 1 kB is free")
	equal(t, "the lost release, deployed again", d.SubmitAs(lt.Admin, lt.Deploy(9, "a"), 700, 700).Refusal, nil)
	equal(t, "used once it is known", d.Site("a").Used(), 700)

	d = lt.New()
	play(t, d, "vouch")
	hear()
	equal(t, "used by what awaits collection", d.Site("a").Used(), 0)
}

func TestAfterARestoreAnAppThatHasMovedOnIsNotCountedAgain(t *testing.T) {
	t.Parallel()
	for _, backedUp := range []bool{true, false} {
		d := lt.New()
		if backedUp {
			saved(t, d.SubmitAs(lt.Admin, lt.Deploy(1, "a"), 400, 400), 1)
			d.Report("a", 1, message.Running, 1)
		}
		play(t, d, "vouch")
		lost := lt.Release(6).Short()
		d.Hear("a", message.Report{
			Heard: d.Reformed(), Held: []digest.Short{lost}, Stored: 400,
			Apps: []message.AppStatus{{App: lt.App, Generation: 6, State: message.Running, Release: lost}},
		})
		equal(t, "a small change", d.SubmitAs(lt.Admin, lt.Deploy(7, "a"), 400, 1).Refusal, nil)
		if used := d.Site("a").Used(); used < 800 || used > 802 {
			t.Errorf("a release of 400 bytes, and room to receive it, count as %d", used)
		}
	}
}

// The cluster stores 900 bytes of its 1,000, in releases that were saved after the backup.
func TestLimitARestoredGroundCanAcceptWhatPassesTheQuota(t *testing.T) {
	lost := lt.Release(6).Short()
	for name, report := range map[string]*message.Report{
		"before the first report": nil,
		"from 1.0":                {Held: []digest.Short{lost}},
		"if the app's next release shares nothing with the lost one": {
			Held: []digest.Short{lost}, Stored: 900, Apps: []message.AppStatus{{App: lt.App, Generation: 6, State: message.Running, Release: lost}},
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := lt.New()
			if play(t, d, "vouch"); report != nil {
				report.Heard = d.Reformed()
				d.Hear("a", *report)
			}
			knownbug.Shows(t, func() error {
				if d.SubmitAs(lt.Admin, lt.Deploy(7, "a"), 80, 80).Refusal == nil {
					return errors.New("80 more bytes, and as much to receive them, were accepted")
				}
				return nil
			})
		})
	}
}
