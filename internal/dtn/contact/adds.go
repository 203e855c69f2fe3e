package contact

import (
	"bytes"
	"slices"
	"time"
)

// AddsMark makes a file one that only adds time. Each of its contacts replaces what the plan has at the same time,
// and all the others stay. So a request for time can be cut down to what was granted, and no pass is cancelled by that.
const AddsMark = "#adds-only"

func hasAddsMark(marks []byte) bool { return bytes.Contains(marks, []byte(AddsMark)) }

// OnlyAdds reports whether the plan is a file with the AddsMark.
func (p *Plan) OnlyAdds() bool { return p.adds }

// With is the plan with some more contacts, which replace what it has at their times.
func (p *Plan) With(more []Contact, now time.Time) (*Plan, error) {
	part, err := NewPlan(Schedule{Contacts: more})
	if err != nil {
		return nil, err
	}
	part.adds = true
	return p.Merge(part, now)
}

// outside is what the plan's own contacts leave of some others.
func (p *Plan) outside(others []Contact) (left []Contact) {
	left = slices.Grow(left, len(others))
	for _, rest := range others {
		for own := range p.Contacts(rest.From, rest.To, rest.Start) {
			if !own.Start.Before(rest.End) {
				break
			}
			if before := rest; rest.Start.Before(own.Start) {
				before.End = own.Start
				left = append(left, before)
			}
			rest.Start = own.End
		}
		if rest.Start.Before(rest.End) {
			left = append(left, rest)
		}
	}
	return left
}
