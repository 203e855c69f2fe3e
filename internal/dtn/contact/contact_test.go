package contact

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"
)

var epoch = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

func second(n int) time.Time { return epoch.Add(time.Duration(n) * time.Second) }

func mustPlan(t *testing.T, s Schedule) *Plan {
	t.Helper()
	p, err := NewPlan(s)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

// randomContacts all lie within the first 1,000 seconds.
func randomContacts(random *rand.Rand, nodes []Node) (contacts []Contact) {
	for _, from := range nodes {
		for _, to := range nodes {
			for t := random.IntN(2000); from != to && t < 900; t += 100 + random.IntN(600) {
				contacts = append(contacts, Contact{
					From: from, To: to, Start: second(t), End: second(t + 1 + random.IntN(99)),
					Rate: 1 + random.Int64N(20), Delay: time.Duration(random.IntN(400_000)) * time.Millisecond,
				})
			}
		}
	}
	return contacts
}

// bruteForce relaxes every contact until nothing improves.
func bruteForce(contacts []Contact, q Query) map[Node]time.Time {
	best := map[Node]time.Time{q.From: q.At}
	for changed := true; changed; {
		changed = false
		for _, c := range contacts {
			here, ok := best[c.From]
			if !ok || !here.Before(c.End) || c.From != q.From && !q.Forwards(c.From) || q.Size > c.Volume(here) {
				continue
			}
			there := later(here, c.Start).Add(c.TimeFor(q.Size) + c.Delay)
			if known, ok := best[c.To]; !ok || there.Before(known) {
				best[c.To], changed = there, true
			}
		}
	}
	return best
}

func TestEarliestMatchesBruteForce(t *testing.T) {
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var nodes []Node
		for _, n := range random.Perm(50)[:7] {
			nodes = append(nodes, Node(n+1))
		}
		s := Schedule{Contacts: randomContacts(random, nodes)}
		unrolled := s.Contacts
		if seed%2 == 0 {
			s.Period = 1000 * time.Second
			for shift := s.Period; shift <= 20*s.Period; shift += s.Period {
				for _, c := range s.Contacts {
					unrolled = append(unrolled, c.shifted(shift))
				}
			}
		}
		q := Query{
			From: nodes[0], At: second(random.IntN(1500)), Size: random.Int64N(3) * random.Int64N(300),
			Forwards: func(n Node) bool { return slices.Index(nodes, n)%3 != 0 },
		}
		routes, want := mustPlan(t, s).Earliest(q), bruteForce(unrolled, q)
		for _, node := range nodes {
			if got, _ := routes.Arrival(node); !got.Equal(want[node]) {
				t.Fatalf("seed %d: node %d is reached at %v, want %v", seed, node, got, want[node])
			}
			if byPath := bruteForce(routes.Path(node), q)[node]; !byPath.Equal(want[node]) {
				t.Fatalf("seed %d: the path to %d arrives at %v, want %v", seed, node, byPath, want[node])
			}
		}
	}
}

func TestEarliestAvoids(t *testing.T) {
	first := Contact{From: 1, To: 2, Start: second(0), End: second(10), Rate: 1}
	p := mustPlan(t, Schedule{Contacts: []Contact{first}, Period: time.Minute})
	if at, _ := p.Earliest(Query{From: 1, At: epoch, Avoid: func(c Contact) bool { return c == first }}).Arrival(2); !at.Equal(second(60)) {
		t.Errorf("arrives at %v", at)
	}
	if _, ok := p.Earliest(Query{From: 1, At: epoch, AvoidLink: func(Link) bool { return true }}).Arrival(2); ok {
		t.Error("an avoided link was used")
	}
}

func TestLookUpsOnARepeatingPlan(t *testing.T) {
	window := Contact{From: 1, To: 2, Start: second(10), End: second(20), Rate: 1}
	always := Always(2, 1, 5, time.Second)
	p := mustPlan(t, Schedule{Contacts: []Contact{window, always}, Period: 100 * time.Second, Metered: []Link{{2, 1}}})
	for at, want := range map[int][2]int{10: {10, 10}, 19: {10, 10}, 20: {10, 110}, 509: {410, 510}, 510: {510, 510}} {
		previous, _ := p.Previous(1, 2, second(at))
		next, _ := p.Next(1, 2, second(at))
		if !previous.Start.Equal(second(want[0])) || !next.Start.Equal(second(want[1])) {
			t.Errorf("at %d: previous %v, next %v", at, previous.Start, next.Start)
		}
	}
	if got := slices.Collect(p.Contacts(2, 1, second(1e9))); !slices.Equal(got, []Contact{always}) {
		t.Errorf("the always-on link has %v", got)
	}
	if p.Metered(1, 2) || !p.Metered(2, 1) {
		t.Error("the wrong direction is metered")
	}
}

func TestEncodingRoundTrips(t *testing.T) {
	for seed := range uint64(50) {
		contacts := append(randomContacts(rand.New(rand.NewPCG(seed, 0)), []Node{1, 2, 3, 1 << 31}), Always(8, 9, 1, 0))
		p := mustPlan(t, Schedule{Contacts: contacts, Period: time.Hour, Metered: []Link{{1, 2}}})
		if back, err := Decode(p.Encode()); err != nil || !reflect.DeepEqual(back.Schedule(), p.Schedule()) {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
	if _, err := Decode([]byte{0xa1, 1, planVersion + 1}); err == nil {
		t.Error("a newer format was read")
	}
}

func FuzzDecode(f *testing.F) {
	p, _ := Parse("plan", []byte(ionSample), epoch)
	f.Add(p.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if p, err := Decode(data); err == nil {
			checkUsable(t, p)
		}
	})
}

func checkUsable(t *testing.T, p *Plan) {
	if back, err := Decode(p.Encode()); err != nil || !slices.Equal(back.Schedule().Contacts, p.Schedule().Contacts) {
		t.Fatalf("the plan does not survive encoding: %v", err)
	}
	for _, node := range p.Nodes() {
		p.Earliest(Query{From: node, At: epoch, Size: 1000})
	}
}
