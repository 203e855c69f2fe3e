package cli

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"
	"unicode"

	"lodestar/api"
	"lodestar/internal/platform/units"
)

// This file writes values as people read them.

// plain escapes whatever a terminal would act on rather than show.
func plain(text string) string {
	var out strings.Builder
	for _, r := range strings.ToValidUTF8(text, "\uFFFD") {
		if drivesTerminal(r) {
			out.WriteString(strings.Trim(strconv.QuoteRuneToASCII(r), "'"))
		} else {
			out.WriteRune(r)
		}
	}
	return out.String()
}

func drivesTerminal(r rune) bool {
	return unicode.IsControl(r) || unicode.In(r, unicode.Bidi_Control, unicode.Zl, unicode.Zp)
}

// printLines prints an app's output under an indent, each line made plain.
func printLines(w io.Writer, indent, text string) {
	for line := range strings.Lines(text) {
		fmt.Fprintln(w, indent+plain(strings.ReplaceAll(strings.TrimRight(line, "\r\n"), "\t", "    ")))
	}
}

func shortRelease(release string) string { return release[:min(len(release), 12)] }

func versioned(release, version string) string {
	return strings.TrimSpace(shortRelease(release) + " " + version)
}

func size(bytes int64) string { return units.Size(bytes).String() }

func stamp(t time.Time) string { return t.UTC().Format(time.RFC3339) }

func optionalStamp(t *time.Time) string {
	if t == nil {
		return ""
	}
	return stamp(*t)
}

// span rounds a number of seconds to its two largest units.
func span(seconds int64) string {
	const minute, hour, day = 60, 3600, 86400
	switch {
	case seconds < minute:
		return fmt.Sprintf("%ds", max(seconds, 0))
	case seconds < hour:
		return fmt.Sprintf("%dm", seconds/minute)
	case seconds < day:
		return fmt.Sprintf("%dh%02dm", seconds/hour, seconds%hour/minute)
	}
	return fmt.Sprintf("%dd%02dh", seconds/day, seconds%day/hour)
}

func ageText(seconds int64, overdue bool) string {
	if overdue {
		return span(seconds) + " ago (OVERDUE)"
	}
	return span(seconds) + " ago"
}

func sightingText(seen *api.Sighting) string {
	if seen == nil {
		return "no report"
	}
	return ageText(seen.AgeSeconds, seen.Overdue)
}
