package contact

import (
	"bytes"
	"cmp"
	"container/heap"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"
)

// unlimitedRate stands in for HDTN's rate of 0, since every link is paced. It
// is 1 Gbit/s.
const unlimitedRate = 125_000_000

// unixFrom is the least start that is a Unix time: the year 2001, or as an
// offset 31 years. HDTN is told which by a flag, so its files do not say.
const unixFrom = 1e9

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

func readHDTN(text []byte, epoch *origin) ([]located, []Link, *ParseError) {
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

	entries, entryLines := make([]hdtnContact, len(file.Contacts)), make([]int, len(file.Contacts))
	offset, unix := 0, false
	for i, raw := range file.Contacts {
		offset += max(bytes.Index(text[offset:], raw), 0)
		entryLines[i] = lines.at(offset)
		offset = min(offset+len(raw), len(text))
		if err := json.Unmarshal(raw, &entries[i]); err != nil {
			return nil, nil, &ParseError{Line: entryLines[i], Cause: fmt.Errorf("a contact is an object of numbers: %w", err)}
		}
		if start, err := entries[i].Start.Float64(); err == nil && start >= unixFrom {
			unix, epoch = true, &origin{at: Dawn}
		}
	}

	var contacts []located
	var metered []Link
	for i, entry := range entries {
		line := entryLines[i]
		c, err := entry.contact(epoch)
		if err == nil && unix && c.End.Unix() < unixFrom {
			err = errors.New("its times are offsets from the epoch, and other contacts have Unix times")
		}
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
	return flatten(contacts), metered, nil
}

// flatten resolves overlaps, which HDTN allows: a link is open throughout all
// its contacts, as the fastest of those that are open says.
func flatten(contacts []located) (flat []located) {
	slices.SortStableFunc(contacts, func(a, b located) int {
		return cmp.Or(a.Link().Compare(b.Link()), a.Start.Compare(b.Start))
	})
	for len(contacts) > 0 {
		n, end := 1, contacts[0].End
		for ; n < len(contacts) && contacts[n].Link() == contacts[0].Link() && contacts[n].Start.Before(end); n++ {
			end = later(end, contacts[n].End)
		}
		flat, contacts = append(flat, flattenOverlapping(contacts[:n], end)...), contacts[n:]
	}
	return flat
}

// flattenOverlapping takes contacts in order of start, which leave no gap until end.
func flattenOverlapping(contacts []located, end time.Time) (flat []located) {
	var open fastestFirst
	for t := contacts[0].Start; t.Before(end); {
		for ; len(contacts) > 0 && !contacts[0].Start.After(t); contacts = contacts[1:] {
			heap.Push(&open, contacts[0])
		}
		for !open[0].End.After(t) {
			heap.Pop(&open)
		}
		c := open[0]
		c.Start = t
		if len(contacts) > 0 && contacts[0].Start.Before(c.End) {
			c.End = contacts[0].Start
		}
		if last := len(flat) - 1; last >= 0 && flat[last].Rate == c.Rate && flat[last].Delay == c.Delay {
			flat[last].End = c.End
		} else {
			flat = append(flat, c)
		}
		t = c.End
	}
	return flat
}

type fastestFirst []located

func (h fastestFirst) Len() int           { return len(h) }
func (h fastestFirst) Less(i, j int) bool { return h[i].Rate > h[j].Rate }
func (h fastestFirst) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *fastestFirst) Push(c any)        { *h = append(*h, c.(located)) }
func (h *fastestFirst) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

func (h hdtnContact) contact(epoch *origin) (Contact, error) {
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
		Start: epoch.plus(number("startTime", h.Start)),
		End:   epoch.plus(number("endTime", h.End)),
		Rate:  unlimitedRate,
		Delay: delayOf(number("owlt", h.Delay)),
	}
	if bits := number("rateBitsPerSec", h.Bits); bits > 0 {
		c.Rate = int64(min(bits/8, 2*MaxRate))
	}
	switch {
	case failure != nil:
	case c.Start.Equal(Forever):
		failure = errors.New(`"startTime" is past the year 2200: it must be seconds after the epoch, or Unix seconds`)
	case !c.Start.Before(c.End):
		failure = errors.New("the start must be before the end")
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
