package score_test

import (
	"bytes"
	"fmt"
	"maps"
	"strings"
	"testing"

	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
)

func on(at int, kind, replica string, lasts int) string {
	return fmt.Sprintf(`{"at":"%ds","fault":%q,"target":"ground/%s","for":"%ds"}`+"\n", at, kind, replica, lasts)
}

func outcome(generation uint64, state string) record.Event {
	return record.Event{Kind: record.Outcome, T: 9000, Cluster: "c", App: "a", Generation: generation, State: state}
}

func TestStatusMayGoBackOnlyByWhatTwoLostDisksAloneHeld(t *testing.T) {
	type events = map[string]record.Event
	// Generation 3 is first shown at 5,115 s.
	away, old, empty := on(5000, "power-off", "0", 900), on(5500, "stale-disk", "1", 10), on(5500, "wipe", "2", 10)
	back := events{"x": shown(6000, 1100, 2), "y": shown(6100, 5100, 3)}
	justAfter := func(at, kind string) string {
		return fmt.Sprintf(`{"at":%q,"fault":%q,"target":"ground/0","for":"900s"}`+"\n", at, kind)
	}
	for name, test := range map[string]struct {
		faults  string
		wrong   events
		excused bool
	}{
		"an old and an empty disk":  {away + old + empty, back, true},
		"some leader was away":      {on(5000, "kill", "leader", 900) + old + empty, back, false},
		"the third was only slow":   {strings.Replace(on(5000, "slow-disk", "0", 900), "}", `,"by":"2s"}`, 1) + old + empty, back, false},
		"the third's sync lasted":   {strings.Replace(on(5000, "slow-disk", "0", 900), "}", `,"by":"400s"}`, 1) + old + empty, back, true},
		"after a restore":           {on(5500, "wipe", "0", 10) + on(5500, "wipe", "1", 10) + empty, events{"x": back["x"], "y": back["y"], "b": {Kind: record.Backup, T: 5000}}, false},
		"the third had not synced":  {justAfter("5115.002s", "power-off") + old + empty, back, true},
		"the third had synced":      {justAfter("5115.03s", "power-off") + old + empty, back, false},
		"a kill keeps its writes":   {justAfter("5115.002s", "kill") + old + empty, back, false},
		"the third's disk was full": {on(5000, "fill-disk", "0", 900) + old + empty, back, true},
		"one disk":                  {away + old, back, false},
		"two empty disks":           {away + on(5500, "wipe", "1", 10) + empty, back, false},
		"nobody was away":           {old + empty, back, false},
		"one of the two was away":   {on(5000, "kill", "1", 900) + old + empty, back, false},
		"the third had seen it":     {on(5200, "kill", "0", 900) + old + empty, back, false},
		"the third was back":        {on(5000, "kill", "0", 200) + old + empty, back, false},
		"the third still waited":    {on(5000, "kill", "0", 200) + on(5150, "pause", "2", 300) + on(5400, "kill", "0", 500) + old + empty, back, true},
		"the third had caught up":   {on(5000, "kill", "0", 200) + on(5150, "pause", "2", 200) + on(5400, "kill", "0", 500) + old + empty, back, false},
		"before the loss":           {away + old + empty, events{"x": shown(5400, 1100, 2), "y": back["y"]}, false},
		"never shown again":         {away + old + empty, events{"x": back["x"]}, false},
		"further back":              {away + old + empty, events{"x": shown(6000, 10, 1), "y": back["y"]}, false},
		"a second time":             {away + old + empty, events{"x": back["x"], "y": back["y"], "p": shown(6200, 1100, 2), "q": shown(6300, 5100, 3)}, false},
	} {
		if findings := checkRough(t, test.faults, "", test.wrong); found(findings, "went back") == test.excused {
			t.Errorf("%s: excused should be %v, but the findings are %v", name, test.excused, findings)
		}
	}
}

func TestWhatWasForgottenMustBeShownAgainInTime(t *testing.T) {
	usual := files
	defer func() { files = usual }()
	files = maps.Clone(usual)
	files[scenario.ContactsFile] = append(bytes.ReplaceAll(usual[scenario.ContactsFile], []byte("+9000"), []byte("+90000")), "a contact +6000 +90000 2 3 10000\n"...)
	faults := on(5000, "kill", "0", 900) + on(5500, "stale-disk", "1", 10) + on(5500, "wipe", "2", 10)
	for again, excused := range map[float64]bool{13_000: true, 15_000: false} {
		if findings := checkRough(t, faults, "", map[string]record.Event{"x": shown(6000, 1100, 2), "y": shown(again, 5100, 3)}); found(findings, "went back") == excused {
			t.Errorf("shown again at %v s, excused should be %v, but the findings are %v", again, excused, findings)
		}
	}
}

func TestOnlyAnOpWhoseEveryCopyWasLostMayBeForgotten(t *testing.T) {
	type events = map[string]record.Event
	twoDisks := func(away, lost int) string {
		return on(away, "kill", "0", 4000) + on(lost, "stale-disk", "1", 10) + on(lost, "wipe", "2", 10)
	}
	restore := on(2100, "wipe", "0", 10) + on(2100, "wipe", "1", 10) + on(2100, "wipe", "2", 10)
	const again = `{"at":"5400s","op":"deploy","app":"a","version":3,"change":0,"clusters":["c"],"priority":"urgent"}`
	sameNumber := record.Event{Kind: record.Saved, T: 5401, Line: 3, Generation: 3}
	for name, test := range map[string]struct {
		faults, op string
		changed    events
		finding    string
	}{
		"with no fault":          {"", "", nil, "not in the ground's history"},
		"saved on three disks":   {twoDisks(2050, 2100), "", nil, "not in the ground's history"},
		"saved on two":           {twoDisks(1900, 2100), "", nil, ""},
		"saved before a backup":  {restore, "", events{"b": {Kind: record.Backup, T: 2050}}, "not in the ground's history"},
		"saved after it":         {restore, "", events{"b": {Kind: record.Backup, T: 1900}}, ""},
		"reused after a restore": {restore, again, events{"b": {Kind: record.Backup, T: 1900}, "s": sameNumber, "shown 3": shown(5500, 5100, 3)}, "not above"},
		"reused unheard":         {twoDisks(1900, 2100), again, events{"s": sameNumber, "shown 3": shown(5500, 5100, 3), "o": outcome(3, record.Failed)}, ""},
		"reused once heard":      {twoDisks(1900, 2100), again, events{"s": sameNumber, "o": outcome(3, record.Failed)}, "not above"},
		"taken for the other":    {twoDisks(1900, 2100), again, events{"s": sameNumber, "shown 3": shown(5500, 5100, 3), "o": outcome(3, record.Running)}, "another intent"},
		"it ran":                 {"", "", events{"o": outcome(3, record.Superseded)}, "but it ran"},
		"it was not removed":     {"", "", events{"o": outcome(3, record.Removed)}, "never was"},
	} {
		changed := events{"history": outcome(2, record.Running)}
		maps.Copy(changed, test.changed)
		if findings := checkRough(t, test.faults, test.op, changed); test.finding == "" && len(findings) > 0 || test.finding != "" && !found(findings, test.finding) {
			t.Errorf("%s: want %q, got %v", name, test.finding, findings)
		}
	}
}
