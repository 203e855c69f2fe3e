package amend_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/amend"
)

func TestAnyPassThatIsDeletedFromACopyIsCancelled(t *testing.T) {
	sites, charter := fleet(t)
	old := windows(t, "1 2 50 9000, 2 1 50 9000, 2 3 100 200, 2 3 300 400, 2 3 500 600.5, 3 2 320 380")
	charter.Plan = old.Encode()
	all := old.Schedule().Contacts
	forms := map[string]func(contact.Schedule, contact.Copy) []byte{
		"plan.ionrc": contact.Schedule.Text,
		"plan.csv": func(s contact.Schedule, copied contact.Copy) []byte {
			return s.CSV(func(contact.Node) string { return "" }, copied)
		},
	}
	for name, write := range forms {
		for _, deleted := range all[2:] {
			without := func(contacts []contact.Contact) []contact.Contact {
				return slices.DeleteFunc(slices.Clone(contacts), func(c contact.Contact) bool { return c == deleted })
			}
			text := write(contact.Schedule{Contacts: without(all[2:])}, contact.CopyOf(all[2:], true))
			file, err := contact.Parse(name, bytes.ReplaceAll(text, []byte("\n"), []byte("\r\n")), epoch)
			if err != nil {
				t.Fatal(err)
			}
			draft, err := amend.Plan(sites, charter, old, file, true, epoch)
			if err != nil {
				t.Fatal(err)
			}
			coming := slices.DeleteFunc(slices.Clone(planOf(t, draft.Charter).Schedule().Contacts), func(c contact.Contact) bool { return !c.End.After(epoch) })
			if !slices.Equal(coming, without(all)) {
				t.Errorf("%s without %v leaves %v", name, deleted, coming)
			}
		}
	}
}

func TestACopyCancelsOnlyWhatItHad(t *testing.T) {
	sites, charter := fleet(t)
	had := windows(t, "1 2 100 200, 1 2 300 400, 2 1 300 400").Schedule().Contacts
	old := windows(t, "1 2 100 200, 1 2 300 400, 1 2 500 600, 2 1 300 400")
	charter.Plan = old.Encode()
	for merge, want := range map[bool]string{true: "1 2 300 400, 1 2 500 600, 2 1 300 400", false: "1 2 300 400"} {
		file, err := contact.Parse("", contact.Schedule{Contacts: had[1:2]}.Text(contact.CopyOf(had, false)), epoch)
		if err != nil {
			t.Fatal(err)
		}
		draft, err := amend.Plan(sites, charter, old, file, merge, epoch)
		if err != nil {
			t.Fatal(err)
		}
		got := slices.DeleteFunc(slices.Clone(planOf(t, draft.Charter).Schedule().Contacts), func(c contact.Contact) bool { return c.End.Before(epoch.Add(time.Second)) })
		if fmt.Sprint(got) != fmt.Sprint(windows(t, want).Schedule().Contacts) {
			t.Errorf("with merge %v the plan is %v", merge, got)
		}
	}
}

func TestASitesCopyCancelsNoLinkThatItNeverHad(t *testing.T) {
	sites, charter := fleet(t)
	old := windows(t, "1 2 100 900, 2 1 100 900, 2 3 300 400, 3 2 300 400")
	charter.Plan = old.Encode()
	seen := old.Schedule().Contacts[:2]
	file, err := contact.Parse("", contact.Schedule{Contacts: seen}.Text(contact.CopyOf(seen, true)), epoch)
	if err != nil {
		t.Fatal(err)
	}
	if draft, err := amend.Plan(sites, charter, old, file, true, epoch); err != nil || len(draft.Changes) > 0 {
		t.Errorf("%q, %v", draft.Changes, err)
	}
}
