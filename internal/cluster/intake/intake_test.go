package intake

import (
	"strings"
	"testing"

	"lodestar/internal/digest"
	"lodestar/internal/message"
)

func TestWhatWaitsAndWhatIsKept(t *testing.T) {
	id := func(name string) digest.Sum { return digest.Of([]byte(name)) }
	// The shipment is the chain a>b>c>d, and each patch has its target's id.
	for _, c := range []struct{ held, goals, waiting, keep string }{
		{held: "a", goals: "d", waiting: "bcd", keep: "a"},
		{held: "abc", goals: "d", waiting: "d", keep: "ac"},
		{held: "ad", goals: "d", waiting: "", keep: "ad"},
		{held: "abcd", goals: "bd", waiting: "", keep: "abd"},
		{held: "ad", goals: "bd", waiting: "b", keep: "ad"},
		{held: "", goals: "d", waiting: "bcd", keep: ""},
	} {
		var shipment message.Shipment
		for _, step := range []string{"ab", "bc", "cd"} {
			patch := message.Patch{ID: id(step[1:]), Target: id(step[1:]).Short(), Bases: []digest.Short{id(step[:1]).Short()}}
			shipment.Jobs = append(shipment.Jobs, message.Job{Goal: strings.Contains(c.goals, step[1:]), Patches: []message.Patch{patch}})
		}
		var releases []digest.Sum
		for _, name := range c.held {
			releases = append(releases, id(string(name)))
		}
		s := surveyOf(shipment, releases)
		var waiting, keep string
		for _, name := range []string{"a", "b", "c", "d"} {
			if s.waiting[id(name)] {
				waiting += name
			}
			if s.keep[id(name).Short()] && s.held[id(name).Short()] {
				keep += name
			}
		}
		if waiting != c.waiting || keep != c.keep {
			t.Errorf("holding %q with goals %q: %q wait and %q are kept, not %q and %q", c.held, c.goals, waiting, keep, c.waiting, c.keep)
		}
	}
}
