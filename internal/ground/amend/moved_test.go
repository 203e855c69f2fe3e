package amend_test

import (
	"slices"
	"testing"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/amend"
)

func TestASiteThatIsMovedKeepsItsOldLinkUntilItHasThePlan(t *testing.T) {
	sites, charter := fleet(t)
	charter.Plan = windows(t, "1 2 0 9000, 2 1 0 9000, 2 3 0 9000, 3 2 0 9000").Encode()
	now := epoch.Add(time.Minute)
	for step, c := range []struct {
		behind []contact.Node
		kept   bool
	}{{nil, true}, {[]contact.Node{3}, true}, {nil, false}} {
		draft, err := amend.Plan(sites, charter, planOf(t, charter), windows(t, "1 2 0 9000, 2 1 0 9000, 1 3 0 9000, 3 1 0 9000"), false, now, c.behind...)
		if err != nil {
			t.Fatal(err)
		}
		charter = draft.Charter
		plan := planOf(t, charter)
		_, open := plan.Next(2, 3, now)
		if kept := slices.Contains(plan.Neighbours(2), 3) && slices.Contains(plan.Neighbours(3), 2); kept != c.kept || open {
			t.Errorf("after step %d the plan is\n%s", step, plan.Schedule().Text(contact.Copy{}))
		}
	}
}

// Only a link that is not metered is used outside its contacts.
func TestADroppedLinkIsMeteredUntilAPlanBringsItBack(t *testing.T) {
	const old, moved = "1 2 0 9000, 2 1 0 9000, 2 3 0 9000, 3 2 0 9000", "1 2 0 9000, 2 1 0 9000, 1 3 0 9000, 3 1 0 9000"
	for _, merge := range []bool{false, true} {
		sites, charter := fleet(t)
		charter.Plan = windows(t, old).Encode()
		for _, file := range []string{moved, old} {
			draft, err := amend.Plan(sites, charter, planOf(t, charter), windows(t, file), merge && file == old, epoch.Add(time.Minute))
			if err != nil {
				t.Fatal(err)
			}
			charter = draft.Charter
			if plan := planOf(t, charter); plan.Metered(2, 3) != (file == moved) || plan.Metered(1, 2) {
				t.Errorf("merge %v: the plan is\n%s", merge, plan.Schedule().Text(contact.Copy{}))
			}
		}
	}
}
