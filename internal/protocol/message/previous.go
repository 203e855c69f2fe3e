package message

import (
	"bytes"
	"cmp"
	"strings"

	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/wire"
)

// TakesSlices is false for a site that is sent, and stores, the whole charter, as release 2.0 needs it.
func (m Member) TakesSlices() bool { return m.Level >= level.Third }

// Release 2.0 sends and stores no Cause, and its ground reads one from these words.
const (
	// TheHook begins the note of a failure InHook.
	TheHook = "the hook"
	// ByTheCrew begins the note of one ByCrew.
	ByTheCrew = "reverted by the crew: "
)

// Why is the outcome's Cause, even if release 2.0 made it.
func (o Outcome) Why() Cause {
	switch {
	case o.Cause != 0:
		return o.Cause
	case strings.HasPrefix(o.Note, TheHook):
		return InHook
	case strings.HasPrefix(o.Note, ByTheCrew):
		return ByCrew
	case o.State == Failed:
		return InRollout
	}
	return 0
}

// Why is the status's Cause, even if release 2.0 made it.
func (s AppStatus) Why() Cause {
	if s.Cause == 0 && strings.Contains(s.Note, ByTheCrew) {
		return ByCrew
	}
	return Outcome{State: s.State, Note: s.Note, Cause: s.Cause}.Why()
}

// Seal gives an intent a form that every program below its site's level drops, for having no app.
func (i Intent) Seal(site level.Level) Intent {
	for range site.Wrappings() {
		i = Intent{Sealed: new(i)}
	}
	return i
}

// Unseal undoes Seal. A relay may also hold an intent that was Guarded.
func (i Intent) Unseal() Intent {
	for range level.Top.Wrappings() {
		i = *cmp.Or(i.Sealed, i.Guarded, &i)
	}
	return i
}

// For is a request as a site of some level is sent it. One about an app is wrapped in arrays of one, which no
// earlier program can decode. Under a new key, they would answer it as a request that has no ID.
func (r Request) For(site level.Level) any {
	var sent any = r
	if r.App == "" {
		return sent
	}
	for range site.Wrappings() {
		sent = []any{sent}
	}
	return sent
}

// UnmarshalCBOR reads each form that For gives.
func (r *Request) UnmarshalCBOR(data []byte) error {
	const arrayOfOne = "\x81"
	for range level.Top.Wrappings() {
		data = bytes.TrimPrefix(data, []byte(arrayOfOne))
	}
	type fields Request // without this method
	read, err := wire.Decode[fields](data)
	*r = Request(read)
	return err
}

// TakesKeys is false for a site that hides nothing from a package of 3.1, which knows only its derived keys.
func (m Member) TakesKeys() bool { return m.Level >= level.Fourth }

// AdmitsByKey is false for a site that may run 4.0, which takes any copy of a certificate that is not revoked, and no member whose own is.
func (m Member) AdmitsByKey() bool { return m.Level >= level.Fifth }
