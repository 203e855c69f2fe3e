package amend_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/amend"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

var (
	authority = keys.SeededAuthority(1)
	epoch     = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
)

func planText(start int, links ...string) (text []byte) {
	for _, link := range links {
		text = fmt.Appendf(text, "a contact +%d +9999 %s 1000\na range +0 +9999 %[2]s 1\n", start, link)
	}
	return text
}

// fleet is ground (1) - hobart (2) - davis (3).
func fleet(t *testing.T) (spec.Fleet, message.Charter) {
	t.Helper()
	fleet := spec.Fleet{
		Ground:   spec.Site{Name: spec.GroundName, Node: 1},
		Relays:   []spec.Relay{{Site: spec.Site{Name: "hobart", Node: 2}, Storage: 1e9}},
		Clusters: []spec.Cluster{{Site: spec.Site{Name: "davis", Node: 3}, Machines: 1, Quota: 1e9}},
	}
	plan, err := contact.Parse("", planText(0, "1 2", "2 1", "2 3", "3 2"), epoch)
	if err != nil {
		t.Fatal(err)
	}
	charter := authority.Charter(fleet, plan.Encode())
	charter.Retired = []contact.Node{9}
	return fleet, charter
}

func TestAChangeThatWouldLoseOrCutOffASiteMustBeMeant(t *testing.T) {
	old, charter := fleet(t)
	facts := amend.Facts{Keys: map[string]uint32{"davis": 2}, Rollouts: map[string][]string{"davis": {"generation 4 of nav"}}}
	facts.Root = keys.NewRing(authority.Private(old.Ground), charter)
	present := charter.Fingerprint(old).String()
	for name, c := range map[string]struct {
		edit    func(*api.NewFleet)
		refusal string
	}{
		"a cluster left out": {func(w *api.NewFleet) { w.Fleet.Clusters = nil }, "generation 4 of nav"},
		"and named":          {func(w *api.NewFleet) { w.Fleet.Clusters, w.Retire = nil, []string{"davis"} }, ""},
		"named, but left in": {func(w *api.NewFleet) { w.Retire = []string{"davis"} }, "still in this fleet"},
		"the only relay":     {func(w *api.NewFleet) { w.Fleet.Relays = nil }, "davis would hear from no site"},
		"a retired number": {func(w *api.NewFleet) {
			w.Fleet.Relays = append(w.Fleet.Relays, spec.Relay{Site: spec.Site{Name: "new", Node: 9}, Storage: 1e9})
		}, "node 9 is shut out for good"},
		"a key that is there":       {func(w *api.NewFleet) { w.Fleet.Clusters[0].KeyVersion = 1 }, ""},
		"one that is not":           {func(w *api.NewFleet) { w.Fleet.Clusters[0].KeyVersion = 2 }, "--revoke-key davis"},
		"after a theft":             {func(w *api.NewFleet) { w.Fleet.Clusters[0].KeyVersion, w.RevokeKey = 2, []string{"davis"} }, ""},
		"an older directory":        {func(w *api.NewFleet) { w.Fleet.Clusters[0].Quota, w.History = 5, []string{"other"} }, "davis: quota"},
		"one that is meant":         {func(w *api.NewFleet) { w.Fleet.Clusters[0].Quota, w.History, w.Overwrite = 5, []string{"other"}, true }, ""},
		"one that knew the present": {func(w *api.NewFleet) { w.Fleet.Clusters[0].Quota, w.History = 5, []string{present, "next"} }, ""},
	} {
		var input api.NewFleet
		input.Fleet, _ = fleet(t)
		c.edit(&input)
		draft, err := amend.Fleet(old, charter, input, authority.Members(input.Fleet), facts, epoch)
		if (err == nil) != (c.refusal == "") || !strings.Contains(fmt.Sprint(err), c.refusal) {
			t.Errorf("%s: got %v, want %q", name, err, c.refusal)
		}
		if err == nil && (!slices.Equal(draft.Charter.Retired, []contact.Node{9}) || len(draft.Former) != len(input.Retire)) {
			t.Errorf("%s: shut out %v, and retired %v", name, draft.Charter.Retired, draft.Former)
		}
	}
}

