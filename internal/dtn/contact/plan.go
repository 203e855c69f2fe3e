// Package contact holds the contact plan: when each link is open, how fast it
// is and how long its delay, and the routes that follow from that. It reads no
// clock, and keeps no state: what a link really does is for its user to learn.
package contact

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sort"
	"sync"
	"time"

	"lodestar/internal/content/digest"
)

// Node is a site's number: the ground, a relay or a cluster.
type Node uint32

// Link is one direction between two nodes.
type Link struct {
	From, To Node
}

// Contact is a window in which From may transmit to To. The times are the
// sender's: a datagram sent at Start <= t < End arrives at t + Delay.
type Contact struct {
	From, To   Node
	Start, End time.Time
	Rate       int64 // bytes a second
	Delay      time.Duration
}

// The limits of a contact.
const (
	MaxRate  = 1 << 40
	MaxDelay = 30 * 24 * time.Hour
)

// Dawn and Forever bound every contact. They are near enough to each other for
// a time.Duration to hold the difference.
var (
	Dawn    = time.Unix(0, 0).UTC()
	Forever = time.Date(2200, 1, 1, 0, 0, 0, 0, time.UTC)
)

// Always is the one contact of a link that never closes.
func Always(from, to Node, rate int64, delay time.Duration) Contact {
	return Contact{From: from, To: to, Start: Dawn, End: Forever, Rate: rate, Delay: delay}
}

// Link is the direction that c serves.
func (c Contact) Link() Link { return Link{c.From, c.To} }

// Open reports whether a datagram may be sent at t.
func (c Contact) Open(t time.Time) bool { return !t.Before(c.Start) && t.Before(c.End) }

// TimeFor is how long c takes to transmit so many bytes.
func (c Contact) TimeFor(bytes int64) time.Duration {
	return time.Duration(float64(bytes) / float64(c.Rate) * float64(time.Second))
}

// Volume is how many bytes c can still transmit at t.
func (c Contact) Volume(t time.Time) int64 {
	seconds := max(c.End.Sub(later(t, c.Start)).Seconds(), 0)
	return int64(min(seconds*float64(c.Rate), 1<<60))
}

func (c Contact) check() error {
	switch {
	case c.From == 0 || c.To == 0:
		return errors.New("node numbers start at 1")
	case c.From == c.To:
		return errors.New("it leads from a node to itself")
	case !c.Start.Before(c.End):
		return errors.New("it must start before it ends")
	case c.Start.Before(Dawn) || c.End.After(Forever):
		return fmt.Errorf("its times must lie between the years %d and %d", Dawn.Year(), Forever.Year())
	case c.Rate <= 0 || c.Rate > MaxRate:
		return fmt.Errorf("its rate must be between 1 and %d bytes a second", int64(MaxRate))
	case c.Delay < 0 || c.Delay > MaxDelay:
		return fmt.Errorf("its delay must be between 0 and %.0f seconds", MaxDelay.Seconds())
	}
	return nil
}

func (c Contact) shifted(d time.Duration) Contact {
	c.Start, c.End = c.Start.Add(d), c.End.Add(d)
	return c
}

func later(a, b time.Time) time.Time {
	if a.Before(b) {
		return b
	}
	return a
}

// Schedule is what a plan is made from.
type Schedule struct {
	Contacts []Contact
	// Period, unless zero, repeats each link's contacts for ever. A link whose
	// last contact never ends is not repeated.
	Period time.Duration
	// Metered links are paid for by the byte, so their idle time is left idle.
	// None is unless the plan says so, since spare copies are free on other links and hide a lost contact; mark
	// those that are billed. The bytes that it saves were not measured; see journal/dead-links.md.
	Metered []Link
}

