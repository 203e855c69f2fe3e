package ledger

import (
	"slices"

	"lodestar/api"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
)

// Format is a version of the ledger's records, commands and rules. The ledger
// takes that of the newest command to have taken effect, which keeps older
// replicas out.
type Format uint8

const (
	// thirdFormat comes with level.Second. Those before it are only read, by migrate.go.
	thirdFormat Format = 3 + iota
	// fourthFormat comes with level.Third.
	fourthFormat

	topFormat = fourthFormat
)

// Level is the lowest at which a replica reads the format.
func (f Format) Level() level.Level {
	if f >= fourthFormat {
		return level.Third
	}
	return level.Second
}

// Format is the one in force.
func (l *Ledger) Format() Format { return l.meta.Format }

func (u *update) storesPlanApart() bool {
	return max(u.Ledger.Format(), u.Command.Format) >= fourthFormat
}

// Need is the lowest format whose replicas all understand a command.
type Need struct {
	Format Format
	// For names what an older replica would miss.
	For string
}

// Needs gives what the command needs.
func (c Command) Needs() Need {
	switch {
	case c.Part != nil:
		return Need{fourthFormat, "a decision"}
	case c.BackedUp != "", c.Issue != nil && c.Issue.Caller().BacksUp(), c.Backup && c.Caller != nil && c.Caller.BacksUp():
		return Need{fourthFormat, "the role backup"}
	case c.Expire != nil:
		return Need{fourthFormat, "retention"}
	case c.Crate != nil, c.Unbox != nil:
		return Need{fourthFormat, "an outbox"}
	case c.Level() >= level.Third:
		return Need{fourthFormat, "raising the ground's level"}
	case c.Submit != nil && c.Submit.Submission.Hotfix != nil:
		return Need{fourthFormat, "a hotfix"}
	case c.Freeze != nil, c.Submit != nil && c.Submit.Submission.BreakFreeze, c.Ask != nil && c.Ask.BreakFreeze, c.Steer != nil && c.Steer.Verb == api.BreakFreeze:
		return Need{fourthFormat, "a freeze, or breaking one,"}
	case c.Batch != nil:
		return Need{fourthFormat, "a change of several apps"}
	case c.Steer != nil && c.Steer.Verb == api.Waive:
		return Need{fourthFormat, "a waiver other than --abandon"}
	case c.Alerting != nil && c.Alerting.Add != nil && c.Alerting.Add.Format != "":
		return Need{fourthFormat, "a webhook with a format, headers or a filter"}
	case c.Alerting != nil && c.Alerting.Reseal != nil:
		return Need{fourthFormat, "updating a webhook"}
	case c.Alerting != nil && len(c.Alerting.Changed) > 0:
		return Need{fourthFormat, "a change to an alert"}
	case c.Alerting != nil && slices.ContainsFunc(c.Alerting.Begun, func(alert api.Alert) bool { return alert.Count > 0 || alert.Within != "" }):
		return Need{fourthFormat, "one alert for many clusters"}
	}
	if ask := c.Ask; ask != nil && (ask.Action == message.Adopt.String() || ask.Action == message.Discard.String() || ask.Replica != nil) {
		return Need{fourthFormat, "adopting or discarding data"}
	}
	return Need{Format: thirdFormat}
}

// Level is the ground's in the charter that the command brings, if it brings one.
func (c Command) Level() level.Level { return c.charter().Ground().Level }

func (c Command) charter() message.Charter {
	switch {
	case c.Found != nil:
		return c.Found.Charter
	case c.Amend != nil && c.Amend.Charter != nil:
		return *c.Amend.Charter
	}
	return message.Charter{}
}

// Allows refuses a command that would raise the ground's level as a side
// effect, since the ground could then no longer go back.
func (l *Ledger) Allows(command Command) *api.Error {
	if need := command.Needs(); need.Format.Level() > max(l.Format().Level(), command.Level()) {
		return api.Errorf(api.Conflict, "%s needs the ground's level raised first; see docs/upgrade.md", need.For)
	}
	return nil
}
