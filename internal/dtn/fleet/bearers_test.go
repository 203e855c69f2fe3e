package fleet

import (
	"testing"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// unawareSiteTakes reports whether 30 MB of an app go to a site that knows nothing of its bearer.
func unawareSiteTakes(app string, budget int64) bool {
	hub, ship := &Site{}, &Site{}
	hub.Node, ship.Node, hub.Ways = 1, 3, map[contact.Node][]link.Way{3: {{State: link.Up, Uncounted: true}, {Bearer: "sat", Crossed: true}}}
	f := Fleet{Plan: new(contact.Plan).WithBearers([]contact.Bearer{{Name: "sat", Site: 3, Hub: 1, Budget: contact.Budget{Bytes: budget}}})}
	return f.PlanTakes(hub, ship, Work{App: app, Bytes: 30e6}, contact.Dawn)
}

func TestASiteThatKnowsNothingOfItsBudgetIsSentOnlyItsUpgrade(t *testing.T) {
	for _, budget := range []int64{0, 150e6} {
		if maps, upgrade := unawareSiteTakes("maps", budget), unawareSiteTakes(spec.SelfApp, budget); maps != (budget == 0) || !upgrade {
			t.Errorf("with a budget of %d, it takes an app: %v, and an upgrade: %v", budget, maps, upgrade)
		}
	}
}

func TestOnlyItsRouterCanWakeABearerThatItHasPassedOver(t *testing.T) {
	all := []contact.Bearer{{Name: "leo"}, {Name: "routed"}, {Name: "own", Via: "eth2"}}
	ways := []link.Way{{Bearer: "leo", State: link.Up}, {Bearer: "routed", State: link.Standby}, {Bearer: "own", State: link.Standby}}
	for i, passed := range []bool{false, true, false} {
		if PassedOver(all[i], all, ways) != passed || Ready(all[i], all, ways) == passed {
			t.Errorf("%s should be passed over: %v", all[i].Name, passed)
		}
	}
}

func TestTheUpgradeOfAWipedNodeKeepsToTheBudget(t *testing.T) {
	for _, budget := range []int64{3e6, 50e6} {
		if unawareSiteTakes(spec.SelfApp, budget) {
			t.Errorf("30 MB are sent to three replicas on a budget of %d", budget)
		}
	}
}

func TestASpendOfATenthMoreLetsAReleaseThroughHoweverMuchIsUsed(t *testing.T) {
	for _, budget := range []int64{5e6, 50e6, 200e9} {
		b := contact.Bearer{Name: "sat", Cost: 6, Budget: contact.Budget{Bytes: budget}}
		for _, used := range []int64{0, b.Left(0, 0), b.Spendable(budget)} {
			granted := b
			granted.Grants = b.WithGrant(contact.Grant{Bytes: 33e6, App: "maps"}, used, nil)
			if refusal := Refuses(granted, link.Way{Used: used}, Work{App: "maps", Priority: message.Bulk, Bytes: 30e6, Free: true}, contact.Dawn); refusal != Taken {
				t.Errorf("with %d of %d used, the refusal is %d", used, budget, refusal)
			}
		}
	}
}

func TestOneAppsReleaseUsesUpNoOtherAppsSpend(t *testing.T) {
	b := contact.Bearer{Name: "sat", Cost: 6}
	for _, app := range []string{"maps", "mail"} {
		b.Grants = b.WithGrant(contact.Grant{Bytes: 5e6, App: app}, 1e6, func(string) int64 { return 4.3e6 })
	}
	for _, app := range []string{"maps", "mail"} {
		for _, c := range []struct {
			used, bytes int64
			want        Refusal
		}{{5.4e6, 4e6, Taken}, {1e6, 8e6, Dear}, {9.8e6, 4e6, Dear}} {
			if got := Refuses(b, link.Way{Used: c.used}, Work{App: app, Priority: message.Bulk, Bytes: c.bytes, Free: true}, contact.Dawn); got != c.want {
				t.Errorf("for %s and %+v, the refusal is %d", app, c, got)
			}
		}
	}
}

func TestASpendThatLiesUnusedIsNoOtherAppsToUse(t *testing.T) {
	b, waiting := contact.Bearer{Name: "sat", Cost: 6}, func(app string) int64 { return map[string]int64{"mail": 4.3e6}[app] }
	b.Grants = b.WithGrant(contact.Grant{Bytes: 25e6, App: "maps"}, 0, waiting)
	b.Grants = b.WithGrant(contact.Grant{Bytes: 5e6, App: "mail"}, 0, waiting)
	for used, want := range map[int64]Refusal{0: Taken, 4.2e6: Dear} {
		if got := Refuses(b, link.Way{Used: used}, Work{App: "mail", Priority: message.Bulk, Bytes: 4e6, Free: true}, contact.Dawn); got != want {
			t.Errorf("after %d bytes, the refusal is %d", used, got)
		}
	}
}
