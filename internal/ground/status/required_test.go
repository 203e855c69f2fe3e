package status_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func TestADeployBehindARequiredGenerationThatCannotEnd(t *testing.T) {
	t.Parallel()
	rolling := message.AppStatus{Generation: 2, State: message.RollingOut, Old: 3, Replicas: 3}
	stuck := rolling
	stuck.Stuck, stuck.Note = true, "the disk is full"
	for cause, c := range map[string]struct {
		change func(*spec.App)
		status message.AppStatus
	}{
		"the disk is full":      {func(*spec.App) {}, stuck},
		"0 of 3 healthy":        {func(*spec.App) {}, rolling},
		"gpu=yes":               {func(a *spec.App) { a.Machines = map[string]string{"gpu": "yes"} }, serving(3, "")},
		"has not been deployed": {func(a *spec.App) { a.Needs = map[string]uint64{"db": 1} }, serving(3, "")},
	} {
		r, required := installed(t), deployWith(lt.App, c.change)
		required.Required = true
		r.Submit(required)
		r.later(message.Report{Equipment: message.EquipmentOf(make([]map[string]string, 3))}, c.status)
		r.Submit(lt.Deploy(3, "a"))
		saved := r.view(lt.Admin).Saved(lt.App, 3)
		if target := saved.Clusters[0]; len(saved.Warnings) != 1 || !strings.Contains(saved.Warnings[0].Message, cause) || target.ETA != nil || target.Behind != 2 {
			t.Errorf("%s: %+v", cause, saved)
		}
		r.Fixture.Now = r.Fixture.Now.Add(30 * time.Minute)
		alerted := func() bool {
			alerts, _ := r.view(lt.Admin).Alerts()
			return slices.ContainsFunc(alerts, func(a api.Alert) bool { return a.Kind == api.RolloutHalted && strings.Contains(a.Message, cause) })
		}
		if row := r.row("a"); !alerted() || row.ETA != nil || !strings.Contains(row.Verdict.Cause, cause) || !slices.Contains(row.Verdict.Actions, "waive") {
			t.Errorf("%s: alerted %v, %+v", cause, alerted(), row)
		}
		r.Do(ledger.Command{Caller: &lt.Admin, Steer: &api.Steering{Verb: api.Waive, App: lt.App}})
		if row := r.row("a"); alerted() || row.ETA == nil || row.Behind != 0 {
			t.Errorf("%s, once waived: %+v", cause, row)
		}
	}
}

func TestARequiredGenerationThatGetsOnHaltsNothing(t *testing.T) {
	t.Parallel()
	r, required := installed(t), slow(2)
	required.Required, required.Spec.Hooks.BeforeRollout = true, []string{"./migrate"}
	r.Submit(required)
	r.Submit(lt.Deploy(3, "a"))
	for healthy := range 2 {
		r.hearAll()
		r.later(message.Report{}, message.AppStatus{Generation: 2, State: message.RollingOut, Healthy: healthy, Old: 3 - healthy, Replicas: 3})
		r.Fixture.Now = r.Fixture.Now.Add(time.Duration(55-20*healthy) * time.Minute)
		if r.want(); (r.row("a").ETA != nil) != (healthy > 0) {
			t.Errorf("with %d healthy: %+v", healthy, r.row("a"))
		}
	}
}

func TestANewAppThatWaitsIsOverdueOnceItsClusterFallsSilent(t *testing.T) {
	t.Parallel()
	staged := lt.Deploy(1, "a")
	staged.NotBefore = lt.New().Now.AddDate(0, 0, 7)
	for _, submission := range []api.Submission{staged, deployWith(lt.App, func(a *spec.App) { a.Needs = map[string]uint64{"db": 1} })} {
		r := newRelayed(t)
		r.Submit(submission)
		for _, overdue := range []bool{false, true} {
			if row := r.row("a"); row.Verdict.State != api.StateWaiting || row.Reported == nil || row.Reported.Overdue != overdue {
				t.Errorf("%+v, reported %+v", row, row.Reported)
			}
			r.Fixture.Now = r.Fixture.Now.Add(2 * time.Hour)
		}
	}
}
