package contact

import (
	"slices"
	"strings"
	"testing"
	"time"
)

var named = map[string]Node{"ground": 1, "hobart": 2, "davis": 3, "2": 7}

func TestACSVPlanReadsTheSameHoweverItIsSaved(t *testing.T) {
	epoch := time.Date(2031, 1, 1, 0, 0, 0, 0, time.UTC)
	want := Schedule{Metered: []Link{{2, 3}}, Contacts: []Contact{
		{From: 1, To: 2, Start: epoch.Add(6 * time.Hour), End: epoch.Add(7 * time.Hour), Rate: 250_000, Delay: 1320 * time.Second},
		{From: 2, To: 3, Start: epoch, End: Forever, Rate: 32_000, Delay: 600 * time.Millisecond},
	}}
	for name, text := range map[string]string{
		"as it is written": string(want.CSV(func(node Node) string { return map[Node]string{1: "ground", 3: "davis"}[node] }, Copy{})),
		"by a spreadsheet": "\ufeffsep=;\r\nWeek 1;;\r\n\r\nFrom;To;Start;End;Rate;Delay;Metered;Note\r\nGround;Hobart;2031-01-01 06:00;1 Jan 2031 07:00;250\u00a0000;1320;FALSE;\"a; b\"\r\n" +
			"hobart;davis;2031-01-01;never;32000,00;0,6;TRUE;\r\n;;;;;;;\r\n",
		"with tabs and units": "delay\trate\tend\tstart\tto\tfrom\tmetered\n22m\t2 Mbit/s\t+25200\t+21600\thobart\t1\n600 ms\t32kB/s\tnever\t+0\t3\thobart\tx\n",
		"joined, with a repeat": "# a comment\nfrom, to, start, end, rate, delay, metered\nground, hobart, 2031-01-01T08:00:00+02:00, 2031/01/01-07:00:00, 250000, 1320\n" +
			"from,to,start,end,rate,delay,metered\nhobart,davis,+0,never,32000,0.600,yes\nhobart,davis,+0,never,32000,0.6,yes",
	} {
		plan, err := ParseFor(named, "week", []byte(text), epoch)
		if err != nil || !slices.Equal(plan.Schedule().Contacts, want.Contacts) || !slices.Equal(plan.Schedule().Metered, want.Metered) {
			t.Errorf("%s: %v, %+v", name, err, plan)
		}
	}
}

func TestAMistakeInACSVPlanIsNamed(t *testing.T) {
	const header = "from;to;start;end;rate;delay\n"
	for text, want := range map[string]string{
		"1;3;+0;+9;1;1\n":                                 "week.csv: no header",
		"from,to,start,end,rate (kbit/s),delay\n":         `week.csv:1: no column is named "rate"`,
		"from,to,start,end,rate,delay,rate\n":             `two columns are named "rate"`,
		header:                                            "no contacts",
		header + "\nground;davies;+0;+9;1;1\n":            `week.csv:3: to "davies": no site has that name; did you mean "davis"?`,
		header + "1;2;+0;+9;1;1\n":                        "write ipn:7 or ipn:2",
		header + "1;3;01/02/2031 06:00;never;1;1\n":       "with the year first",
		header + "1;3;47849,25;never;1;1\n":               "with the year first",
		header + "#REF!;3;+0;+9;1;1\n":                    "week.csv:2: the first cell is a spreadsheet's error, #REF!",
		header + "1;3;+0;+9;32.000;1\n":                   "no separators",
		header + "1;3;+0;+9;32000;1.320\n":                "no separators",
		header + "1;3;+0;+9;2.048 kbit/s;1\n":             "no separator",
		header + "1;3;+0;+9;32000;1.320 s\n":              "no separator",
		header + "1;3;+0;+9;1;1;\"\n1;3;+20;+29;1;1;\"\n": "week.csv:2: a quoted cell runs on",
		header + "1;3;+0;+9;32000\n":                      `the column "delay" is empty`,
		header + "1;3;+0;+9;1;1\n1;3;+5;+19;1;1\n":        "week.csv:3: the contact from 1 to 3",
		header + "1;3;+0;+9;1;1\n\"1;3;+20;+29;1;1\n":     "week.csv:3: ",
	} {
		if _, err := ParseFor(named, "week.csv", []byte(text), Dawn); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v, and should say %q", text, err, want)
		}
	}
}
