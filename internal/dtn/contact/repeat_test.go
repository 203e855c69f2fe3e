package contact

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestAPlanThatRepeatsIsReadAsItWasWritten(t *testing.T) {
	contacts := []Contact{Always(1, 2, 1000, 0), {From: 2, To: 3, Start: second(0), End: second(600), Rate: 1000}}
	plan := mustPlan(t, Schedule{Contacts: contacts, Period: 36 * time.Hour})
	for _, copied := range []Copy{{}, CopyOf(contacts, true)} {
		for _, text := range [][]byte{plan.Schedule().Text(copied), plan.Schedule().CSV(func(Node) string { return "" }, copied)} {
			read, err := Parse("", text, epoch)
			if err != nil || !slices.Equal(read.Encode(), plan.Encode()) || !slices.Equal(read.copied.Links, copied.Links) {
				t.Errorf("%v:\n%s", err, text)
			}
		}
	}
}

func TestAPeriodThatCannotBeMeantIsRefused(t *testing.T) {
	for marks, want := range map[string]string{
		"#repeat-every day":                   `has "day"`,
		"#repeat-every":                       `has ""`,
		"#repeat-every 5m":                    "an hour or more",
		"#repeat-every 1h":                    "plan:2: ",
		"#repeat-every 24h\n#repeat-every 3h": "one period",
		"#repeat-every 24h\n#adds-only":       "cannot repeat",
	} {
		_, err := Parse("plan", []byte("a contact +0 +60 1 2 1000\na contact +3600 +3660 1 2 1000\na range +0 +9999 1 2 1\n"+marks), epoch)
		if !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%q meets %v", marks, err)
		}
	}
}
