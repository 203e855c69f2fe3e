package lines_test

import (
	"encoding/base64"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"lodestar/internal/cluster/agent/mask"
	"lodestar/internal/logbook"
	"lodestar/internal/logbook/lines"
	"lodestar/internal/logbook/printed"
)

var (
	anyError = regexp.MustCompile("error")
	plain    = mask.Mask{}.Lines
)

func outputOf(text string) printed.Output {
	return printed.Output{Logs: []printed.Log{{Text: []byte(text), Whole: len(text)}}}
}

func TestNoCutShowsAPartOfASecret(t *testing.T) {
	const secret = "Qx7Zk9Wv3Jh5Yq8Zw2"
	encoded := base64.StdEncoding.EncodeToString([]byte(secret))
	split := mask.Of(secret).Lines
	for pad := range 2 * logbook.LongestText {
		dots := strings.Repeat(".", pad)
		output := outputOf("error" + dots + secret + "\n" + secret + dots + "error\nerror " + encoded[:9] + "\n" + encoded[9:] + " error" + dots + "\n" +
			"error " + secret[:3] + "\xff" + secret[3:] + "\n")
		found, _ := lines.Search(output, split, lines.Query{Pattern: anyError}, 1+pad)
		var texts []string
		for _, match := range lines.Matches(output, split, anyError, 0) {
			texts = append(texts, match.Text)
		}
		if len(found) > 1+pad || len(texts) != 5 || strings.Contains(texts[4], secret) {
			t.Fatalf("with %d dots it found %q, and matched %q", pad, found, texts)
		}
		for _, text := range texts[:4] {
			if strings.ContainsAny(text, "Qx7Zk9Wv3JYq8w2U") || len(text) > logbook.LongestText || !strings.Contains(text, "error") {
				t.Fatalf("with %d dots it matched %q", pad, text)
			}
		}
	}
}

func TestAPatternCannotTestAGuessAtASecret(t *testing.T) {
	output, split := outputOf("login with open-sesame\n"), mask.Of("open-sesame").Lines
	for pattern, want := range map[string]string{"with o": "", "sesame": "", `with \*`: "login with ***\n"} {
		if found, dropped := lines.Search(output, split, lines.Query{Pattern: regexp.MustCompile(pattern)}, 100); string(found) != want || dropped != 0 {
			t.Errorf("%s finds %q, and %d more", pattern, found, dropped)
		}
	}
}

func TestASearchKeepsToItsTimesAndGivesTheLastThatFit(t *testing.T) {
	output := outputOf("error a\nerror b\nfine\nerror c\nerror d")
	output.Logs[0].Stamps = []printed.Stamp{{Offset: 0, Age: 3 * time.Hour}, {Offset: 8, Age: 2 * time.Hour}, {Offset: 29, Age: time.Minute}}
	undated := outputOf("error e\n")
	undated.Logs[0].Age = time.Hour
	for _, c := range []struct {
		output         printed.Output
		oldest, newest time.Duration
		limit          int
		want           string
		dropped        int64
	}{
		{output, 0, 0, 100, "error a\nerror b\nerror c\nerror d\n", 0},
		{output, 150 * time.Minute, time.Hour, 100, "error b\nerror c\n", 0},
		{output, 0, time.Hour, 20, "error b\nerror c\n", 1},
		{output, time.Second, 0, 100, "", 0},
		{undated, 3 * time.Hour, 2 * time.Hour, 100, "error e\n", 0},
		{undated, time.Minute, 0, 100, "", 0},
	} {
		if found, dropped := lines.Search(c.output, plain, lines.Query{Pattern: anyError, Oldest: c.oldest, Newest: c.newest}, c.limit); string(found) != c.want || dropped != c.dropped {
			t.Errorf("from %v to %v ago it found %q and %d more, not %q", c.oldest, c.newest, found, dropped, c.want)
		}
	}
}

// playDay gives the events of an app that prints something each minute.
func playDay(says func(minute int) string) (events []logbook.Event, count int) {
	var tally lines.Tally
	for minute := 0; minute < 24*60 || tally.Waits(); minute++ {
		now := int64(1e9 + 60*minute)
		if minute < 24*60 {
			tally.Add(lines.Matches(outputOf(says(minute)), plain, anyError, now), now)
		}
		events = append(events, tally.Tell(now)...)
	}
	for _, event := range events {
		count += event.Count
	}
	return events, count
}

func TestRepeatsAreCountedAndToldLessAndLessOften(t *testing.T) {
	events, count := playDay(func(minute int) string {
		return strings.Repeat(fmt.Sprintf("12:%d error in request %08x: no broker\nfine\n", minute, minute*2654435761), 100)
	})
	if len(events) > 14 || count != 24*60*100 || events[0].Time != 1e9 || events[1].Time != 1e9+600 {
		t.Errorf("%d lines were told in %+v", count, events)
	}
}

func TestLinesThatAllDifferAreBoundedAndCounted(t *testing.T) {
	events, count := playDay(func(minute int) (text string) {
		for n := range 100 {
			text += "error " + strings.Map(func(digit rune) rune { return digit - '0' + 'k' }, fmt.Sprint(minute*100+n)) + "\n"
		}
		return text
	})
	if len(events) > 20+24*12+14 || count != 24*60*100 {
		t.Errorf("%d lines were told in %d events", count, len(events))
	}
}
