package ground

import (
	"slices"
	"testing"

	"lodestar/api"
	"lodestar/internal/content/digest"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/ground/planner"
	"lodestar/internal/protocol/message"
)

func TestALostReleaseIsSentForARollbackToTheLastGoodOne(t *testing.T) {
	for _, staged := range []bool{false, true} {
		d, good := lt.New(), lt.Release(1)
		d.Submit(lt.Deploy(1, "a"))
		d.Report("a", 1, message.Running, 1)
		back := lt.Act(api.Rollback, "a")
		back.LastGood = true
		d.Submit(back)
		if staged {
			next := lt.Deploy(2, "a")
			next.NotBefore = d.Now.AddDate(0, 0, 7)
			d.Submit(next)
		}
		status := message.AppStatus{App: lt.App, Generation: 2, State: message.RollingOut, Release: good.Short()}
		d.Hear("a", message.Report{Apps: []message.AppStatus{status}, Damage: []message.Damage{{Release: good}}})
		demand := (&demands{ledger: d.Ledger}).of(d.Pair("a", lt.App))
		if !slices.ContainsFunc(demand.Intents, func(i planner.Intent) bool { return i.Release == good && i.Needed && i.Open }) {
			t.Errorf("with a deploy staged behind it (%v): got %+v", staged, demand)
		}
	}
}

func TestAReleaseThatASiteNeedsNowIsSentFirstWhateverWaits(t *testing.T) {
	lost := lt.Release(1)
	running := func(generation uint64, version int) message.AppStatus {
		return message.AppStatus{App: lt.App, Generation: generation, State: message.Running, Release: lt.Release(version).Short()}
	}
	for name, play := range map[string]func(d *lt.Fixture) message.AppStatus{
		"behind deploys that wait": func(d *lt.Fixture) message.AppStatus {
			d.Submit(lt.Deploy(2, "a"))
			d.Submit(lt.Deploy(3, "a"))
			return running(1, 1)
		},
		"after a return to the last good one": func(d *lt.Fixture) message.AppStatus {
			back := lt.Act(api.Rollback, "a")
			back.LastGood = true
			d.Report("a", d.Submit(back).Number, message.Running, 1)
			return running(2, 1)
		},
		"of Files that were removed": func(d *lt.Fixture) message.AppStatus {
			return message.AppStatus{App: lt.App, Generation: d.Submit(lt.Act(api.Remove, "a")).Number, State: message.Removed}
		},
		"of Files that were replaced long ago": func(d *lt.Fixture) message.AppStatus {
			for version := 2; version <= 20; version++ {
				d.Report("a", d.Submit(lt.Deploy(version, "a")).Number, message.Running, 1, version)
			}
			return running(20, 20)
		},
	} {
		d := lt.New()
		d.Submit(lt.Deploy(1, "a"))
		d.Report("a", 1, message.Running, 1)
		report := message.Report{Apps: []message.AppStatus{play(d)}, InUse: []digest.Short{lost.Short()}}
		d.Hear("a", report) // it is still asking its machines for a copy
		report.Damage = []message.Damage{{Release: lost}}
		d.Hear("a", report)
		demand := (&demands{ledger: d.Ledger}).of(d.Pair("a", lt.App))
		if len(demand.Intents) == 0 || demand.Intents[0].Release != lost || !demand.Intents[0].Needed || demand.Intents[0].Priority != message.Urgent {
			t.Errorf("%s: the intents are %+v", name, demand.Intents)
		}
		if !slices.Contains(d.Lost(d.Pair("a", lt.App)), lost) {
			t.Errorf("%s: an export would leave it out", name)
		}
		demand = (&demands{ledger: d.Ledger, nowhere: map[digest.Sum]bool{lost: true}}).of(d.Pair("a", lt.App))
		if slices.ContainsFunc(demand.Intents, func(i planner.Intent) bool { return i.Release == lost && i.Needed }) {
			t.Errorf("%s: later patches wait for it, though the ground has lost it too", name)
		}
	}
}
