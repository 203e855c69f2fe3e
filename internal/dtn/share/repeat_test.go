package share

import (
	"testing"
	"time"

	"lodestar/internal/dtn/contact"
)

func TestASliceTellsASiteThatOnlyThePeriodHasChanged(t *testing.T) {
	members, schedule := fleetOf(0, 1), contact.Schedule{Contacts: []contact.Contact{hour(1, 2, 0, 100), hour(2, 1, 0, 100)}}
	first := atlasOf(t, 1, members, schedule)
	history, plan := (*History)(nil).Then(first), first.plan
	for k, period := range []time.Duration{24 * time.Hour, time.Hour, 0} {
		shown := Shown{uint64(1 + k), PlanDigest(plan).Short()}
		schedule.Period = period
		history = history.Then(atlasOf(t, uint64(2+k), members, schedule))
		slice := history.Plan(2, shown)
		var err error
		plan, err = WithPlan(plan, slice)
		if err != nil || history.HasPlan(2, shown) || plan.Schedule().Period != period || PlanDigest(plan) != slice.Digest {
			t.Fatalf("with a period of %v: %v", period, err)
		}
	}
}

func TestAPlanIsRecoveredThoughItBeganToRepeatSinceTheBackup(t *testing.T) {
	backup, _ := contact.NewPlan(contact.Schedule{Contacts: []contact.Contact{hour(1, 2, 0, 100), hour(1, 3, 0, 100), hour(1, 3, 50, 100)}})
	later, _ := contact.NewPlan(contact.Schedule{Contacts: []contact.Contact{hour(1, 2, 5, 100)}, Period: 24 * time.Hour})
	plan, err := Recover(backup, []Copy{{Site: 2, Version: 2, Plan: later}})
	if err != nil {
		t.Fatal(err)
	}
	want := hour(1, 2, 53, 100)
	next, _ := plan.Next(1, 2, want.Start)
	if next != want || len(plan.Links()) != 2 {
		t.Errorf("it has %v", plan.Schedule())
	}
}
