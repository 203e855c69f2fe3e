package contact

import (
	"errors"
	"slices"
	"sort"
	"time"
)

const (
	// unrolled is how far past a merged file a repeating plan is written out.
	unrolled = 30 * 24 * time.Hour
	// mostUnrolled bounds the contacts that writing it out may make.
	mostUnrolled = 1_000_000
)

// Span is the start of a plan's first contact, and the end of its last. An empty plan's ends before it starts.
// A copy also spans the passes that were deleted from its ends.
func (p *Plan) Span() (start, end time.Time) {
	start, end = Forever, Dawn
	if !p.copied.Until.IsZero() {
		start, end = Dawn, p.copied.Until
	}
	for _, c := range p.schedule.Contacts {
		start, end = sooner(start, c.Start), later(end, c.End)
	}
	return start, end
}

// FollowedBy is the plan until next's first contact, and next from then on.
// A mark is for a whole link, so one stays metered for as long as it keeps a contact that was.
func (p *Plan) FollowedBy(next *Plan, now time.Time) (*Plan, error) {
	cut, _ := next.Span()
	kept, err := p.remaining(now, cut, func(Link) (from, until time.Time) { return cut, Forever })
	if err != nil {
		return nil, err
	}
	s := next.schedule
	if s.Period > 0 && len(kept) > 0 {
		return nil, errKeptWouldRepeat
	}
	s.Contacts, s.Metered = slices.Concat(kept, s.Contacts), slices.Clone(s.Metered)
	for _, c := range kept {
		if p.Metered(c.From, c.To) {
			s.Metered = append(s.Metered, c.Link())
		}
	}
	return p.spliced(s, now)
}

// Merge is the plan with part's links replaced over the time that part spans. A metered link stays so.
// If part OnlyAdds, it replaces them only while its own contacts last.
func (p *Plan) Merge(part *Plan, now time.Time) (*Plan, error) {
	if part.schedule.Period > 0 {
		return p.mergeRepeating(part)
	}
	start, end := part.Span()
	lastStart := now
	for _, c := range part.schedule.Contacts {
		lastStart = later(lastStart, c.Start)
	}
	kept, err := p.remaining(now, lastStart.Add(unrolled), func(l Link) (from, until time.Time) {
		if part.adds || !part.speaksOf(l) {
			return Forever, Forever
		}
		return start, end
	})
	if err != nil {
		return nil, err
	}
	if part.adds {
		kept = part.outside(kept)
	}
	// Nodes seek their former neighbours when a link's contacts have run out, so its last one stays.
	for l, contacts := range p.byLink {
		if last := contacts[len(contacts)-1]; p.schedule.Period == 0 && part.byLink[l] == nil && !last.End.After(now) {
			kept = append(kept, last)
		}
	}
	metered := slices.DeleteFunc(slices.Clone(p.schedule.Metered), func(l Link) bool { return part.byLink[l] != nil && p.isBygone(l, now) })
	return p.spliced(Schedule{Contacts: slices.Concat(kept, part.schedule.Contacts), Metered: slices.Concat(metered, part.schedule.Metered)}, now)
}

// spliced is the plan of a schedule, except that a link whose coming contacts are
// unchanged keeps its past ones too. Dropping those would be news to all its sites.
func (p *Plan) spliced(s Schedule, now time.Time) (*Plan, error) {
	next, err := planOf(s)
	if err != nil || p.schedule.Period != 0 || s.Period != 0 {
		return next, err
	}
	coming := func(contacts []Contact) []Contact {
		return contacts[sort.Search(len(contacts), func(i int) bool { return contacts[i].End.After(now) }):]
	}
	s = next.schedule
	s.Contacts = make([]Contact, 0, max(len(s.Contacts), len(p.schedule.Contacts)))
	for _, l := range next.Links() {
		contacts := next.byLink[l]
		if was := p.byLink[l]; len(was) > 0 && slices.Equal(coming(was), coming(contacts)) {
			contacts = was
		}
		s.Contacts = append(s.Contacts, contacts...)
	}
	return index(s), nil
}

// remaining lists what is left of the contacts outside each link's gap. Those that
// are over are left out, or a plan that is extended weekly would grow without end.
// A repeating plan's are listed until horizon.
func (p *Plan) remaining(now, horizon time.Time, gap func(Link) (from, until time.Time)) (kept []Contact, err error) {
	for l := range p.byLink {
		from, until := gap(l)
		if !from.After(now) && until.Equal(Forever) && p.schedule.Period == 0 {
			continue
		}
		for c := range p.Contacts(l.From, l.To, now) {
			if repeats := p.schedule.Period > 0; repeats && c.Start.After(horizon) {
				break
			} else if repeats && len(kept) > mostUnrolled {
				return nil, errors.New("the present plan repeats, and has too many contacts before this one's to keep")
			}
			before, after := c, c
			before.End, after.Start = sooner(c.End, from), later(c.Start, until)
			for _, part := range []Contact{before, after} {
				if part.Start.Before(part.End) && part.End.After(now) {
					kept = append(kept, part)
				}
			}
		}
	}
	return kept, nil
}

func sooner(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}
