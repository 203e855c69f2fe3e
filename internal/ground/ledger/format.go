package ledger

import (
	"lodestar/api"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
)

// Format is a version of the ledger's records, commands and rules. The ledger
// takes that of the newest command to have taken effect, which keeps older
// replicas out.
type Format uint8

const (
	// thirdFormat came with level.Second. It and those before it are only read, by migrate.go.
	thirdFormat Format = 3 + iota
	// fourthFormat comes with level.Third.
	fourthFormat
	// fifthFormat comes with level.Fourth.
	fifthFormat
	// sixthFormat comes with level.Fifth.
	sixthFormat

	topFormat = sixthFormat
)

// Level is the lowest at which a replica reads the format.
func (f Format) Level() level.Level {
	switch {
	case f >= sixthFormat:
		return level.Fifth
	case f == fifthFormat:
		return level.Fourth
	}
	return level.Third
}

// Format is the one in force.
func (l *Ledger) Format() Format { return l.meta.Format }

// Need is the lowest format whose replicas all understand a command.
type Need struct {
	Format Format
	// For names what an older replica would miss.
	For string
}

// Needs gives what the command needs.
func (c Command) Needs() Need {
	if c.Level() >= level.Fifth {
		return Need{sixthFormat, "raising the ground's level"}
	}
	if c.Level() == level.Fourth {
		return Need{fifthFormat, "raising the ground's level"}
	}
	if c.Part != nil && (c.Part.Long || c.Part.Packed) {
		return Need{fifthFormat, "a wide fleet"}
	}
	if c.Filing != nil {
		return Need{fifthFormat, "a change of a site's keys"}
	}
	if c.SendingAhead != nil {
		return Need{fifthFormat, "sending a build ahead"}
	}
	return Need{Format: fourthFormat}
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