// Plan is an indexed Schedule. It never changes, so it is safe to share. The
// zero Plan has no contacts.
type Plan struct {
	schedule   Schedule // sorted by link, then by time
	byLink     map[Link][]Contact
	neighbours map[Node][]Node
	nodes      []Node
	// sums has the hash of each link, once a Digest has been asked for.
	sums   map[Link]digest.Sum
	summed sync.Once
	// copied is set for a file that was written out from a plan.
	copied Copy
	// adds is set for a file with the AddsMark.
	adds bool
	// These are set by WithBearers.
	planned    *Plan
	bearers    map[Link][]Bearer
	bySite     map[Node][]Bearer
	allBearers []Bearer
	// These are set by WithCarriers.
	carrierHubs map[Node][]Node
	carriers    map[Link]Carrier
}

// invalidContact says which contact of a Schedule is wrong.
type invalidContact struct {
	contact Contact
	cause   error
}

func (e *invalidContact) Error() string {
	return fmt.Sprintf("the contact from %d to %d at %s: %v",
		e.contact.From, e.contact.To, e.contact.Start.Format(time.RFC3339), e.cause)
}

// NewPlan checks and indexes a schedule. Times are kept to the millisecond.
func NewPlan(s Schedule) (*Plan, error) {
	s.Contacts = slices.Clone(s.Contacts)
	return planOf(s)
}

// planOf is NewPlan for contacts that it may keep, and change.
func planOf(s Schedule) (*Plan, error) {
	if s.Period < 0 {
		return nil, errors.New("the plan's period is negative")
	}
	s.Period = s.Period.Truncate(time.Millisecond)
	s.Metered = slices.Compact(slices.SortedFunc(slices.Values(s.Metered), Link.Compare))
	for i, c := range s.Contacts {
		s.Contacts[i] = c.normal()
	}
	sortContacts(s.Contacts)
	first := 0
	for i, c := range s.Contacts {
		if c.Link() != s.Contacts[first].Link() {
			first = i
		}
		if err := cmp.Or(c.check(), checkFollows(s.Contacts[first:i], c, s.Period)); err != nil {
			return nil, &invalidContact{c, err}
		}
	}
	return index(s), nil
}

// sortContacts is stable. It groups them by link first, which is far quicker than one sort of a long plan.
func sortContacts(contacts []Contact) {
	byTime := func(a, b Contact) int { return a.Start.Compare(b.Start) }
	if slices.IsSortedFunc(contacts, func(a, b Contact) int { return cmp.Or(a.Link().Compare(b.Link()), byTime(a, b)) }) {
		return
	}
	ends := map[Link]int{}
	for _, c := range contacts {
		ends[c.Link()]++
	}
	links, start := slices.SortedFunc(maps.Keys(ends), Link.Compare), 0
	for _, l := range links {
		ends[l], start = start, start+ends[l]
	}
	for _, c := range slices.Clone(contacts) {
		contacts[ends[c.Link()]] = c
		ends[c.Link()]++
	}
	start = 0
	for _, l := range links {
		slices.SortStableFunc(contacts[start:ends[l]], byTime)
		start = ends[l]
	}
}

// index takes a schedule that is sorted and sound.
func index(s Schedule) *Plan {
	p := &Plan{schedule: s, byLink: map[Link][]Contact{}, neighbours: map[Node][]Node{}}
	for rest := s.Contacts; len(rest) > 0; {
		l := rest[0].Link()
		count := sort.Search(len(rest), func(i int) bool { return rest[i].Link() != l })
		p.byLink[l], rest = rest[:count:count], rest[count:]
		p.neighbours[l.From], p.nodes = append(p.neighbours[l.From], l.To), append(p.nodes, l.From, l.To)
	}
	slices.Sort(p.nodes)
	p.nodes = slices.Clip(slices.Compact(p.nodes))
	return p
}

// normal makes c comparable with ==, and equal to its own decoding.
func (c Contact) normal() Contact {
	c.Start = time.UnixMilli(c.Start.UnixMilli()).UTC()
	c.End = time.UnixMilli(c.End.UnixMilli()).UTC()
	c.Delay = c.Delay.Truncate(time.Millisecond)
	return c
}

