package crew

import (
	"slices"
	"testing"

	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/signing"
)

func TestAMachineThatIsOnlyDownKeepsItsNumber(t *testing.T) {
	roll := func(derived bool, places ...string) signing.Roll {
		r := signing.Roll{Origin: signing.Origin{Derived: derived}}
		for _, place := range places {
			r.Entries = append(r.Entries, signing.Entry{Grant: signing.Grant{Badge: signing.Badge{Places: place}}, Good: true})
		}
		return r
	}
	set := func(numbers ...int) (b message.Bitmap) {
		for _, number := range numbers {
			b.Add(number)
		}
		return b
	}
	type report = message.Report
	refused := Vacancy{Number: -1}
	for name, c := range map[string]struct {
		report   report
		roll     signing.Roll
		promised []int
		want     Vacancy
	}{
		"never joined":         {report{Machines: 3, Down: set(1, 2)}, roll(false, "replica/0 machine/0"), nil, Vacancy{Number: 2}},
		"promised to another":  {report{Machines: 3, Down: set(1, 2)}, roll(false), []int{2}, Vacancy{Number: 1}},
		"joined, and down":     {report{Machines: 2, Down: set(1)}, roll(false, "machine/1"), nil, refused},
		"init's, and down":     {report{Machines: 2, Down: set(1)}, roll(true), nil, refused},
		"unmet, and a home":    {report{Machines: 2, Down: set(1), Homes: map[string]message.Bitmap{"db": set(1)}}, roll(false), nil, refused},
		"unmet, and a keeper":  {report{Machines: 2, Down: set(1), Keepers: message.Keepers{Machines: set(1)}}, roll(false), nil, refused},
		"unmet, after a loss":  {report{Machines: 2, Down: set(1), Epoch: 2}, roll(false), nil, refused},
		"nothing was lost":     {report{Machines: 2, Down: set(1), Epoch: 2, Remembers: true}, roll(false), nil, Vacancy{Number: 1}},
		"retired":              {report{Machines: 2, Down: set(0), RetiredDown: set(1)}, roll(true), nil, Vacancy{Number: 1, Retired: true}},
		"retired, and may run": {report{Machines: 2, RetiredDown: set(1), MayRun: set(1)}, roll(true), nil, Vacancy{Number: 2, Beyond: true}},
		"retired, and up":      {report{Machines: 2, RetiredUp: set(1)}, roll(true), nil, Vacancy{Number: 2, Beyond: true}},
		"a second reserve":     {report{Machines: 2}, roll(false, "machine/2"), []int{3}, Vacancy{Number: 4, Beyond: true}},
	} {
		got, err := findVacancy(c.report, c.roll, func(number int) bool { return slices.Contains(c.promised, number) })
		if err != nil {
			got = refused
		}
		if got != c.want {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
	}
}
