package status_test

import (
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// slow is a deploy of three replicas, each with a trial of ten minutes.
func slow(version int) api.Submission {
	submission := lt.Deploy(version, "a")
	submission.Spec.Replicas, submission.Spec.Rollout.MinHealthy = 3, spec.Duration(10*time.Minute)
	return submission
}

func TestAForecastCountsTheTrialsOfItsKindOfRollout(t *testing.T) {
	t.Parallel()
	job, wide := slow(2), slow(2)
	job.Spec.Job, wide.Spec.Rollout.MaxUnavailable = true, 2
	for name, c := range map[string]struct {
		submissions []api.Submission
		want        time.Duration
	}{
		"an install":      {[]api.Submission{slow(1)}, 10 * time.Minute},
		"an upgrade":      {[]api.Submission{slow(1), slow(2)}, 30 * time.Minute},
		"two at a time":   {[]api.Submission{slow(1), wide}, 20 * time.Minute},
		"after a removal": {[]api.Submission{slow(1), lt.Act(api.Remove, "a"), slow(2)}, 10 * time.Minute},
		"a job":           {[]api.Submission{job}, 0},
	} {
		d := lt.New()
		for _, submission := range c.submissions {
			d.Submit(submission)
		}
		if got := row(t, d, "a").ETA.Sub(sky{fixture: d}.Forecast(0, "").Arrives); got != c.want {
			t.Errorf("%s takes %v, not %v", name, got, c.want)
		}
	}
}

func TestARolloutUnderWayCountsOnlyTheTrialsThatRemain(t *testing.T) {
	t.Parallel()
	r := installed(t)
	r.Submit(slow(2))
	want := func(healthy, old int, left time.Duration) {
		t.Helper()
		r.later(message.Report{}, message.AppStatus{Generation: 2, State: message.RollingOut, Healthy: healthy, Old: old, Replicas: 3})
		if got := r.row("a").ETA.Sub(r.Fixture.Now); got != left {
			t.Errorf("with %d new and %d old, %v are left, not %v", healthy, old, got, left)
		}
	}
	want(0, 2, 30*time.Minute)
	want(1, 2, 25*time.Minute)
	want(1, 2, 24*time.Minute)
	want(2, 0, 10*time.Minute)
	want(3, 0, 5*time.Minute)
}

func TestNoForecastIsInThePast(t *testing.T) {
	t.Parallel()
	r := installed(t)
	r.Submit(lt.Act(api.Remove, "a"))
	for minute := range 40 {
		journeys, _ := r.view(lt.Admin).Explain(api.Query{App: lt.App})
		journey, saved := journeys[0], r.view(lt.Admin).Saved(lt.App, 2).Clusters[0]
		for _, at := range []*time.Time{journey.Status.ETA, journey.Forecast.Confirmed, saved.ETA, saved.Forecast.Confirmed} {
			// The round trip takes four minutes, and its report is overdue fifteen later.
			if (at == nil) != (minute > 19) || at != nil && at.Before(r.Fixture.Now) {
				t.Fatalf("after %d minutes, at %v, a forecast is %v", minute, r.Fixture.Now, at)
			}
		}
		r.Fixture.Now = r.Fixture.Now.Add(time.Minute)
	}
}

func TestASmallEarlierPatchDoesNotShrinkALargeChange(t *testing.T) {
	t.Parallel()
	// A trial may have no sample of the release.
	for _, guesses := range [][]int64{nil, {500}} {
		d := lt.New()
		d.Submit(lt.Deploy(1, "a"))
		measured := func(version int, size, added int64, guesses []int64) *ledger.Submit {
			return &ledger.Submit{Submission: lt.Deploy(version, "a"), Measure: ledger.Measure{Size: size, Bases: []digest.Sum{lt.Release(version - 1)}, Added: []int64{added}, Guesses: guesses}}
		}
		fleet := lt.Fleet()
		fleet.Clusters[0].Quota = 100 * lt.Quota
		d.Do(ledger.Command{Caller: &lt.Admin, Amend: &ledger.Amendment{Fleet: fleet}})
		d.Do(ledger.Command{Caller: &lt.Admin, Submit: measured(2, 100, 50, []int64{50})})
		draft, _ := d.Draft(lt.Admin, *measured(3, 600, 500, guesses), d.Now.Unix())
		if got := view(d, lt.Admin).Quote(lt.App, draft).Clusters[0].Forecast.Bytes; got < 400 || got > 500 {
			t.Errorf("500 new bytes are forecast as %d", got)
		}
	}
}

func TestAForecastCountsTheRequiredRolloutsBeforeIt(t *testing.T) {
	t.Parallel()
	r := installed(t)
	for version := 2; version <= 4; version++ {
		required := slow(version)
		required.Required = true
		r.Submit(required)
	}
	r.Submit(slow(5))
	if got := r.row("a").ETA.Sub(r.Fixture.Now); got != 2*time.Minute+4*30*time.Minute {
		t.Errorf("four upgrades of half an hour take %v", got)
	}
}

func TestARollbackToWhatHasServedCountsOneWholeTrial(t *testing.T) {
	t.Parallel()
	r := newRelayed(t)
	for version := 1; version <= 2; version++ {
		r.Submit(slow(version))
		r.Report("a", uint64(version), message.Running, 1, version)
	}
	r.Submit(lt.Act(api.Rollback, "a"))
	if got := r.row("a").ETA.Sub(r.Fixture.Now); got != 12*time.Minute+20*time.Second {
		t.Errorf("it takes %v", got)
	}
}

func TestWithNoSampleEveryChangedChunkCounts(t *testing.T) {
	t.Parallel()
	// The new file replaces one as large, or is added.
	for _, size := range []int64{100, 180} {
		d := lt.New()
		d.Submit(lt.Deploy(1, "a"))
		d.SubmitAs(lt.Admin, lt.Deploy(2, "a"), 100, 80)
		submit := ledger.Submit{Submission: lt.Deploy(3, "a"), Measure: ledger.Measure{Size: size, Bases: []digest.Sum{lt.Release(2)}, Added: []int64{80}}}
		draft, _ := d.Draft(lt.Admin, submit, d.Now.Unix())
		if got := view(d, lt.Admin).Quote(lt.App, draft).Clusters[0].Forecast.Bytes; got != 80 {
			t.Errorf("a new file of 80 bytes is forecast as %d", got)
		}
	}
}
