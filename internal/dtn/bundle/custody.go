package bundle

import (
	"fmt"
	"math"
)

// Custody is the custody transfer extension block. Its Custodian holds the
// bundle until a Signal accepts Number of Series.
type Custody struct {
	Number    uint64
	Series    uint64 // the sequence id; 0 means one series for each destination
	Custodian EID    // an administrative endpoint
}

// Custody reads the custody block.
func (b *Bundle) Custody() (Custody, bool) {
	return extension(b, CustodyBlock, func(r *reader) Custody {
		r.tuple(3)
		return Custody{Number: r.uint(), Series: r.uint(), Custodian: readEID(r)}
	})
}

// SetCustody adds or replaces the custody block. Such a bundle must have the
// NoFragment flag.
func (b *Bundle) SetCustody(c Custody) {
	data := appendUints(appendArray(make([]byte, 0, 32), 3), c.Number, c.Series)
	b.SetBlock(CustodyBlock, c.Custodian.append(data))
}

// Signal is a compressed custody signal. It is the payload of a bundle with the
// AdminRecord flag, addressed to a custodian.
type Signal struct {
	Accepted, Refused []Sequence
}

// Sequence is a set of custody numbers of one series.
type Sequence struct {
	Series      uint64
	Destination EID // set only if Series is 0
	// Ranges are in order, and neither overlap nor touch. There is at least one.
	Ranges []Range
}

// Range is Count numbers, from First on. Count is at least 1.
type Range struct {
	First, Count uint64
}

const signalRecord = 13

// Encode returns the administrative record.
func (s Signal) Encode() []byte {
	out := appendUints(appendArray(nil, 2), signalRecord)
	out = appendHead(out, majorMap, uint64(min(len(s.Accepted), 1)+min(len(s.Refused), 1)))
	if len(s.Accepted) > 0 {
		out = appendSequences(appendUints(out, 1), s.Accepted)
	}
	if len(s.Refused) > 0 {
		out = appendSequences(appendHead(out, majorNegative, 0), s.Refused)
	}
	return out
}

func appendSequences(out []byte, sequences []Sequence) []byte {
	out = appendArray(out, len(sequences))
	for _, s := range sequences {
		out = appendArray(out, 3)
		if s.Series == 0 {
			out = s.Destination.append(out)
		} else {
			out = appendUints(out, s.Series)
		}
		out = appendUints(out, s.Ranges[0].First)
		if len(s.Ranges) > 1 {
			out = appendArray(out, 2*len(s.Ranges)-1)
		}
		out = appendUints(out, s.Ranges[0].Count)
		for i, next := range s.Ranges[1:] {
			out = appendUints(out, next.First-s.Ranges[i].First-s.Ranges[i].Count, next.Count)
		}
	}
	return out
}

// DecodeSignal reads an administrative record, and fails on any other kind.
// The ranges are the sender's claim, and may be vast: do not iterate over them.
func DecodeSignal(payload []byte) (Signal, error) {
	var s Signal
	r := reader{data: payload}
	r.tuple(2)
	r.require(r.uint() == signalRecord, "it is another kind of record")
	for range r.count(majorMap) {
		list := &s.Accepted
		if r.next(majorNegative) {
			list = &s.Refused
			r.head(majorNegative)
		} else {
			r.require(r.uint() != 0, "a disposition is 0")
		}
		for n := r.array(); n > 0 && r.err == nil; n-- {
			*list = append(*list, readSequence(&r))
		}
	}
	if err := r.finish(); err != nil {
		return Signal{}, fmt.Errorf("malformed custody signal: %w", err)
	}
	return s, nil
}

func readSequence(r *reader) Sequence {
	var s Sequence
	r.tuple(3)
	if r.next(majorArray) {
		s.Destination = readEID(r)
	} else {
		s.Series = r.uint()
		r.require(s.Series != 0, "series 0 must be named by its destination")
	}
	next, runs := r.uint(), 1
	if r.next(majorArray) {
		runs = r.array()
	}
	r.require(runs%2 == 1, "a range has an even number of runs")
	for i := 0; i < runs && r.err == nil; i++ {
		length := r.uint()
		r.require(length > 0 && length <= math.MaxUint64-next, "a run is empty or overflows")
		if i%2 == 0 {
			s.Ranges = append(s.Ranges, Range{First: next, Count: length})
		}
		next += length
	}
	return s
}
