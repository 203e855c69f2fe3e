package contact

import "time"

// Survey is what one link has really done, as its sender saw it.
type Survey struct {
	// Speed is the real rate over the planned one, in percent. It is 0 until measured.
	Speed int `cbor:"1,keyasint,omitempty"`
	// Of the Planned contacts that have ended, the peer was heard in Kept.
	Planned   int `cbor:"2,keyasint,omitempty"`
	Kept      int `cbor:"3,keyasint,omitempty"`
	Unplanned int `cbor:"4,keyasint,omitempty"`
	// Late is how many seconds after the plan a contact usually opens, and Length
	// how long it lasts, in percent of the plan. Length is 0 until measured.
	Late   int `cbor:"5,keyasint,omitempty"`
	Length int `cbor:"6,keyasint,omitempty"`
	// Last is the latest contact that has ended.
	Last Stretch `cbor:"7,keyasint,omitzero"`
}

// Stretch is a time in which a link was really open, in Unix seconds.
type Stretch struct {
	_          struct{} `cbor:",toarray"`
	Start, End int64
	Rate       int64
}

// Expect is a planned contact at the rate that the link has shown.
func (s Survey) Expect(c Contact) Contact {
	if s.Speed > 0 {
		c.Rate = min(max(c.Rate*int64(min(s.Speed, maxSpeed))/100, 1), MaxRate)
	}
	return c
}

// Reliability is the share of planned contacts to count on. The plan has the
// benefit of the doubt while few have been seen.
func (s Survey) Reliability() float64 {
	const trust = 4
	return float64(min(max(s.Kept, 0), max(s.Planned, 0))+trust) / float64(max(s.Planned, 0)+trust)
}

// maxSpeed keeps a wild report from overflowing a rate.
const maxSpeed = 10_000

// Times are the stretch's ends.
func (s Stretch) Times() (start, end time.Time) {
	return time.Unix(s.Start, 0).UTC(), time.Unix(s.End, 0).UTC()
}
