package amend_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/amend"
)

// daily is windows, as a file that is marked to repeat.
func daily(t *testing.T, list string) *contact.Plan {
	text := append(windows(t, list).Schedule().Text(contact.Copy{}), "#repeat-every 24h\n"...)
	plan, err := contact.Parse("", text, epoch)
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

func TestAFileThatRepeatsReplacesWholeLinks(t *testing.T) {
	const present, trunk = "1 2 0 900, 2 1 0 900, 2 3 0 100, 3 2 0 100", "1 2 0 900, 2 1 0 900, "
	for name, c := range map[string]struct {
		old, file, want *contact.Plan
		merge           bool
		mention         string
	}{
		"the same contacts":   {windows(t, present), daily(t, present), daily(t, present), false, "repeats every 24h"},
		"one that is to come": {windows(t, present), daily(t, "1 2 500 600"), nil, false, "date it a period earlier"},
		"a merge":             {daily(t, present), daily(t, "2 3 5 10"), daily(t, trunk+"2 3 5 10, 3 2 0 100"), true, "hobart to davis: 30 contacts added"},
		"one of another kind": {windows(t, present), daily(t, "2 3 5 10"), nil, true, "only into a plan that does so too"},
		"a plain merge":       {daily(t, present), windows(t, "2 3 200 300"), nil, true, "no longer repeats: it is written out"},
		"a plain file":        {daily(t, present), windows(t, present), windows(t, present), false, "no longer repeats"},
		"a site that moves":   {daily(t, present), daily(t, trunk+"1 3 0 100, 3 1 0 100"), nil, false, "davis to hobart is dropped"},
	} {
		sites, charter := fleet(t)
		charter.Plan = c.old.Encode()
		draft, err := amend.Plan(sites, charter, c.old, c.file, c.merge, epoch.Add(time.Minute))
		said := fmt.Sprint(err, draft.Changes, draft.Warnings)
		if !strings.Contains(said, c.mention) || c.want != nil && !slices.Equal(draft.Charter.Plan, c.want.Encode()) {
			t.Errorf("%s: %s", name, said)
		}
		if err != nil {
			continue
		}
		again, err := amend.Plan(sites, draft.Charter, planOf(t, draft.Charter), c.file, c.merge, epoch.Add(time.Minute))
		if err != nil || len(again.Changes) > 0 {
			t.Errorf("%s, again: %v, %q", name, err, again.Changes)
		}
	}
}