func TestARetiredSiteReturnsOnlyAsItself(t *testing.T) {
	whole, _ := fleet(t)
	whole.Clusters[0].KeyVersion = 1
	_, charter := fleet(t)
	charter.Members = authority.Charter(whole, nil).Members
	charter.Members[2].Level = level.Previous
	facts, without := amend.Facts{Root: keys.NewRing(authority.Private(whole.Ground), charter)}, whole
	without.Clusters = nil
	retired, err := amend.Fleet(whole, charter, api.NewFleet{Fleet: without, Retire: []string{"davis"}}, authority.Members(without), facts, epoch)
	if err != nil {
		t.Fatal(err)
	}
	facts.Former = retired.Former
	for name, c := range map[string]struct {
		edit    func(*spec.Site)
		forge   func(*message.PublicKeys)
		refusal string
	}{
		"as it was":             {},
		"with a new key":        {edit: func(s *spec.Site) { s.KeyVersion = 2 }},
		"with its replaced key": {edit: func(s *spec.Site) { s.KeyVersion = 0 }, refusal: "a replaced key cannot come back"},
		"under another name":    {edit: func(s *spec.Site) { s.Name = "mawson" }, refusal: "node 3 was davis"},
		"with a forged key":     {forge: func(k *message.PublicKeys) { k.Signing[0] ^= 1 }, refusal: "another authority"},
		"with a forged version": {forge: func(k *message.PublicKeys) { k.Version = 1 << 31 }, refusal: "has not signed key version"},
	} {
		again := whole
		if again.Clusters = slices.Clone(whole.Clusters); c.edit != nil {
			c.edit(&again.Clusters[0].Site)
		}
		members := authority.Charter(again, nil).Members
		if c.forge != nil {
			c.forge(&members[2].Keys)
		}
		draft, err := amend.Fleet(without, retired.Charter, api.NewFleet{Fleet: again}, members, facts, epoch)
		if (err == nil) != (c.refusal == "") || !strings.Contains(fmt.Sprint(err), c.refusal) {
			t.Errorf("%s: got %v, want %q", name, err, c.refusal)
		}
		if err == nil && (draft.Former == nil || len(draft.Former) > 0 || draft.Charter.Level(3) != level.Previous) {
			t.Errorf("%s: it has level %v, and the former sites are %v", name, draft.Charter.Level(3), draft.Former)
		}
		if err == nil && !slices.Equal(draft.Uncounted, []string{"davis"}) {
			t.Errorf("%s: %v are yet to be told their count of machines", name, draft.Uncounted)
		}
	}
	for _, restored := range []bool{false, true} {
		facts.Former, facts.Restored = nil, restored
		members := authority.Charter(whole, nil).Members
		input := api.NewFleet{Fleet: whole, Members: wire.Encode(members), Endorsement: authority.EndorseMembers(wire.Encode(members))}
		draft, err := amend.Fleet(without, retired.Charter, input, members, facts, epoch)
		if err != nil || (len(draft.Uncounted) == 1) != restored {
			t.Errorf("restored is %v, and %v are yet to be told their count of machines: %v", restored, draft.Uncounted, err)
		}
	}
}

func TestRelativeTimesKeepTheirEpochOnlyInAnEditOfThePlan(t *testing.T) {
	_, charter := fleet(t)
	later := epoch.Add(time.Hour)
	for name, c := range map[string]struct {
		input api.NewPlan
		first time.Time
	}{
		"an edit":        {api.NewPlan{File: planText(0, "1 2", "1 3")}, epoch},
		"a given epoch":  {api.NewPlan{File: planText(0, "1 2"), Epoch: later}, later},
		"absolute times": {api.NewPlan{File: []byte("a contact 2030/01/01-01:00:00 2030/01/02-00:00:00 1 2 9\na range 2030/01/01-01:00:00 2030/01/02-00:00:00 1 2 1\n")}, later},
		"another plan":   {api.NewPlan{File: planText(60, "1 2")}, time.Time{}},
	} {
		plan, _, err := amend.ReadPlan(c.input, spec.Fleet{}, planOf(t, charter), epoch)
		if c.first.IsZero() != (err != nil) || err == nil && !plan.Schedule().Contacts[0].Start.Equal(c.first) {
			t.Errorf("%s: got %v and %v", name, plan, err)
		}
	}
}

