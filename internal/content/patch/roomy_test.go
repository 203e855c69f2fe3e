package patch

import "testing"

func TestALargeUnitStaysInMemoryOnlyIfThatIsToSpare(t *testing.T) {
	const bulk = 2 * MakeMemory
	spills := func(budget *Budget) bool {
		u := &unit{}
		giveBack, err := (&forest{}).makeRoom(t.Context(), u, budget, 0, bulk)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(giveBack)
		return u.Disk != nil
	}
	if !spills(NewBudget(3 * MakeMemory)) {
		t.Error("it took more than half of a budget")
	}
	budget := NewBudget(5 * MakeMemory)
	first, second, third := spills(budget), spills(budget), spills(budget)
	if first || second || !third {
		t.Error("of three, the last alone should have gone to disk")
	}
}
