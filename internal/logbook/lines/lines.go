// Package lines picks lines out of what an app has printed: those that an operator asks
// for, and those that its file wants in the logbook.
//
// A line is masked before it is matched or cut. So a pattern can test no guess at a
// secret, and a cut leaves no part of one.
package lines

import (
	"bytes"
	"iter"
	"regexp"
	"slices"
	"time"
	"unicode/utf8"

	"lodestar/internal/logbook/printed"
)

// Splitter yields a text's lines with their secrets masked, and with their offsets in the text.
type Splitter func(text []byte) iter.Seq2[int, []byte]

type line struct {
	text []byte
	age  time.Duration
	// dated is false if it may be any older than age.
	dated bool
}

// each yields the lines that begin before end, and match.
func each(l printed.Log, split Splitter, pattern *regexp.Regexp, end int, yield func(line)) {
	found, stamps := line{age: l.Age}, l.Stamps
	for offset, text := range split(l.Text) {
		for ; len(stamps) > 0 && stamps[0].Offset <= offset; stamps = stamps[1:] {
			found.age, found.dated = stamps[0].Age, true
		}
		found.text = bytes.TrimRight(text, "\r\n")
		if offset >= l.From && offset < end && pattern.Match(found.text) {
			yield(found)
		}
	}
}

// Query chooses lines. Oldest and Newest are ages, and an Oldest of 0 is any.
type Query struct {
	Pattern        *regexp.Regexp
	Oldest, Newest time.Duration
}

// Search gives the last of the chosen lines that fit in limit bytes, and counts the others.
func Search(o printed.Output, split Splitter, q Query, limit int) (text []byte, dropped int64) {
	var kept [][]byte
	size := 0
	for _, log := range o.Logs {
		each(log, split, q.Pattern, len(log.Text), func(l line) {
			if q.Oldest != 0 && l.age > q.Oldest || l.dated && l.age < q.Newest {
				return
			}
			kept = append(kept, excerpt(l.text, q.Pattern, min(limit-1, longestFound)))
			for size += len(kept[len(kept)-1]) + 1; size > limit && len(kept) > 0; kept = kept[1:] {
				size, dropped = size-len(kept[0])-1, dropped+1
			}
		})
	}
	for _, l := range kept {
		text = append(append(text, l...), '\n')
	}
	return text, dropped
}

// longestFound keeps one line from taking all of an answer.
const longestFound = 2 << 10

const cut = "…"

// excerpt cuts a line to the bytes around its match.
func excerpt(text []byte, pattern *regexp.Regexp, longest int) []byte {
	if len(text) <= longest {
		return text
	}
	room := max(0, longest-2*len(cut))
	var from int
	if at := pattern.FindIndex(text); at != nil && at[1] > room {
		from = min(max(0, at[0]-room/3), len(text)-room)
	}
	to := from + room
	for i := 0; i < utf8.UTFMax && from < to && !utf8.RuneStart(text[from]); i++ {
		from++
	}
	for i := 0; i < utf8.UTFMax && from < to && to < len(text) && !utf8.RuneStart(text[to]); i++ {
		to--
	}
	kept := text[from:to]
	if from > 0 {
		kept = slices.Concat([]byte(cut), kept)
	}
	if to < len(text) {
		kept = slices.Concat(kept, []byte(cut))
	}
	return kept
}
