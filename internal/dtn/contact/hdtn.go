package contact

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"time"
)

// unlimitedRate stands in for HDTN's rate of 0, since every link is paced. It
// is 1 Gbit/s.
const unlimitedRate = 125_000_000

// hdtnContact takes numbers with or without quotes, as HDTN does.
type hdtnContact struct {
	Source  json.Number `json:"source"`
	Dest    json.Number `json:"dest"`
	Start   json.Number `json:"startTime"`
	End     json.Number `json:"endTime"`
	Bits    json.Number `json:"rateBitsPerSec"`
	Delay   json.Number `json:"owlt"`
	Metered bool        `json:"metered"`
}

func readHDTN(text []byte, epoch time.Time) ([]located, []Link, *ParseError) {
	lines := lineCounter{text: text}
	var file struct {
		Contacts []json.RawMessage `json:"contacts"`
	}
	if err := json.Unmarshal(text, &file); err != nil {
		if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
			return nil, nil, &ParseError{Line: lines.at(int(syntax.Offset)), Cause: err}
		}
		return nil, nil, &ParseError{Cause: errors.New(`"contacts" must be a list`)}
	}

	var contacts []located
	var metered []Link
	offset := 0
	for _, raw := range file.Contacts {
		offset += max(bytes.Index(text[offset:], raw), 0)
		line := lines.at(offset)
		offset = min(offset+len(raw), len(text))

		var entry hdtnContact
		if err := json.Unmarshal(raw, &entry); err != nil {
			return nil, nil, &ParseError{Line: line, Cause: fmt.Errorf("a contact is an object of numbers: %w", err)}
		}
		c, err := entry.contact(epoch)
		if err != nil {
			return nil, nil, &ParseError{Line: line, Cause: err}
		}
		if c.From != c.To {
			contacts = append(contacts, located{c, line})
		}
		if entry.Metered {
			metered = append(metered, c.Link())
		}
	}
	return contacts, metered, nil
}

func (h hdtnContact) contact(epoch time.Time) (Contact, error) {
	var failure error
	number := func(key string, value json.Number) float64 {
		n, err := value.Float64()
		if failure == nil && (err != nil || n < 0) {
			failure = fmt.Errorf("the contact needs %q, a number that is not negative", key)
		}
		return n
	}
	node := func(key string, value json.Number) Node {
		n := number(key, value)
		if failure == nil && (n < 1 || n > math.MaxUint32 || n != math.Trunc(n)) {
			failure = fmt.Errorf("%q must be a node number, from 1 to %d", key, uint32(math.MaxUint32))
		}
		return Node(n)
	}
	c := Contact{
		From:  node("source", h.Source),
		To:    node("dest", h.Dest),
		Start: secondsAfter(epoch, number("startTime", h.Start)),
		End:   secondsAfter(epoch, number("endTime", h.End)),
		Rate:  unlimitedRate,
		Delay: delayOf(number("owlt", h.Delay)),
	}
	if bits := number("rateBitsPerSec", h.Bits); bits > 0 {
		c.Rate = int64(min(bits/8, 2*MaxRate))
	}
	return c, failure
}

// lineCounter turns offsets, asked for in increasing order, into line numbers.
type lineCounter struct {
	text             []byte
	offset, newlines int
}

func (l *lineCounter) at(offset int) int {
	l.newlines += bytes.Count(l.text[l.offset:offset], []byte("\n"))
	l.offset = offset
	return l.newlines + 1
}
