package logbook

import (
	"cmp"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/span"
)

// Tier says how coarse a page is. Pages are sent in this order. The numbers are part of the wire format.
type Tier uint8

// The tiers.
const (
	Events Tier = iota
	// Near has the samples of an app, and of its machine, from the minutes around its events.
	Near
	// Hours has each series' lowest and highest sample of an hour.
	Hours
	// Minutes has all samples that are not Near. They are sent only when the ground asks.
	Minutes
	// Tiers counts them.
	Tiers
)

// Stream is the pages of one tier that one process has written, numbered from 0.
type Stream struct {
	_    struct{} `cbor:",toarray"`
	Site contact.Node
	// Writer is drawn by each process, so an old disk repeats no number. Later ones are mostly higher.
	Writer uint64
	Tier   Tier
}

// NewWriter is for a process whose first page begins at some time.
func NewWriter(begun int64, random uint64) uint64 { return uint64(begun)<<20 | random%(1<<20) }

// Begun is the time that NewWriter was given.
func (s Stream) Begun() int64 { return int64(s.Writer >> 20) }

// Compare orders streams by site, and then oldest first.
func (s Stream) Compare(other Stream) int {
	return cmp.Or(cmp.Compare(s.Site, other.Site), cmp.Compare(s.Writer, other.Writer), cmp.Compare(s.Tier, other.Tier))
}

// ID names a page.
type ID struct {
	_      struct{} `cbor:",toarray"`
	Stream Stream
	Number int
}

// Page holds some events, or some samples. It never changes.
type Page struct {
	ID ID `cbor:"1,keyasint"`
	// From and To are the first and last time on it, in Unix seconds.
	From int64  `cbor:"2,keyasint"`
	To   int64  `cbor:"3,keyasint"`
	Body []byte `cbor:"4,keyasint"`
}

// Sound reports whether a page from a link can be filed.
func (p Page) Sound() bool {
	const mostPages, lastSecond = 1 << 30, 1 << 36
	inStream := p.ID.Stream.Tier < Tiers && p.ID.Number >= 0 && p.ID.Number < mostPages
	return inStream && 0 <= p.From && p.From <= p.To && p.To < lastSecond
}

// Parcel carries pages of one tier to the ground.
type Parcel struct {
	Pages    []Page    `cbor:"1,keyasint,omitempty"`
	Contents *Contents `cbor:"2,keyasint,omitempty"`
}

// Contents says what a site has written, so that the ground can tell what it lacks.
type Contents struct {
	// Time is when. Every event that the site had by then is on a page.
	Time    int64    `cbor:"1,keyasint"`
	Streams []Extent `cbor:"2,keyasint,omitempty"`
	// Away are the machines that keep their events for want of a leader in reach.
	Away []Absence `cbor:"540,keyasint,omitempty"`
	// Unnoticed is how many seconds before Time a machine may have been cut off, and yet not be among those Away.
	Unnoticed int64 `cbor:"820,keyasint,omitempty"`
	// Older is set if some streams of events are not listed this time.
	Older Tally `cbor:"541,keyasint,omitzero"`
	// Withholds is set unless the site has been asked to send its Minutes for at least another day.
	Withholds bool `cbor:"830,keyasint,omitempty"`
}

// Absence is that of a machine, or with no Source of several. Since is in Unix seconds, or zero if unknown.
type Absence struct {
	_      struct{} `cbor:",toarray"`
	Source string
	Since  int64
}

// Tally counts the pages of events that a site has of the writers from First to Last.
type Tally struct {
	_           struct{} `cbor:",toarray"`
	First, Last uint64
	Pages       int
}

// Extent is how far a stream has come. The site has dropped the pages before First, and
// has written those before End. All that it has before Due should have arrived.
type Extent struct {
	_               struct{} `cbor:",toarray"`
	Stream          Stream
	First, Due, End int
}

// Wanted asks a site for pages that were lost on the way. The ground confirms nothing, so
// while nothing is lost, a logbook takes no byte from the links that carry releases.
type Wanted struct {
	// Time is that of the Contents which showed the loss.
	Time  int64       `cbor:"1,keyasint"`
	Pages []Selection `cbor:"2,keyasint"`
	// Detail asks for the Minutes of some time too, which may not have ended.
	Detail Span `cbor:"830,keyasint,omitzero"`
	// Earlier are the operators' requests before that, since this one may overtake them.
	Earlier []Span `cbor:"831,keyasint,omitempty"`
}

// MostEarlier bounds Wanted.Earlier.
const MostEarlier = 30

// Span is from one time to another, in Unix seconds.
type Span struct {
	_        struct{} `cbor:",toarray"`
	From, To int64
}

// Selection is some pages of one stream.
type Selection struct {
	_       struct{} `cbor:",toarray"`
	Stream  Stream
	Numbers span.Runs
}
