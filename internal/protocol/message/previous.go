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

// Guard gives an intent for a raised site a form that release 2.0 drops, for having no app. A cluster that has lost its
// disks runs its installed package for a while. That would skip the calendar, and store the spec without its later keys.
// The ground sends the intent until the upgraded cluster has it. The upgrade itself must stay readable.
func (i Intent) Guard(site level.Level) Intent {
	if Public(i.App) || site < level.Third {
		return i
	}
	return Intent{Guarded: &i}
}

// Seal gives an intent a form that every program below the fourth level drops, for having no app.
func (i Intent) Seal() Intent { return Intent{Sealed: &i} }

// Unguard undoes Guard and Seal.
func (i Intent) Unguard() Intent { return *cmp.Or(i.Sealed, i.Guarded, &i) }

// For is a request as a site of some level is sent it. From the fourth, one about an app is an array of one, which no
// earlier program can decode. Under a new key, they would answer it as a request that has no ID.
func (r Request) For(site level.Level) any {
	if r.App == "" || !site.HidesFrom(level.Previous) {
		return r
	}
	return []Request{r}
}

// UnmarshalCBOR reads both forms.
func (r *Request) UnmarshalCBOR(data []byte) error {
	const arrayOfOne = "\x81"
	type fields Request // without this method
	read, err := wire.Decode[fields](bytes.TrimPrefix(data, []byte(arrayOfOne)))
	*r = Request(read)
	return err
}

// NoteIs reports whether a status has a note of some kind, even if release 3.1 worded it, which gives no code.
func (s AppStatus) NoteIs(kind NoteKind) bool {
	return s.About == kind || s.About == 0 && kind == NoteAwaitsUser && strings.Contains(s.Note, ", which uses it")
}

// TakesKeys is false for a site that may run release 3.1, which knows only its derived keys.
func (m Member) TakesKeys() bool { return m.Level >= level.Fourth }
