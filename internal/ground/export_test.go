package ground

import (
	"slices"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/ground/planner"
	"lodestar/internal/protocol/message"
)

func export(d *lt.Fixture, until int64) {
	generations := map[string]uint64{lt.App: d.App(lt.App).Newest}
	d.Do(ledger.Command{Caller: &lt.Admin, Carry: &ledger.Carry{Cluster: "a", Generations: generations, Until: until}})
}

type sixHoursAway struct{ *lt.Fixture }

func (s sixHoursAway) Now() time.Time { return s.Fixture.Now }

func (sixHoursAway) Arrival(_, _ contact.Node, leaving time.Time) (time.Time, bool) {
	return leaving.Add(6 * time.Hour), true
}

func TestAnExportHoldsBackOnlyItsOwnBytes(t *testing.T) {
	urgent := func(submission api.Submission) api.Submission {
		submission.Priority = new(message.Urgent)
		return submission
	}
	promote := func(d *lt.Fixture) {
		d.Do(ledger.Command{Caller: &lt.Admin, Steer: &api.Steering{Verb: api.Reprioritise, App: lt.App, Priority: new(message.Urgent)}})
	}
	for name, c := range map[string]struct {
		then func(*lt.Fixture)
		// sent is the version that the links must bring, and onCarried whether its patch may start from the carried one.
		sent      int
		onCarried bool
	}{
		"nothing":                  {func(*lt.Fixture) {}, 0, true},
		"a small change to it":     {func(d *lt.Fixture) { d.SubmitAs(lt.Admin, lt.Deploy(3, "a"), 200, 1) }, 3, true},
		"an urgent change to it":   {func(d *lt.Fixture) { d.SubmitAs(lt.Admin, urgent(lt.Deploy(3, "a")), 200, 1) }, 3, false},
		"a change to what runs":    {func(d *lt.Fixture) { d.SubmitAs(lt.Admin, lt.Deploy(3, "a"), 20, 1) }, 3, false},
		"an export with no voyage": {func(d *lt.Fixture) { export(d, 0) }, 2, false},
		"an urgent change after its journey": {func(d *lt.Fixture) {
			d.Now = d.Now.Add(73 * time.Hour)
			d.SubmitAs(lt.Admin, urgent(lt.Deploy(3, "a")), 200, 1)
		}, 3, true},
		"a promotion": {promote, 2, false},
		"a promotion, with the file due before the next contact": {func(d *lt.Fixture) {
			export(d, d.Now.Add(time.Hour).Unix())
			promote(d)
		}, 0, true},
	} {
		d := lt.New()
		d.SubmitAs(lt.Admin, lt.Deploy(1, "a"), 20, 20)
		d.Report("a", 1, message.Running, 1)
		d.SubmitAs(lt.Admin, lt.Deploy(2, "a"), 200, 180)
		export(d, d.Now.Add(72*time.Hour).Unix())
		c.then(d)
		demand := (&demands{ledger: d.Ledger, clock: sixHoursAway{d}}).of(d.Pair("a", lt.App))
		var sent, want []digest.Sum
		for _, intent := range slices.DeleteFunc(demand.Intents, func(i planner.Intent) bool { return slices.Contains(demand.Held, i.Release) }) {
			sent = append(sent, intent.Release)
		}
		if c.sent != 0 {
			want = append(want, lt.Release(c.sent))
		}
		if !slices.Equal(sent, want) || slices.Contains(demand.Held, lt.Release(2)) != c.onCarried || (len(demand.Carried) > 0) != c.onCarried {
			t.Errorf("after %s: %+v", name, demand)
		}
		if until := d.Pair("a", lt.App).CarriedUntil; c.onCarried && demand.CarriedUntil != until {
			t.Errorf("after %s, other apps wait until %d, and the journey lasts until %d", name, demand.CarriedUntil, until)
		}
	}
}

func TestAReleaseIsExportedUnlessTheClusterIsSureToKeepIt(t *testing.T) {
	back := lt.Act(api.Rollback, "a")
	back.To = 1
	for name, c := range map[string]struct {
		between []api.Submission
		retains bool
	}{
		"one deploy":    {[]api.Submission{lt.Deploy(2, "a")}, true},
		"three deploys": {[]api.Submission{lt.Deploy(2, "a"), lt.Deploy(3, "a"), lt.Deploy(4, "a")}, false},
		"a removal":     {[]api.Submission{lt.Act(api.Remove, "a")}, false},
	} {
		d := lt.New()
		d.Submit(lt.Deploy(1, "a"))
		d.Report("a", 1, message.Running, 1)
		for _, submission := range append(c.between, back) {
			d.Submit(submission)
		}
		if pair := d.Pair("a", lt.App); pair.Newest().Origin != 1 || pair.Retains(pair.Newest()) != c.retains {
			t.Errorf("after %s: %+v", name, pair)
		}
	}
}

