package lines

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/logbook"
	"lodestar/internal/logbook/printed"
)

const (
	// An app on one machine may have burst new lines at once, and then one in each newGap.
	burst, newGap = 20, 5 * 60
	// mostKinds of line are counted at once.
	mostKinds = 32
	// mostMuted more are remembered, so that they do not pass for new.
	mostMuted = 256
	// Repeats are told after firstWait seconds, and then after twice as long each time, up to longestWait.
	firstWait, longestWait = 10 * 60, 160 * 60
	// forgetAfter seconds without it, a line is new again.
	forgetAfter = 60 * 60
)

// Match is a line, and those like it.
type Match struct {
	// Text is the latest. It is empty for lines that are only counted.
	Text  string `cbor:"1,keyasint,omitempty"`
	Count int    `cbor:"2,keyasint,omitempty"`
	// First is when the first was printed, in Unix seconds.
	First int64 `cbor:"3,keyasint,omitempty"`
}

func (m *Match) add(more Match) {
	if m.Count == 0 {
		m.First = more.First
	}
	m.Text, m.Count = more.Text, m.Count+more.Count
}

// Matches gives the whole lines that match, with like ones together, in the order of the first of each.
func Matches(o printed.Output, split Splitter, pattern *regexp.Regexp, now int64) (matches []Match) {
	var rest Match
	places := map[string]int{}
	for _, log := range o.Logs {
		each(log, split, pattern, log.Whole, func(l line) {
			found := Match{Count: 1, First: now - int64(l.age/time.Second)}
			// To drop a bad byte would join what lay on either side of it, which the mask has not seen together.
			text := strings.TrimSpace(strings.ToValidUTF8(string(excerpt(l.text, pattern, logbook.LongestText)), "?"))
			shape := logbook.Shape(text)
			at, known := places[shape]
			if !known && len(matches) == 2*mostKinds || text == "" {
				rest.add(found)
				return
			}
			if !known {
				at, places[shape], matches = len(matches), len(matches), append(matches, Match{})
			}
			found.Text = text
			matches[at].add(found)
		})
	}
	if rest.Count > 0 {
		matches = append(matches, rest)
	}
	return matches
}

// Tally is what one machine remembers of one app's lines. It is stored, so that a restart counts none twice.
type Tally struct {
	Read  []printed.Place `cbor:"1,keyasint,omitempty"`
	Kinds []Kind          `cbor:"2,keyasint,omitempty"`
	// PaidUntil is when the new lines so far would have ended, a newGap apart.
	PaidUntil int64 `cbor:"3,keyasint,omitempty"`
	// Missed is since when output has gone unread, or 0. MissTold is when that was last told.
	Missed   int64 `cbor:"4,keyasint,omitempty"`
	MissTold int64 `cbor:"5,keyasint,omitempty"`
	// Muted have been told, and have given way to newer kinds. They are counted with those that found no room.
	Muted []Muted `cbor:"6,keyasint,omitempty"`
}

// Muted is the hash of a kind's shape, and when it was last seen, in Unix seconds.
type Muted struct {
	_     struct{} `cbor:",toarray"`
	Shape digest.Short
	Seen  int64
}

func hashOf(match Match) digest.Short { return digest.Of([]byte(logbook.Shape(match.Text))).Short() }

// Kind is the lines of one shape, or with no Text those that found no room. Its Count has yet to be told.
type Kind struct {
	Match Match `cbor:"1,keyasint"`
	// Told and Seen are the last times, in Unix seconds. Wait is from Told until the next.
	Told int64 `cbor:"2,keyasint,omitempty"`
	Seen int64 `cbor:"3,keyasint,omitempty"`
	Wait int64 `cbor:"4,keyasint,omitempty"`
}

// Advance takes an Output's Next. Earlier places stay a while, since a job, or another runtime, has other logs.
func (t *Tally) Advance(next []printed.Place) {
	const mostPlaces = 8
	moved := func(old printed.Place) bool {
		return slices.ContainsFunc(next, func(p printed.Place) bool { return p.File == old.File })
	}
	t.Read = slices.Concat(next, slices.DeleteFunc(t.Read, moved))
	t.Read = t.Read[:min(len(t.Read), mostPlaces)]
}