func checkFollows(earlier []Contact, c Contact, period time.Duration) error {
	first := c
	if len(earlier) > 0 {
		first = earlier[0]
		if last := earlier[len(earlier)-1]; c.Start.Before(last.End) {
			return fmt.Errorf("it overlaps the one that lasts until %s", last.End.Format(time.RFC3339))
		}
	}
	if period > 0 && c.End.Before(Forever) && c.End.Sub(first.Start) > period {
		return fmt.Errorf("it overlaps the plan's repetition, every %s", period)
	}
	return nil
}

// Compare orders links by sender, and then by receiver.
func (a Link) Compare(b Link) int {
	return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To))
}

// Schedule returns what the plan was made from, sorted by link and then by
// time. Its slices must not be changed.
func (p *Plan) Schedule() Schedule { return p.schedule }

// Nodes lists every node with a contact, in order.
func (p *Plan) Nodes() []Node { return p.nodes }

// Neighbours lists the nodes that from ever transmits to, in order.
func (p *Plan) Neighbours(from Node) []Node { return p.neighbours[from] }

// Metered reports whether a link is paid for by the byte.
func (p *Plan) Metered(from, to Node) bool {
	_, found := slices.BinarySearchFunc(p.schedule.Metered, Link{from, to}, Link.Compare)
	return found && p.bearers[Link{from, to}] == nil // each bearer has its own terms
}

// Length is how long a link's listed contacts last in all.
func (p *Plan) Length(from, to Node) (length time.Duration) {
	for _, c := range p.byLink[Link{from, to}] {
		length += c.End.Sub(c.Start)
	}
	return length
}

// Next returns the link's contact that is open at t, or else its next one.
func (p *Plan) Next(from, to Node, t time.Time) (Contact, bool) {
	contacts := p.byLink[Link{from, to}]
	if len(contacts) == 0 || !t.Before(Forever) {
		return Contact{}, false
	}
	var shift time.Duration
	if end, period := contacts[len(contacts)-1].End, p.schedule.Period; period > 0 && !t.Before(end) {
		shift = t.Sub(end).Truncate(period) + period
		t = t.Add(-shift)
	}
	i := sort.Search(len(contacts), func(i int) bool { return contacts[i].End.After(t) })
	if i == len(contacts) {
		return Contact{}, false
	}
	return contacts[i].shifted(shift), true
}

// Previous returns the link's latest contact that starts at or before t.
func (p *Plan) Previous(from, to Node, t time.Time) (Contact, bool) {
	contacts := p.byLink[Link{from, to}]
	if len(contacts) == 0 || t.Before(contacts[0].Start) {
		return Contact{}, false
	}
	var shift time.Duration
	if period := p.schedule.Period; period > 0 && contacts[len(contacts)-1].End.Before(Forever) {
		shift = t.Sub(contacts[0].Start).Truncate(period)
		t = t.Add(-shift)
	}
	i := sort.Search(len(contacts), func(i int) bool { return contacts[i].Start.After(t) })
	return contacts[i-1].shifted(shift), true
}

// Contacts yields the link's contacts that end after t, in order. The caller
// must stop by itself, since a repeating plan has no last contact.
func (p *Plan) Contacts(from, to Node, t time.Time) iter.Seq[Contact] {
	return func(yield func(Contact) bool) {
		if p.schedule.Period == 0 {
			contacts := p.byLink[Link{from, to}]
			slices.Values(contacts[sort.Search(len(contacts), func(i int) bool { return contacts[i].End.After(t) }):])(yield)
			return
		}
		c, ok := p.Next(from, to, t)
		for ok && yield(c) {
			c, ok = p.Next(from, to, c.End)
		}
	}
}

// IsOneWay reports whether contacts lead from one node to another, and none leads back.
func (p *Plan) IsOneWay(from, to Node) bool {
	return len(p.byLink[Link{from, to}]) > 0 && len(p.byLink[Link{to, from}]) == 0
}
