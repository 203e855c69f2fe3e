package wanted

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/pieces"
	"lodestar/internal/dtn/schedule"
	"lodestar/internal/dtn/span"
	"lodestar/internal/protocol/message"
)

var start = time.Unix(1_900_000_000, 0).UTC()

const ground, relay, mars, moon contact.Node = 1, 2, 10, 11

type idleLinks struct{}

func (idleLinks) Goodput(contact.Node) float64                    { return 1 }
func (idleLinks) Room(contact.Node) int64                         { return 0 }
func (idleLinks) Heard(contact.Node) time.Time                    { return start }
func (idleLinks) Runs(contact.Node) []fleet.Run                   { return nil }
func (idleLinks) UnderWay(contact.Node) map[digest.Short]span.Set { return nil }

// passes are ten minutes each way, of about 60 MB, every six hours from some minute on.
func passes(from, to contact.Node, first int, delay time.Duration) (contacts []contact.Contact) {
	for k := range 12 {
		opens := start.Add(time.Duration(first+360*k) * time.Minute)
		c := contact.Contact{From: from, To: to, Start: opens, End: opens.Add(10 * time.Minute), Rate: 100_000, Delay: delay}
		back := c
		back.From, back.To = to, from
		contacts = append(contacts, c, back)
	}
	return contacts
}

type work struct {
	cluster   contact.Node
	app       string
	priority  message.Priority
	megabytes int64
}

type fataler interface{ Fatal(...any) }

func planOf(t fataler, contacts ...[]contact.Contact) *contact.Plan {
	plan, err := contact.NewPlan(contact.Schedule{Contacts: slices.Concat(contacts...)})
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

func inputOf(plan *contact.Plan, jobs ...work) *schedule.Input {
	f := fleet.New(ground)
	f.Adopt(message.Charter{Members: []message.Member{
		{Node: ground, Role: message.Ground}, {Node: relay, Role: message.Relay, Storage: 1 << 40}, {Node: mars, Role: message.Cluster}, {Node: moon, Role: message.Cluster},
	}}, plan)
	for _, w := range jobs {
		size, cluster := w.megabytes*1_000_000, f.Sites[w.cluster]
		p := &pieces.Patch{Size: size, Count: message.PieceCount(size), Held: span.Whole(message.PieceCount(size))}
		cluster.Jobs = append(cluster.Jobs, &fleet.Job{Cluster: cluster, App: w.app, Priority: w.priority, Since: start, Waiting: 1, Patches: []*pieces.Patch{p}})
	}
	return &schedule.Input{Now: start, Fleet: f, Region: f.Sites[mars].Region, Links: idleLinks{}}
}

func TestOnlyTheWindowThatIsTooShortIsAskedFor(t *testing.T) {
	trunk := []contact.Contact{contact.Always(ground, relay, 1e8, time.Second), contact.Always(relay, ground, 1e8, time.Second)}
	plan := planOf(t, trunk, passes(relay, mars, 120, time.Second), passes(relay, moon, 130, time.Second))
	ask := func(terms Terms, jobs ...work) []Request { return Rank(Gains(inputOf(plan, jobs...), nil, terms)) }
	fits, spills := work{moon, "small", message.Urgent, 20}, work{mars, "large", message.Routine, 80}

	requests := ask(Usual, fits, spills)
	if len(requests) != 1 {
		t.Fatalf("%+v", requests)
	}
	first, _ := plan.Next(relay, mars, start)
	if r := requests[0]; r.Contact != first || r.Extra < 4*time.Minute || r.Extra > Usual.Most || r.Saves < 5*time.Hour || r.For[0].App != "large" {
		t.Errorf("%+v", r)
	}
	if both := requests[0].Contacts(plan); len(both) != 2 || both[1].From != mars || !both[1].End.Equal(both[0].End) {
		t.Errorf("the way back is not lengthened with it: %v", both)
	}
	for name, terms := range map[string]Terms{"too little": {time.Minute, time.Hour}, "too late": {15 * time.Minute, 3 * time.Hour}} {
		if requests := ask(terms, fits, spills); len(requests) > 0 {
			t.Errorf("what would be %s is asked for: %+v", name, requests)
		}
	}

	requests = ask(Usual, spills, work{mars, "other", message.Routine, 65}, work{moon, "fix", message.Urgent, 70})
	if len(requests) < 2 || requests[0].Contact.To != moon || requests[0].Saves >= requests[1].Saves {
		t.Errorf("urgent work should come first, although it saves less: %+v", requests)
	}
}

func TestAFarRelayIsNotAskedForTimeThatItCannotHearOf(t *testing.T) {
	plan := planOf(t, passes(ground, relay, 300, time.Minute), passes(relay, mars, 120, time.Minute))
	spare := spares{Usual, inputOf(plan)}
	before, _ := plan.Next(relay, mars, start)
	after, _ := plan.Next(relay, mars, before.End)
	if spare.after(before) != 0 || spare.after(after) != Usual.Most {
		t.Errorf("%v may be asked for before the trunk's next contact, and %v after it", spare.after(before), spare.after(after))
	}
}

func TestGrantingEveryRequestBringsWhatWasSaid(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		first := func(name string) int { return rapid.IntRange(1, 359).Draw(t, name) }
		plan := planOf(t, passes(ground, relay, first("trunk"), time.Second), passes(relay, mars, first("mars"), time.Second), passes(relay, moon, first("moon"), time.Second))
		var jobs []work
		for _, app := range []string{"a", "b", "c"}[:rapid.IntRange(1, 3).Draw(t, "apps")] {
			jobs = append(jobs, work{
				rapid.SampledFrom([]contact.Node{mars, moon}).Draw(t, "cluster"), app,
				message.Priority(rapid.IntRange(0, 2).Draw(t, "priority")), rapid.Int64Range(1, 150).Draw(t, "size"),
			})
		}
		gains := Gains(inputOf(plan, jobs...), nil, Usual)
		var more []contact.Contact
		for _, r := range Rank(gains) {
			if r.Extra <= 0 || r.Extra > Usual.Most || r.Contact.End.Before(start.Add(Usual.Notice)) {
				t.Fatalf("%+v is not on the terms", r)
			}
			more = append(more, r.Contacts(plan)...)
		}
		granted, err := plan.With(more, start)
		if err != nil {
			t.Fatal(err)
		}
		for _, d := range schedule.Book(inputOf(granted, jobs...), nil).Deliveries() {
			at := slices.IndexFunc(gains, func(g Gain) bool { return g.App == d.Job.App })
			if at >= 0 && d.At.After(gains[at].Arrives.Add(Usual.Most)) {
				t.Fatalf("%s arrives at %v, and not at %v", d.Job.App, d.At, gains[at].Arrives)
			}
		}
	})
}
