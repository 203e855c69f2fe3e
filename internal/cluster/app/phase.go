package app

import "lodestar/internal/protocol/message"

// Phase is how far an app's current generation has come.
type Phase uint8

// The phases. Their numbers are stored.
const (
	Unborn Phase = iota
	Hooking
	Rolling
	Reverting
	Removing
	Running
	Failed
	// Held is failed with onFailure: hold.
	Held
	Removed
)

// State is the phase as the ground sees it.
func (p Phase) State() message.State {
	switch p {
	case Unborn:
		return 0
	case Running:
		return message.Running
	case Failed, Held:
		return message.Failed
	case Removed:
		return message.Removed
	default:
		return message.RollingOut
	}
}

// InProgress reports whether the generation has yet to settle.
func (p Phase) InProgress() bool { return p.State() == message.RollingOut }

// Undecided reports whether a deploy or a rollback has begun, and has neither worked nor failed yet.
func (p Phase) Undecided() bool { return p == Hooking || p == Rolling }

// TurnedBack reports whether the generation has failed, and gives way to the last good version.
func (p Phase) TurnedBack() bool { return p == Reverting || p == Failed }
