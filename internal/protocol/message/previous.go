package message

import (
	"strings"

	"lodestar/internal/protocol/level"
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

// Unguard undoes Guard.
func (i Intent) Unguard() Intent {
	if i.Guarded != nil {
		return *i.Guarded
	}
	return i
}
