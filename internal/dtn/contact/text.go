package contact

import (
	"fmt"
	"strconv"
	"time"
)

// Text writes contacts and metered links in ION's form, with absolute times.
func (s Schedule) Text(copied Copy) (text []byte) {
	if mark := s.marks(copied); mark != "" {
		text = fmt.Appendln(text, mark)
	}
	for _, c := range s.Contacts {
		where := fmt.Sprintf("%s %s %d %d", ionTime(c.Start), ionTime(c.End), c.From, c.To)
		text = fmt.Appendf(text, "a contact %s %d\na range %[1]s %[3]s\n", where, c.Rate, strconv.FormatFloat(c.Delay.Seconds(), 'f', -1, 64))
	}
	for _, l := range s.Metered {
		text = fmt.Appendf(text, "%s %d %d\n", meteredMark, l.From, l.To)
	}
	return text
}

func ionTime(t time.Time) string { return t.UTC().Format("2006/01/02-15:04:05.999") }