func TestAReleaseThatOnlyAnotherAppKeepsIsNotCountedOn(t *testing.T) {
	const worker = "worker"
	third := lt.Deploy(1, "a")
	third.App = "third"
	for name, c := range map[string]struct {
		other          []api.Submission
		own            bool
		exported, sent bool
	}{
		"the other app keeps it for now":      {nil, false, true, false},
		"it has one more deploy":              {[]api.Submission{lt.Deploy(2, "a")}, false, true, false},
		"it has moved on":                     {[]api.Submission{lt.Deploy(2, "a"), lt.Deploy(3, "a")}, false, true, true},
		"it is removed":                       {[]api.Submission{lt.Act(api.Remove, "a")}, false, true, true},
		"it is removed, and a third wants it": {[]api.Submission{lt.Act(api.Remove, "a"), third}, false, true, true},
		"both run it":                         {[]api.Submission{lt.Act(api.Remove, "a")}, true, false, false},
	} {
		d, deploy, release := lt.New(), lt.Deploy(1, "a"), lt.Release(1).Short()
		d.Submit(deploy)
		report := message.Report{Held: []digest.Short{release}, Apps: []message.AppStatus{{App: lt.App, Generation: 1, State: message.Running, Release: release}}}
		if deploy.App = worker; c.own {
			d.Submit(deploy)
			report.Apps = append(report.Apps, message.AppStatus{App: worker, Generation: 1, State: message.Running, Release: release})
		}
		d.Hear("a", report)
		for _, submission := range append(c.other, deploy) {
			d.Submit(submission)
		}
		pair := d.Pair("a", worker)
		if exported, sent := !pair.Retains(pair.Newest()), len((&demands{ledger: d.Ledger}).of(pair).Held) == 0; exported != c.exported || sent != c.sent {
			t.Errorf("%s: exported is %v, and sent %v", name, exported, sent)
		}
	}
}

func TestAnExportHasWhatTheClusterHasLostOfASettledGeneration(t *testing.T) {
	one, two, unknown := lt.Release(1), lt.Release(2), lt.Release(9)
	for name, c := range map[string]struct {
		state   message.State
		current digest.Sum
		held    []digest.Short
		damaged digest.Sum
		want    []digest.Sum
	}{
		"nothing":                   {message.Running, two, []digest.Short{two.Short()}, digest.Sum{}, nil},
		"what runs is gone":         {message.Running, two, nil, digest.Sum{}, []digest.Sum{two}},
		"what runs is damaged":      {message.Running, two, nil, two, []digest.Sum{two}},
		"the rollback's is damaged": {message.Running, two, []digest.Short{two.Short()}, one, []digest.Sum{one}},
		"the last good one is gone": {message.Failed, one, nil, one, []digest.Sum{one}},
		"the failed one is deleted": {message.Failed, one, []digest.Short{one.Short()}, digest.Sum{}, nil},
		"the ground has lost it":    {message.Running, unknown, nil, unknown, nil},
	} {
		s := newTrio(t, 3)
		g := s.leader().ground
		s.save(lt.Deploy(1, "a"))
		s.save(lt.Deploy(2, "a"))
		report := message.Report{Epoch: 1, Index: 1, Held: c.held, Apps: []message.AppStatus{{App: lt.App, Generation: 2, State: c.state, Release: c.current.Short()}}}
		if !c.damaged.IsZero() {
			report.Damage = []message.Damage{{Release: c.damaged}}
		}
		g.propose(ledger.Command{Report: &ledger.Heard[message.Report]{Cluster: "a", Body: report}}, func(uint64, error) {})
		s.Run(time.Minute)
		var cargo Cargo
		g.addCargo(&cargo, g.ledger.Pair("a", lt.App))
		if !slices.Equal(cargo.Releases, c.want) || (cargo.Seal != nil) != (c.want != nil) {
			t.Errorf("%s: it has %v, sealed: %v", name, cargo.Releases, cargo.Seal != nil)
		}
	}
}

func TestALostReleaseIsExportedWhileARemovalWaits(t *testing.T) {
	g, d, removal := newTrio(t, 3).leader().ground, lt.New(), lt.Act(api.Remove, "a")
	removal.NotBefore = d.Now.Add(50 * time.Hour)
	d.Submit(lt.Deploy(1, "a"))
	d.Report("a", 1, message.Running, 1)
	d.Submit(removal)
	g.ledger = d.Ledger
	for _, want := range [][]digest.Sum{nil, {lt.Release(1)}} {
		var cargo Cargo
		if g.addCargo(&cargo, d.Pair("a", lt.App)); !slices.Equal(cargo.Releases, want) {
			t.Errorf("it exports %v, not %v", cargo.Releases, want)
		}
		d.Hear("a", message.Report{Epoch: 2, Apps: []message.AppStatus{{App: lt.App, Waiting: []message.Waiting{{Generation: 1}, {Generation: 2}}}}})
	}
}
