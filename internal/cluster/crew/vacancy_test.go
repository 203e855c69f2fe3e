package crew

import (
	"slices"
	"testing"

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
	refused := Vacancy{Number: -1}
	for name, c := range map[string]struct {
		status   Status
		roll     signing.Roll
		promised []int
		want     Vacancy
	}{
		"never joined":        {Status{Machines: 3, Down: []int{1, 2}}, roll(false, "replica/0 machine/0"), nil, Vacancy{Number: 2}},
		"promised to another": {Status{Machines: 3, Down: []int{1, 2}}, roll(false), []int{2}, Vacancy{Number: 1}},
		"joined, and down":    {Status{Machines: 2, Down: []int{1}}, roll(false, "machine/1"), nil, refused},
		"init's, and down":    {Status{Machines: 2, Down: []int{1}}, roll(true), nil, refused},
		"retired":             {Status{Machines: 2, Down: []int{0, 1}, Retired: []int{1}}, roll(true), nil, Vacancy{Number: 1, Retired: true}},
		"retired, and up":     {Status{Machines: 2, Retired: []int{1}}, roll(true), nil, Vacancy{Number: 2, Beyond: true}},
		"a second reserve":    {Status{Machines: 2}, roll(false, "machine/2"), []int{3}, Vacancy{Number: 4, Beyond: true}},
	} {
		got, err := findVacancy(c.status, c.roll, func(number int) bool { return slices.Contains(c.promised, number) })
		if err != nil {
			got = refused
		}
		if got != c.want {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
	}
}
