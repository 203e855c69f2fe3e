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
		"#repeat-every 24h 39":                `has "24h 39"`,
		"#repeat-every 24h and 39m":           `has "24h and 39m"`,
		"#repeat-every 24h, 39m":              `has "24h, 39m"`,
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

func TestAMarkCountsInAnyCaseAndNotInAComment(t *testing.T) {
	const (
		ion    = "\na contact +0 +60 1 2 1000\na range +0 +9999 1 2 1\n"
		header = "from,to,start,end,rate,delay,"
		row    = "\n1,2,+0,+60,1000,1\n"
		copied = "#copy until 20300101T000000Z"
	)
	for text, want := range map[string]string{
		"#repeat-every 24h 39m 35s" + ion:                                  "24h39m35s",
		"#repeat-every\t24h\t39m # a sol, less 35s" + ion:                  "24h39m0s",
		"  #Repeat-Every 168H (7 days)" + ion:                              "168h0m0s",
		"# #repeat-every 24h" + ion:                                        "0s",
		"m horizon +0 # no longer, #repeat-every 12h" + ion:                "0s",
		"#repeat-every 2h # not, #adds-only" + ion:                         "2h0m0s",
		"##repeat-every 24h" + ion:                                         "0s",
		`# was: 2h, "#repeat-every 24h"` + ion:                             "0s",
		"#repeat-every 24h # #repeat-every 12h" + ion:                      "24h0m0s",
		"#Adds-Only" + ion:                                                 "0s adds",
		"# without #adds-only" + ion:                                       "0s",
		"# " + copied + ion:                                                "0s",
		strings.ToUpper(copied) + " #repeat-every 2h" + ion:                "2h0m0s copy",
		header + "pass #,#repeat-every 24h 39m,note" + row:                 "24h39m0s",
		header + "# #repeat-every 24h" + row:                               "0s",
		strings.ReplaceAll(header+"#repeat-every 24h,note"+row, ",", "\t"): "24h0m0s",
	} {
		plan, err := Parse("plan", []byte(text), epoch)
		if err != nil {
			t.Errorf("%q meets %v", text, err)
			continue
		}
		got := plan.Schedule().Period.String()
		if plan.OnlyAdds() {
			got += " adds"
		}
		if !plan.copied.Until.IsZero() {
			got += " copy"
		}
		if got != want {
			t.Errorf("%q is read as %s, not %s", text, got, want)
		}
	}
}
