package contact

import (
	"bytes"
	"fmt"
	"time"

	"lodestar/internal/protocol/wire"
)

const planVersion = 1

// MaxSize bounds a plan's wire form, so that one command of the ledger, or one notice, holds it with a large fleet. That is about 900,000 contacts.
const MaxSize = 12_000_000

// encodedPlan counts time in ticks: seconds if every time is a whole number of
// them, and milliseconds otherwise.
type encodedPlan struct {
	Version int           `cbor:"1,keyasint"`
	Tick    int64         `cbor:"2,keyasint,omitempty"` // in milliseconds
	Period  int64         `cbor:"3,keyasint,omitempty"`
	Links   []encodedLink `cbor:"4,keyasint,omitempty"`
	Metered [][2]Node     `cbor:"5,keyasint,omitempty"`
	heritage
}

// heritage is for a plan that a restored ground has from its backup.
type heritage struct {
	Charter uint64 `cbor:"160,keyasint,omitempty"`
}

// InheritedFrom is the charter version that Inherit marked a plan's wire form with, or 0.
func InheritedFrom(data []byte) uint64 {
	// The mark has the highest key, and so comes last. Looking there first spares reading a long plan.
	const longest = 2 + 9
	if !bytes.Contains(data[max(0, len(data)-longest):], []byte{0x18, 160}) {
		return 0
	}
	mark, _ := wire.Decode[heritage](data) // Decode reports a damaged plan
	return mark.Charter
}

// Inherit marks a plan's wire form as taken from an earlier charter.
func Inherit(data []byte, charter uint64) []byte {
	plan, err := wire.Decode[encodedPlan](data)
	if err != nil || plan.Version != planVersion {
		return data
	}
	plan.Charter = charter
	return wire.Encode(plan)
}

type encodedLink struct {
	From Node `cbor:"1,keyasint"`
	To   Node `cbor:"2,keyasint"`
	// Each contact is the gap since the end of the one before, its length, and
	// the changes in rate and delay.
	Contacts [][4]int64 `cbor:"3,keyasint"`
}

// Encode returns the plan's wire form. Equal plans give equal bytes.
func (p *Plan) Encode() []byte {
	s := p.schedule
	tick := s.tick()
	ticks := func(d time.Duration) int64 { return int64(d / tick) }
	out := encodedPlan{Version: planVersion, Tick: tick.Milliseconds(), Period: ticks(s.Period)}
	var last Contact
	for _, c := range s.Contacts {
		if c.Link() != last.Link() {
			out.Links = append(out.Links, encodedLink{From: c.From, To: c.To, Contacts: make([][4]int64, 0, len(p.Planned().byLink[c.Link()]))})
			last = Contact{End: Dawn}
		}
		link := &out.Links[len(out.Links)-1]
		link.Contacts = append(link.Contacts, [4]int64{
			ticks(c.Start.Sub(last.End)), ticks(c.End.Sub(c.Start)), c.Rate - last.Rate, ticks(c.Delay - last.Delay),
		})
		last = c
	}
	for _, link := range s.Metered {
		out.Metered = append(out.Metered, [2]Node{link.From, link.To})
	}
	return wire.Encode(out)
}

func (s Schedule) tick() time.Duration {
	whole := s.Period%time.Second == 0
	for _, c := range s.Contacts {
		whole = whole && c.Start.Nanosecond() == 0 && c.End.Nanosecond() == 0 && c.Delay%time.Second == 0
	}
	if whole {
		return time.Second
	}
	return time.Millisecond
}

// Decode reads and checks a plan's wire form.
func Decode(data []byte) (*Plan, error) {
	in, err := wire.Decode[encodedPlan](data)
	if err != nil {
		return nil, err
	}
	if in.Version != planVersion {
		return nil, fmt.Errorf("the contact plan has format %d, and this node reads only format %d", in.Version, planVersion)
	}
	duration := func(ticks int64) time.Duration { return time.Duration(ticks*in.Tick) * time.Millisecond }
	count := 0
	for _, link := range in.Links {
		count += len(link.Contacts)
	}
	s := Schedule{Period: duration(in.Period), Contacts: make([]Contact, 0, count)}
	for _, link := range in.Links {
		c := Contact{From: link.From, To: link.To, End: Dawn}
		for _, fields := range link.Contacts {
			c.Start = c.End.Add(duration(fields[0]))
			c.End = c.Start.Add(duration(fields[1]))
			c.Rate += fields[2]
			c.Delay += duration(fields[3])
			s.Contacts = append(s.Contacts, c)
		}
	}
	for _, link := range in.Metered {
		s.Metered = append(s.Metered, Link{link[0], link[1]})
	}
	return planOf(s)
}
