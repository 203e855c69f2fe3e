package known_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"lodestar/internal/cluster/known"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// values have few distinct numbers, so that ties are common.
var values = rapid.Custom(func(t *rapid.T) known.Value {
	n := func() uint64 { return rapid.Uint64Range(0, 2).Draw(t, "number") }
	yes := func() bool { return rapid.Bool().Draw(t, "yes") }
	site := known.Site{
		Declared: n(), Declaration: known.Declaration{Controls: message.Change{Revision: n()}, ByHand: yes()},
		Rosters: []known.Roster{{Number: n(), ID: n(), Done: yes()}}, Log: known.Position{Epoch: n(), Term: n(), Index: n()},
		Controls: known.Controls{Revision: n()}.Revise(n(), n(), map[string]string{"": fmt.Sprint(n())}, nil),
		Size:     known.Size{Charter: n(), Machines: int(n())}, Request: n(), Override: message.Override{Time: int64(n())},
		Voters: known.Voters{Revision: n(), Holders: [3]int{int(n())}}, Doubt: known.Doubt{Nonce: n(), Answered: yes(), WentBack: yes()},
		Losses: known.Losses{{Number: n(), Loss: message.Loss{Occasion: n()}, Shown: time.Duration(n())}},
	}
	app := gossip(t, facts.Draw(t, "facts")).Merge(known.App{
		Restart: n(), Run: known.Run{Number: n(), Claim: known.Claim{ID: 1 + n()}}, Worked: known.Worked{Generation: n(), Machine: int(n())},
		Homes: known.Homes{Epoch: n(), Revision: n(), Machines: []int{int(n())}, Written: []uint64{n()}, Forgotten: n(), Sought: int(n())},
	})
	return known.Value{Site: &site, Apps: map[string]known.App{"": app}, Declared: site.Declared}
})

// merge is what a keeper does.
func merge(x, y known.Value) known.Value {
	x, y = x.Under(y.Declared), y.Under(x.Declared)
	return known.Value{Site: new(x.Site.Merge(*y.Site)), Apps: map[string]known.App{"": x.Apps[""].Merge(y.Apps[""])}, Declared: x.Declared}
}

func same(t *rapid.T, law string, x, y any) {
	if string(wire.Encode(x)) != string(wire.Encode(y)) {
		t.Fatalf("%s: %+v and %+v", law, x, y)
	}
}

func TestValuesMergeAlikeInAnyOrderAcrossDeclarations(t *testing.T) {
	for range 20 {
		rapid.Check(t, func(t *rapid.T) {
			x, y, z := values.Draw(t, "x"), values.Draw(t, "y"), values.Draw(t, "z")
			same(t, "commutative", merge(x, y), merge(y, x))
			same(t, "associative", merge(merge(x, y), z), merge(x, merge(y, z)))
			same(t, "idempotent", merge(x, x), x)
			if equal := string(wire.Encode(x.Site)) == string(wire.Encode(merge(x, y).Site)); x.Site.Equal(*merge(x, y).Site) != equal {
				t.Fatalf("Equal misses a difference, or sees one: %+v", merge(x, y).Site)
			}
		})
	}
}

func TestAValueFromBeforeADeclarationOnlyForbids(t *testing.T) {
	choices := func(v known.Value) []any {
		app := v.Apps[""]
		return []any{v.Site.Rosters, v.Site.Controls, v.Site.Voters, app.Homes, app.Restart, app.Run, app.Worked}
	}
	rapid.Check(t, func(t *rapid.T) {
		old, declared := values.Draw(t, "old"), values.Draw(t, "in reach").Declare(3, false)
		merged := merge(declared, old)
		same(t, "the choices", choices(merged), choices(declared))
		same(t, "the prohibitions", merged.Apps[""].Prohibitions(), declared.Apps[""].Merge(old.Apps[""]).Prohibitions())
		if homes := merged.Apps[""].Homes.Machines; len(homes) > 0 {
			t.Fatalf("the homes are %v, and not left to the data's tags", homes)
		}
	})
}

func TestLossesAreNamedOnceAndTheOldestGiveWay(t *testing.T) {
	var losses known.Losses
	for occasion := range uint64(200) {
		losses = losses.With(message.Loss{Occasion: occasion / 2})
	}
	newest := message.Loss{Occasion: 99}
	if untold := losses.Untold(); len(untold) != 64 || untold[0].Occasion != 36 || untold[63] != newest {
		t.Errorf("untold are %v", untold)
	}
	if untold := losses.Merge(losses.Heard().Aged(known.ShowLossesFor)).With(newest, message.Loss{}).Untold(); !slices.Equal(untold, []message.Loss{{}}) {
		t.Errorf("once those were told, untold are %v", untold)
	}
}

func TestNoAppsLossGivesWayToThoseOfOthers(t *testing.T) {
	all := []message.Loss{{Kind: message.LostHistory}}
	for app := range 70 {
		all = append(all, message.Loss{Kind: message.LostData, App: fmt.Sprint("app-", app)})
	}
	losses := known.Losses{}.With(all...)
	for occasion := range uint64(100) {
		losses = losses.With(message.Loss{Kind: message.LostData, App: "outbox", Occasion: occasion})
	}
	if untold := losses.Untold(); len(untold) != len(all)+64 || !slices.Equal(untold[:len(all)], all) {
		t.Errorf("untold are %v", untold)
	}
}
