package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"net/http"
	"time"
	"unicode/utf8"
)

// FurthestFreeze is how far ahead a freeze may end. A later end is a slip in the year.
const FurthestFreeze = 2 * 366 * 24 * time.Hour

// Freezing adds a freeze to some clusters' calendars, or lifts one. It takes an admin.
type Freezing struct {
	// Targets default, in a lift, to all of the freeze's.
	Targets Targets `json:"targets,omitzero" cbor:"1,keyasint,omitzero"`
	// From defaults to now.
	From    time.Time `json:"from,omitzero" cbor:"2,keyasint,omitzero"`
	Until   time.Time `json:"until,omitzero" cbor:"3,keyasint,omitzero"`
	Message string    `json:"message,omitempty" cbor:"4,keyasint,omitempty"`
	// Lift is the ID of a freeze, in place of From and Until.
	Lift      uint64 `json:"lift,omitempty" cbor:"5,keyasint,omitempty"`
	RequestID string `json:"requestId,omitempty" cbor:"6,keyasint,omitempty"`
}

// Check refuses one that is malformed, or has ended by some time.
func (f Freezing) Check(now time.Time) *Error {
	switch {
	case len(f.Message) > MaxMessage || !utf8.ValidString(f.Message):
		return Errorf(Invalid, "the message must be at most %d bytes of UTF-8", MaxMessage)
	case f.Lift != 0 && (!f.From.IsZero() || !f.Until.IsZero()):
		return Errorf(Invalid, "a lift has no times; lift the freeze, and save another")
	case f.Lift != 0:
	case f.Targets.IsZero():
		return ErrNoTargets
	case f.Until.IsZero():
		return Errorf(Invalid, "a freeze needs its end")
	case f.Until.Unix() <= f.From.Unix():
		return Errorf(Invalid, "a freeze must end after it begins")
	case f.Until.Unix() <= now.Unix():
		return Errorf(Invalid, "the freeze would have ended already: it is now %s", now.Format(time.RFC3339))
	case f.Until.Sub(now) > FurthestFreeze:
		return Errorf(Invalid, "a freeze must end within two years: it is now %s", now.Format(time.RFC3339))
	}
	return nil
}

// Freeze is one freeze on one cluster.
type Freeze struct {
	ID      uint64    `json:"id"`
	Cluster string    `json:"cluster"`
	From    time.Time `json:"from"`
	Until   time.Time `json:"until"`
	// Message and By are empty if a restored ground knows of the freeze only from the cluster.
	Message string `json:"message,omitempty"`
	By      string `json:"by,omitempty"`
	// Lifted marks one that the cluster still follows, as of its last report.
	Lifted bool `json:"lifted,omitempty"`
	// Confirmed is set once the cluster has reported that it has the freeze.
	Confirmed bool `json:"confirmed"`
	// Reaches is when the plan brings the freeze, or its lift, until that is confirmed. It is null if no contact is planned.
	// Cautious is when that would be if any one window on the way failed.
	Reaches  *time.Time `json:"reaches"`
	Cautious *time.Time `json:"cautious,omitempty"`
}

// Freeze saves a freeze or a lift, and returns it as each of its targets has it.
func (c *Client) Freeze(ctx context.Context, freezing Freezing) ([]Freeze, error) {
	freezing.RequestID = cmp.Or(freezing.RequestID, rand.Text())
	return call[[]Freeze](ctx, c, http.MethodPost, "/v1/freezes", freezing)
}

// Freezes lists those that have not ended, the earliest first. With no targets, it lists every cluster's.
func (c *Client) Freezes(ctx context.Context, targets Targets) ([]Freeze, error) {
	return get[[]Freeze](ctx, c, "/v1/freezes", Query{Targets: targets}.values())
}
