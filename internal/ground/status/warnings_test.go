package status_test

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func deployWith(app string, change func(*spec.App)) api.Submission {
	submission := lt.Deploy(2, "a")
	submission.App = app
	change(&submission.Spec)
	return submission
}

func TestWhatWillNotWorkIsSaidAlikeByADryRunAndASubmission(t *testing.T) {
	t.Parallel()
	gpu := map[string]string{"gpu": "yes"}
	nav := func(change func(*spec.App)) api.Submission { return deployWith(lt.App, change) }
	staged := func(submission api.Submission, after time.Duration) api.Submission {
		submission.NotBefore = lt.New().Now.Add(after)
		return submission
	}
	override := func(ring string) api.Submission {
		return nav(func(a *spec.App) { a.Overrides = []spec.Override{{Labels: map[string]string{"ring": ring}}} })
	}
	user := deployWith("log", func(a *spec.App) { a.Needs = map[string]uint64{lt.App: 2} })
	port := func(a *spec.App) { a.Port, a.Replicas = 80, 2 }
	removal, userGone := lt.Act(api.Remove, "a"), api.Submission{Action: api.Remove, App: "log", Targets: lt.On("a")}
	type story = []api.Submission
	for i, c := range []struct {
		story story
		kind  api.WarningKind
		words string
	}{
		{story{nav(func(a *spec.App) { a.Replicas = 5 })}, api.WarnFewMachines, "3 of its 5"},
		{story{nav(func(a *spec.App) { a.Replicas, a.Machines = 2, gpu })}, api.WarnFewMachines, "1 of its 2"},
		{story{deployWith("log", port), nav(port)}, api.WarnFewMachines, "port 80 free on 1"},
		{story{nav(func(a *spec.App) { a.Runtime = spec.Kubernetes })}, api.WarnNoMachine, "kubernetes runtime"},
		{story{nav(func(a *spec.App) { a.Runtime, a.Machines = spec.Container, gpu })}, api.WarnNoMachine, "gpu=yes"},
		{story{override("canray")}, api.WarnOverride, "ring=canray"},
		{story{user, removal}, api.WarnNeeded, "log needs nav"},
		{story{deployWith("log", func(a *spec.App) { a.Discover = []string{lt.App} }), removal}, api.WarnNeeded, "log uses"},
		{story{lt.Deploy(2, "a"), user, lt.Act(api.Rollback, "a")}, api.WarnNeeded, "log needs generation 2"},
		{story{user}, api.WarnBlocked, "has not been deployed"},
		{story{staged(lt.Deploy(2, "a"), time.Hour)}, api.WarnLate, "11h20m"},
		{story{staged(removal, time.Hour)}, api.WarnLate, "5h20m"},

		{story: story{nav(func(a *spec.App) { a.Replicas, a.Machines = spec.All, gpu })}},
		{story: story{nav(func(a *spec.App) { a.Runtime = spec.Container })}},
		{story: story{nav(port), nav(port)}},
		{story: story{override("main")}},
		{story: story{user, userGone, removal}},
		{story: story{staged(lt.Deploy(2, "a"), 24*time.Hour)}},
	} {
		d := lt.New()
		d.Submit(lt.Deploy(1, "a"))
		d.Hear("a", message.Report{Machines: 3, Equipment: message.EquipmentOf([]map[string]string{gpu, {spec.Container.Label(): "true"}, nil})})
		var tried, saved api.Saved
		for _, submission := range c.story {
			draft, _ := d.Draft(lt.Admin, ledger.Submit{Submission: submission}, d.Now.Unix())
			tried = view(d, lt.Admin).Quote(submission.App, draft)
			number := d.Submit(submission).Number
			saved = view(d, lt.Admin).Saved(submission.App, number)
		}
		said := saved.Warnings
		right := len(said) == 1 && said[0].Kind == c.kind && strings.Contains(said[0].Message, c.words) || len(said) == 0 && c.kind == ""
		if !right || !reflect.DeepEqual(said, tried.Warnings) || c.kind == api.WarnNoMachine && saved.Clusters[0].ETA != nil {
			t.Errorf("story %d: want %s %q, but the dry run said %v, and the submission %+v", i, c.kind, c.words, tried.Warnings, saved)
		}
	}
}

func TestAWarningNamesAllItsClustersAndPresumesNothingOfUnheardMachines(t *testing.T) {
	t.Parallel()
	d, submission := lt.New(), lt.Deploy(1, "a", "b", "c")
	d.Hear("c", message.Report{Machines: 4, Equipment: message.EquipmentOf(nil)})
	submission.Spec.Runtime, submission.Spec.Replicas = spec.Container, 4
	d.Submit(submission)
	if said := view(d, lt.Admin).Saved(lt.App, 1).Warnings; len(said) != 1 || said[0].Kind != api.WarnFewMachines || fmt.Sprint(said[0].Clusters) != "[a b]" {
		t.Error(said)
	}
}

func TestAWarningNamesNoAppThatItsReaderMayNotSee(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Submit(lt.Deploy(1, "a"))
	d.Submit(deployWith("covert", func(a *spec.App) { a.Needs = map[string]uint64{lt.App: 1} }))
	d.Submit(lt.Act(api.Remove, "a"))
	said := view(d, api.Caller{Grants: []api.Grant{{Role: api.Deployer, Apps: []string{lt.App}}}}).Saved(lt.App, 2).Warnings
	if len(said) != 1 || strings.Contains(fmt.Sprint(said), "covert") {
		t.Error(said)
	}
}
