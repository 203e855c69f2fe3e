package lines

import (
	"slices"
	"strings"
	"testing"

	"lodestar/internal/logbook"
)

func TestANewLineIsToldBesideManyThatRepeat(t *testing.T) {
	var tally Tally
	var noise []Match
	for length := range 60 {
		noise = append(noise, Match{Text: "ERROR " + strings.Repeat("z", 1+length), Count: 1})
	}
	const day = 24 * 60 * 60
	var printed, counted int
	for now := int64(1); now < day; now += 10 * 60 {
		tally.Add(noise, now)
		printed += len(noise)
		for _, event := range tally.Tell(now) {
			counted += event.Count
		}
	}
	tally.Add([]Match{{Text: "ERROR the journal is corrupt", Count: 1}}, day)
	events := tally.Tell(day)
	if !slices.ContainsFunc(events, func(e logbook.Event) bool { return strings.Contains(e.Text, "corrupt") }) {
		t.Errorf("it told only %v", events)
	}
	for _, event := range append(events, tally.Tell(2*day)...) {
		counted += event.Count
	}
	if counted != printed+1 || len(tally.Kinds) > mostKinds+1 {
		t.Errorf("it counted %d of %d lines, and keeps %d kinds", counted, printed+1, len(tally.Kinds))
	}
}