// Add counts some matches.
func (t *Tally) Add(matches []Match, now int64) {
	t.Kinds = slices.DeleteFunc(t.Kinds, func(k Kind) bool { return k.Match.Count == 0 && now-k.Seen > forgetAfter })
	t.PaidUntil = min(max(t.PaidUntil, now), now+burst*newGap) // the clock may have been put back
	t.Muted = slices.DeleteFunc(t.Muted, func(m Muted) bool { return now-m.Seen > forgetAfter })
	for _, match := range matches {
		if t.find(match) < 0 && match.Text != "" && !t.admit(match, now) {
			match.Text = ""
		}
		t.count(match, now)
	}
}

func (t *Tally) count(match Match, now int64) {
	at := t.find(match)
	if at < 0 {
		at, t.Kinds = len(t.Kinds), append(t.Kinds, Kind{})
	}
	t.Kinds[at].Match.add(match)
	t.Kinds[at].Seen = now
}

// admit pays for a new kind, and makes room for it. Otherwise old lines that keep repeating would keep every new one out.
func (t *Tally) admit(match Match, now int64) bool {
	hash := hashOf(match)
	if at := slices.IndexFunc(t.Muted, func(m Muted) bool { return m.Shape == hash }); at >= 0 {
		t.Muted[at].Seen = now
		return false
	}
	if t.PaidUntil+newGap > now+burst*newGap {
		return false
	}
	t.PaidUntil += newGap
	if len(t.Kinds) >= mostKinds {
		t.mute(now)
	}
	return true
}

// mute takes out the kind that has been told most often.
func (t *Tally) mute(now int64) {
	told := slices.DeleteFunc(slices.Clone(t.Kinds), func(k Kind) bool { return k.Match.Text == "" })
	stalest := slices.MaxFunc(told, func(x, y Kind) int { return cmp.Compare(x.Wait, y.Wait) })
	t.Kinds = slices.DeleteFunc(t.Kinds, func(k Kind) bool { return k == stalest })
	t.Muted = append(t.Muted[max(0, len(t.Muted)+1-mostMuted):], Muted{Shape: hashOf(stalest.Match), Seen: stalest.Seen})
	if untold := stalest.Match; untold.Count > 0 {
		t.count(Match{Count: untold.Count, First: untold.First}, now)
	}
}

// Miss notes that some output was overwritten before it was read.
func (t *Tally) Miss(now int64) { t.Missed = cmp.Or(t.Missed, now) }

func (t *Tally) find(match Match) int {
	shape := logbook.Shape(match.Text)
	return slices.IndexFunc(t.Kinds, func(k Kind) bool { return logbook.Shape(k.Match.Text) == shape })
}

// Tell gives an event for each kind of line that is new, or whose repeats have waited long enough.
// It lasts from the first line until now, so that none is added to a time that the ground has called complete.
func (t *Tally) Tell(now int64) (events []logbook.Event) {
	if t.Missed != 0 && max(now-t.MissTold, t.MissTold-now) >= longestWait {
		events = append(events, logbook.Event{Kind: logbook.Unsent, Text: "it printed faster than its log was read", Since: min(t.Missed, now), Time: now})
		t.Missed, t.MissTold = 0, now
	}
	for i := range t.Kinds {
		k := &t.Kinds[i]
		if k.Match.Count == 0 || k.Told <= now && now < k.Told+k.Wait {
			continue
		}
		event := logbook.Event{Kind: logbook.Printed, Text: k.Match.Text, Count: k.Match.Count, Since: min(k.Match.First, now), Time: now}
		if event.Text == "" {
			event.Kind, event.Text = logbook.Unsent, "too many differed"
		}
		events = append(events, event)
		k.Match.Count, k.Told, k.Wait = 0, now, min(max(2*k.Wait, firstWait), longestWait)
	}
	return events
}

// Waits reports whether any lines have yet to be told.
func (t *Tally) Waits() bool {
	return t.Missed != 0 || slices.ContainsFunc(t.Kinds, func(k Kind) bool { return k.Match.Count > 0 })
}
