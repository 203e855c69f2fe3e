package contact

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestAFileThatOnlyAddsTakesNoTimeAway(t *testing.T) {
	epoch := time.Date(2031, 1, 1, 0, 0, 0, 0, time.UTC)
	minute := func(n int) time.Time { return epoch.Add(time.Duration(n) * time.Minute) }
	draw := func(t *rapid.T, rate int64) (contacts []Contact) {
		for _, to := range []Node{2, 3} {
			edges := slices.Sorted(slices.Values(rapid.SliceOfDistinct(rapid.IntRange(0, 60), rapid.ID).Draw(t, "edges")))
			for ; len(edges) >= 2; edges = edges[2:] {
				contacts = append(contacts, Contact{From: 1, To: to, Start: minute(edges[0]), End: minute(edges[1]), Rate: rate, Delay: time.Second})
			}
		}
		return contacts
	}
	rateAt := func(p *Plan, to Node, at time.Time) int64 {
		if c, ok := p.Next(1, to, at); ok && c.Open(at) {
			return c.Rate
		}
		return 0
	}
	rapid.Check(t, func(t *rapid.T) {
		old, err := NewPlan(Schedule{Contacts: draw(t, 100)})
		if err != nil {
			t.Fatal(err)
		}
		file, err := Parse("more", append([]byte(AddsMark+"\n"), Schedule{Contacts: draw(t, 200)}.Text(Copy{})...), epoch)
		if err != nil {
			t.Fatal(err)
		}
		merged, err := old.Merge(file, epoch)
		if err != nil {
			t.Fatal(err)
		}
		for n := range 60 {
			for _, to := range []Node{2, 3} {
				if got, want := rateAt(merged, to, minute(n)), max(rateAt(old, to, minute(n)), rateAt(file, to, minute(n))); got != want {
					t.Fatalf("the rate to %d in minute %d is %d, not %d", to, n, got, want)
				}
			}
		}
	})
}