// windows reads contacts that are written as FROM TO START END, with a * after a metered one.
func windows(t *testing.T, list string) *contact.Plan {
	var text []byte
	for window := range strings.SplitSeq(list, ",") {
		w := strings.Fields(window)
		text = fmt.Appendf(text, "a contact +%s +%s %s %s 1000\na range +%[1]s +%[2]s %[3]s %[4]s 0.25\n", w[2], w[3], w[0], w[1])
		if len(w) > 4 {
			text = fmt.Appendf(text, "#metered %s %s\n", w[0], w[1])
		}
	}
	plan, err := contact.Parse("", text, epoch)
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

func TestAFileReplacesOnlyWhatItCovers(t *testing.T) {
	const present = "1 2 0 5, 1 2 10 100, 1 2 200 900, 2 1 0 900, 2 3 0 900 *, 3 2 0 5"
	for name, c := range map[string]struct {
		file          string
		merge         bool
		want, mention string
	}{
		"next week":                           {file: "1 2 1000 1100", want: "1 2 10 100, 1 2 200 900, 2 1 0 900, 2 3 0 900 *, 1 2 1000 1100", mention: "no planned contact reaches davis"},
		"a cut in mid-contact":                {file: "1 2 300 400, 2 3 350.5 400", want: "1 2 10 100, 1 2 200 300, 1 2 300 400, 2 1 0 300, 2 3 0 300 *, 2 3 350.5 400", mention: "stays metered"},
		"free from now":                       {file: "1 2 15 400, 2 3 15 400", want: "1 2 15 400, 2 3 15 400"},
		"from the past":                       {file: "1 2 15 400", want: "1 2 15 400"},
		"wrong numbers":                       {file: "7 8 1000 1100", mention: "no contact from the ground"},
		"a merge":                             {file: "2 3 300 310, 1 2 50 60", merge: true, want: "1 2 10 50, 1 2 50 60, 1 2 310 900, 2 1 0 900, 2 3 0 50 *, 2 3 300 310, 2 3 310 900, 3 2 0 5"},
		"a merge of a copy without its first": {file: "1 2 200 900", merge: true, want: present, mention: "keeps its contacts outside"},
		"a merge of a copy without its last":  {file: "1 2 10 100", merge: true, want: present, mention: "keeps its contacts outside"},
		"a merge of the past":                 {file: "2 3 1 2", merge: true, mention: "no contact after"},
	} {
		sites, charter := fleet(t)
		charter.Plan = windows(t, present).Encode()
		now := epoch.Add(20 * time.Second)
		draft, err := amend.Plan(sites, charter, planOf(t, charter), windows(t, c.file), c.merge, now)
		if !strings.Contains(fmt.Sprint(err, draft.Warnings), c.mention) || (err != nil) != (c.want == "") {
			t.Errorf("%s: %v, %q", name, err, draft.Warnings)
		}
		if err != nil {
			continue
		}
		got, _ := contact.Decode(draft.Charter.Plan)
		reread, err := contact.Parse("", got.Schedule().Text(contact.Copy{}), time.Time{})
		if err != nil || !slices.Equal(reread.Encode(), windows(t, c.want).Encode()) {
			t.Errorf("%s: %v; the plan is\n%s", name, err, got.Schedule().Text(contact.Copy{}))
		}
		if again, err := amend.Plan(sites, draft.Charter, planOf(t, draft.Charter), windows(t, c.file), c.merge, now); err != nil || len(again.Changes) > 0 {
			t.Errorf("%s, again: %v, %q", name, err, again.Changes)
		}
	}
}

func TestARepeatingPlanGoesOnUntilTheNextBegins(t *testing.T) {
	sites, charter := fleet(t)
	schedule := windows(t, "1 2 0 10").Schedule()
	schedule.Period = 100 * time.Second
	repeating, _ := contact.NewPlan(schedule)
	charter.Plan = repeating.Encode()
	draft, err := amend.Plan(sites, charter, planOf(t, charter), windows(t, "1 2 305 320"), false, epoch.Add(time.Minute))
	if err != nil || !slices.Equal(draft.Charter.Plan, windows(t, "1 2 100 110, 1 2 200 210, 1 2 300 305, 1 2 305 320").Encode()) {
		t.Errorf("%v, %q", err, draft.Changes)
	}
}

func TestAMergeWithAnotherEpochLeavesNoneToAssume(t *testing.T) {
	_, charter := fleet(t)
	later := epoch.Add(time.Hour)
	charter.Plan = windows(t, "1 2 0 3600, 1 2 3600 9999").Encode()
	for _, merged := range []time.Time{epoch, later} {
		_, last, err := amend.ReadPlan(api.NewPlan{File: planText(0, "1 2"), Merge: true, Epoch: merged}, spec.Fleet{}, planOf(t, charter), epoch)
		if err != nil {
			t.Fatal(err)
		}
		// This may be an edit of either file.
		_, _, err = amend.ReadPlan(api.NewPlan{File: planText(0, "1 2")}, spec.Fleet{}, planOf(t, charter), last)
		if refused := strings.Contains(fmt.Sprint(err), "--epoch"); refused != merged.Equal(later) {
			t.Errorf("after a merge at %v: %v", merged, err)
		}
	}
}

func TestALinkChangesFromWhereItsContactsFirstDiffer(t *testing.T) {
	for file, want := range map[string]string{
		"2 3 600 610, 2 3 700 800": "hobart to davis: 4 contacts added and 1 dropped, from 2030-01-01T00:10:10Z",
		"2 3 600 1200":             "hobart to davis: 2 contacts added and 1 dropped, from 2030-01-01T00:15:00Z",
		"2 3 600 900":              "no contact of the next 30 days changes",
	} {
		sites, charter := fleet(t)
		charter.Plan = windows(t, "1 2 0 900, 2 1 0 900, 2 3 0 900, 3 2 0 900").Encode()
		draft, err := amend.Plan(sites, charter, planOf(t, charter), windows(t, file), true, epoch.Add(time.Minute))
		if err != nil || !slices.Equal(draft.Changes, []string{want}) || len(draft.Warnings) > 0 {
			t.Errorf("%s: %q, %q, %v", file, draft.Changes, draft.Warnings, err)
		}
	}
}

func TestABackupsOwnPlanIsNotAppliedWithoutAWarning(t *testing.T) {
	sites, charter := fleet(t)
	own, _ := contact.Decode(charter.Plan)
	charter.Plan = charter.InheritedPlan()
	if draft, err := amend.Plan(sites, charter, planOf(t, charter), own, false, epoch); err != nil || !strings.Contains(fmt.Sprint(draft.Warnings), "before a restore") {
		t.Errorf("%q, %q, %v", draft.Changes, draft.Warnings, err)
	}
}

func planOf(t *testing.T, charter message.Charter) *contact.Plan {
	t.Helper()
	plan, err := contact.Decode(charter.Plan)
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

func TestALinkThatAFileLeavesAsItIsKeepsItsPastContacts(t *testing.T) {
	sites, charter := fleet(t)
	charter.Plan = windows(t, "1 2 0 10, 1 2 100 110, 2 3 0 10, 2 3 100 110").Encode()
	draft, err := amend.Plan(sites, charter, planOf(t, charter), windows(t, "1 2 100 110, 2 3 100 120"), false, epoch.Add(time.Minute))
	if err != nil || !slices.Equal(draft.Charter.Plan, windows(t, "1 2 0 10, 1 2 100 110, 2 3 100 120").Encode()) {
		t.Fatalf("%v: %s", err, planOf(t, draft.Charter).Schedule().Text(contact.Copy{}))
	}
}
