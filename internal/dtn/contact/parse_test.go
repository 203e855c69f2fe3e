package contact

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"
)

const ionSample = `## begin ionadmin
1 1 ''
s
m production 1000000
a contact -1 0 1 1 0
a contact +0 +3600 1 1 100000
a contact +60 +600 1 2 32000 0.9   # Goldstone
a contact 2030/01/01-00:01:00 2030/01/01-00:10:00 2 1 1000
a range +0 +3600 1 2 1320
a contact +700 +800 1 2 5
d contact +700 1 2
c contact +60 2 1 8000
#metered 2 1
@ 2030/01/01-01:00:00
a contact +0 +99999999999 3 2 500
a contact +0 0 3 1 500
a range +0 +10 2 3 7
a range +0 +10 3 2 9
a contact +20 +30 3 1 500 0.0
a scheme ipn 'ipnfw' 'ipnadminep'
## end ionadmin
## begin ipnadmin
a service 7 telemetry
## end ipnadmin
## begin ionadmin second-host
a contact +0 +99999999999 3 2 500
## end ionadmin second-host
`

const hdtnSample = `{"contacts": [
  {"contact": 0, "source": 1, "dest": 2, "startTime": 60, "endTime": 600, "rateBitsPerSec": 256000, "owlt": 1320},
  {"contact": 1, "source": 2, "dest": 1, "startTime": "60", "endTime": 600, "rateBitsPerSec": 64000, "owlt": 1320, "metered": true},
  {"contact": 2, "source": 3, "dest": 2, "startTime": 3600, "endTime": 1e12, "rateBitsPerSec": 4000, "owlt": 9}
]}`

func TestEverySpellingGivesTheSamePlan(t *testing.T) {
	want := []Contact{
		{1, 2, second(60), second(600), 32000, 1320 * time.Second},
		{2, 1, second(60), second(600), 8000, 1320 * time.Second},
		{3, 2, second(3600), Forever, 500, 9 * time.Second},
	}
	for _, sample := range []string{ionSample, hdtnSample} {
		wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(sample)
		for i, text := range []string{
			sample, "\ufeff" + sample, wide, strings.TrimSpace(sample),
			strings.ReplaceAll(sample, "\n", "\r\n"), strings.ReplaceAll(sample, "\n", "\r"), strings.ReplaceAll(sample, " ", " \t"),
		} {
			p, err := Parse("plan", []byte(text), epoch)
			if err != nil {
				t.Fatalf("spelling %d: %v", i, err)
			}
			if s := p.Schedule(); !slices.Equal(s.Contacts, want) || !slices.Equal(s.Metered, []Link{{2, 1}}) {
				t.Errorf("spelling %d gives %v", i, s)
			}
		}
	}
}

func TestHDTNContactsMayOverlapAndHaveUnixTimes(t *testing.T) {
	want := []Contact{
		{1, 2, second(0), second(20), 1, 0}, {1, 2, second(20), second(30), 5, 0}, {1, 2, second(30), second(150), 1, 0},
		{1, 2, second(150), second(160), 1, 0},
	}
	for _, base := range []int64{0, epoch.Unix()} {
		var entries []string
		for _, c := range [][3]int64{{50, 150, 8}, {0, 100, 8}, {20, 30, 40}, {22, 24, 16}, {0, 100, 8}, {150, 160, 8}} {
			entries = append(entries, fmt.Sprintf(`{"source": 1, "dest": 2, "startTime": %d, "endTime": %d, "rateBitsPerSec": %d, "owlt": 0}`, base+c[0], base+c[1], c[2]))
		}
		p, err := Parse("plan", []byte(`{"contacts": [`+strings.Join(entries, ",")+"]}"), epoch)
		if err != nil || !slices.Equal(p.Schedule().Contacts, want) {
			t.Errorf("counting from %d gives %v, %v", base, p, err)
		}
	}
}

func TestMistakesNameTheirLine(t *testing.T) {
	const ranged = "a range +0 +900 1 2 3\n"
	for text, want := range map[string]string{
		"# nothing\n":                                                  "plan: the plan has no contacts",
		ranged + "a contcat +0 +9 1 2 3":                               `plan:2: unknown command "a contcat"`,
		ranged + "a contact +0 +9 1 2":                                 "plan:2: expected `a contact START END",
		ranged + "a contact 5 +9 1 2 3":                                `plan:2: "5" is not a time`,
		ranged + "a contact +9 +9 1 2 3":                               "plan:2: the start must be before the end",
		ranged + "a contact +0 +9 1 mars 3":                            `plan:2: "mars" is not a node number`,
		ranged + "a contact +0 +9 1 2 32k":                             `plan:2: "32k" is not a rate`,
		ranged + "a contact +0 +9 1 2 32.000":                          `plan:2: "32.000" is not a rate`,
		ranged + "a contact +0 +9 1 2 32 000":                          "plan:2: the confidence",
		ranged + "a contact +1893456000 +1893457000 1 2 3":             "plan:2: the start is over 30 years",
		"## begin bpadmin\n## end bpadmin\na contcat":                  "plan:3: unknown command",
		strings.Replace(hdtnSample, `3600`, `1893456000`, 1):           "plan:2: its times are offsets",
		ranged + "a contact +0 +9 1 2 0":                               "plan:2: the contact from 1 to 2 at 2030-01-01T00:00:00Z: its rate",
		ranged + "a contact +0 +9 1 2 3\na contact +5 +20 1 2 3":       "plan:3: the contact from 1 to 2 at 2030-01-01T00:00:05Z: it overlaps",
		"a range +0 +9 2 1 3\na contact +0 +9 1 2 3":                   "plan:2: no range",
		ranged + "d range * 1 2\na contact +0 +9 1 2 3":                "plan:3: no range",
		strings.Replace(hdtnSample, `"owlt": 9`, `"delay": 9`, 1):      `plan:4: the contact needs "owlt"`,
		strings.Replace(hdtnSample, `"dest": 1,`, `"dest": 1`, 1):      "plan:3: invalid character",
		strings.Replace(hdtnSample, `"dest": 1,`, `"dest": "one",`, 1): "plan:3: a contact is an object of numbers",
	} {
		if _, err := Parse("plan", []byte(text), epoch); err == nil || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("%q gives %v, want %s", text, err, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(ionSample))
	f.Add([]byte(hdtnSample))
	f.Fuzz(func(t *testing.T, data []byte) {
		if p, err := Parse("plan", data, epoch); err == nil {
			checkUsable(t, p)
		}
	})
}

func TestTabsAndZonesChangeNothing(t *testing.T) {
	const text = "a contact 2030/01/01-00:00:00 2030/01/01-01:00:00 1 2 500\n" +
		"a contact 2030-01-01T05:30:00+05:30 2030-01-01T06:30:00+05:30 1 2 500\n" +
		"a range 2030/01/01-00:00:00 2030/01/01-01:00:00 1 2 7\n#metered\t1\t2\n"
	plan, err := Parse("plan", []byte(text), Dawn)
	if err != nil || len(plan.Schedule().Contacts) != 1 || !plan.Metered(1, 2) {
		t.Fatalf("got %+v, %v", plan, err)
	}
}
