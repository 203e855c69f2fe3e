package contact

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

// RepeatMark, with a duration after it, makes a file's contacts repeat for ever. So a large fleet's plan need hold only one day.
const RepeatMark = "#repeat-every"

// LeastPeriod keeps the contacts of a month few enough to be compared.
const LeastPeriod = time.Hour

var (
	// repeatMark has all that follows the mark, which is the period and then a remark. The period may have spaces, as in 24h 39m.
	repeatMark = regexp.MustCompile(RepeatMark + `[ \t]*((\S*(?:[ \t]+\d\S*)*)(.*))`)
	// moreTime finds a remark that may be meant as a part of the period, as in 24h and 39m.
	moreTime = regexp.MustCompile(`^\s*(?:[-+&]|and|plus)\s*\d`)
)

// readPeriod is zero if a file's marks have no RepeatMark.
func readPeriod(marks []byte) (period time.Duration, err error) {
	for _, mark := range repeatMark.FindAllSubmatch(marks, -1) {
		read, err := time.ParseDuration(strings.Join(strings.Fields(string(mark[2])), ""))
		if err != nil || read < LeastPeriod || moreTime.Match(mark[3]) {
			return 0, fmt.Errorf("%s needs a duration of an hour or more, such as 24h or 168h, and has %.40q", RepeatMark, mark[1])
		}
		if period != 0 && read != period {
			return 0, fmt.Errorf("a plan has one period, and %s gives both %v and %v", RepeatMark, period, read)
		}
		period = read
	}
	if period != 0 && hasAddsMark(marks) {
		return 0, fmt.Errorf("a file that is marked %s cannot repeat", AddsMark)
	}
	return period, nil
}

// marks is what heads a file of the schedule, and may be empty.
func (s Schedule) marks(copied Copy) string {
	mark := copied.mark()
	switch {
	case s.Period == 0:
		return mark
	case mark == "":
		return fmt.Sprint(RepeatMark, " ", s.Period)
	}
	return fmt.Sprint(mark, " ", RepeatMark, " ", s.Period)
}

// errKeptWouldRepeat is since a link's contacts all repeat, or none does.
var errKeptWouldRepeat = errors.New("a plan that repeats replaces all of the present one at once, so its first contact must have begun; date it a period earlier")

// mergeRepeating replaces the whole of each link that part speaks of.
func (p *Plan) mergeRepeating(part *Plan) (*Plan, error) {
	s := p.schedule
	if s.Period != part.schedule.Period {
		return nil, fmt.Errorf("the file repeats every %v, and can be merged only into a plan that does so too", part.schedule.Period)
	}
	kept := slices.DeleteFunc(slices.Clone(s.Contacts), func(c Contact) bool { return part.speaksOf(c.Link()) })
	s.Contacts, s.Metered = append(kept, part.schedule.Contacts...), slices.Concat(s.Metered, part.schedule.Metered)
	return planOf(s)
}

// Within gives as much of each link's first contacts as can repeat with a period. Zero leaves them all.
func (p *Plan) Within(period time.Duration) (contacts []Contact) {
	for _, c := range p.schedule.Contacts {
		if period > 0 && c.End.Before(Forever) {
			c.End = sooner(c.End, p.byLink[c.Link()][0].Start.Add(period))
		}
		if c.Start.Before(c.End) {
			contacts = append(contacts, c)
		}
	}
	return contacts
}
