package intake

import (
	"strings"
	"testing"

	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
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
			if s.unbuilt[id(name)] {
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

func TestOnePatchServesEachAppThatHasIt(t *testing.T) {
	id := func(name string) digest.Sum { return digest.Of([]byte(name)) }
	nav := message.Patch{ID: id("change"), Target: id("nav 2").Short(), Bases: []digest.Short{id("nav 1").Short()}}
	air := message.Patch{ID: id("change"), Target: id("air 2").Short(), Bases: []digest.Short{id("air 1").Short()}}
	shipment := message.Shipment{Jobs: []message.Job{{Goal: true, Patches: []message.Patch{nav}}, {Goal: true, Patches: []message.Patch{air}}}}
	s := surveyOf(shipment, []digest.Sum{id("nav 1"), id("nav 2"), id("air 1")})
	if s.waiting[useOf(nav)] || !s.waiting[useOf(air)] || !s.unbuilt[id("change")] {
		t.Fatalf("%v wait, and %v are unbuilt", s.waiting, s.unbuilt)
	}
}

func TestAReleaseThatIsNotSentShowsNoProgress(t *testing.T) {
	id := func(name string) digest.Sum { return digest.Of([]byte(name)) }
	var shipment message.Shipment
	for _, step := range []string{"ac", "cd"} {
		patch := message.Patch{ID: id(step), Size: 10, Target: id(step[1:]).Short(), Bases: []digest.Short{id(step[:1]).Short()}}
		shipment.Jobs = append(shipment.Jobs, message.Job{App: "web", Goal: true, Patches: []message.Patch{patch}})
	}
	for release, want := range map[string]int{"b": 0, "c": 1, "d": 2} {
		if got := len(leadingTo(shipment, "web", id(release))); got != want {
			t.Errorf("the progress of %s counts %d patches, not %d", release, got, want)
		}
	}
}
