package cluster

import (
	"cmp"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/keeper"
	"lodestar/internal/cluster/order"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// A wiped controller runs its installed program, which may be below its site's level. It must hold the log, or the
// group could not go on, and must act on no app but its upgrade. So the other records are under keys that it never
// reads, and their commands are inside one that it skips. Its copy of them falls behind, which the next such
// command shows once it has been upgraded. It then drops them, and takes the leader's.

const (
	sealedPrefix = "sealed/"
	tallyKey     = "tally"
)

// logCommand is a command of the apps' log. With a Seal, its record is of Lodestar and has revision 0, which never applies.
type logCommand struct {
	app.Record
	Seal *seal `cbor:"820,keyasint,omitempty"`
}

type seal struct {
	// Record is nil in one that only has the controllers compare their tallies. Above the fourth level it is in Fifth.
	Record *app.Record `cbor:"1,keyasint,omitempty"`
	Fifth  *app.Record `cbor:"1000,keyasint,omitempty"`
	// Count is the proposer's tally, when it had applied the log up to Applied.
	Count   uint64 `cbor:"2,keyasint,omitempty"`
	Applied uint64 `cbor:"3,keyasint,omitempty"`
	// Level is the site's, if that is above the fourth, and Had that of the proposer's tally.
	Level level.Level `cbor:"1001,keyasint,omitempty"`
	Had   level.Level `cbor:"1002,keyasint,omitempty"`
}

// tally counts the sealed commands that a copy of the state has taken. Last is the index of the last.
type tally struct {
	Count uint64 `cbor:"1,keyasint,omitempty"`
	Last  uint64 `cbor:"2,keyasint,omitempty"`
	// Level is the highest of theirs. A program of the fourth counts a command whose record it cannot read, but stores no Level.
	Level level.Level `cbor:"1001,keyasint,omitempty"`
}

// agrees allows for the commands that were under way when one was proposed.
func (t tally) agrees(s seal) bool {
	return t.Level >= s.Had && (t.Count == s.Count || t.Count > s.Count && t.Last > s.Applied)
}

// sealer keeps the records of a controller's log from older programs.
type sealer struct {
	c *Controller
	// sealed is set once the state has a tally, and so has those records under sealedPrefix.
	sealed bool
	tally  tally
	// behind is set from when they were dropped until the leader's have come.
	behind bool
}

func (s *sealer) load(state disk.Reader) {
	stored, sealed := state.Get(tallyKey)
	*s = sealer{c: s.c, sealed: sealed}
	if sealed {
		s.tally = readOwn[tally](s.c, stored)
	}
}

// keyOf is where an app's record is stored.
func (s *sealer) keyOf(name string) string {
	if s.sealed && !message.Public(name) {
		return sealedPrefix + name
	}
	return appPrefix + name
}

func (s *sealer) inForce() bool { return s.sealed || keeper.Level(s.c.keeper).Hides() }

// command encodes a packed record, or with nil only the tally.
func (s *sealer) command(next *app.Record) []byte {
	if next != nil && (message.Public(next.App) || !s.inForce()) {
		return order.Encode(next)
	}
	sealed := seal{Record: next, Count: s.tally.Count, Applied: s.c.group.Status().Applied, Had: s.tally.Level}
	if site := max(keeper.Level(s.c.keeper), s.tally.Level); site > level.Hiding {
		sealed.Record, sealed.Fifth, sealed.Level = nil, next, site
	}
	return order.Encode(logCommand{Record: app.Record{App: spec.SelfApp}, Seal: &sealed})
}

// compare is for a leader that has taken office, heard of a raise, or met a controller that has just started.
func (s *sealer) compare() {
	if s.c.office.Established && s.inForce() {
		s.c.group.Propose(appsTag, s.command(nil), nil)
	}
}

// admit counts a sealed command, and returns its record if this copy of the state is the one that it was meant for.
func (s *sealer) admit(tx replica.Tx, index uint64, command seal) *app.Record {
	switch {
	case command.Level < s.tally.Level: // from a leader below the site's level, whose tally says nothing
		return nil
	case !s.tally.agrees(command):
		s.drop(tx)
		return nil
	}
	s.store(tx, tally{Count: s.tally.Count + 1, Last: index, Level: command.Level})
	return cmp.Or(command.Fifth, command.Record)
}

// countEpoch counts a sealed answer of the ground, which has no index.
func (s *sealer) countEpoch(tx replica.Tx) {
	next := s.tally
	next.Count++
	s.store(tx, next)
}

// store writes a tally. With the first, it moves the records that were stored before the site was raised.
func (s *sealer) store(tx replica.Tx, next tally) {
	s.tally = next
	tx.Set(tallyKey, order.Encode(next))
	if s.sealed {
		return
	}
	s.sealed = true
	for _, a := range s.c.sorted {
		if stored, ok := tx.Get(appPrefix + a.Name); ok && !message.Public(a.Name) {
			tx.Set(s.keyOf(a.Name), stored)
			tx.Delete(appPrefix + a.Name)
		}
	}
}

// drop leaves nothing that is out of date. If this controller must lead before it has a copy, the keepers and the ground have the rest.
func (s *sealer) drop(tx replica.Tx) {
	c := s.c
	s.store(tx, tally{})
	for _, a := range c.sorted {
		if !message.Public(a.Name) && a.Record.Revision > 0 {
			c.store(tx, a, &app.Record{App: a.Name})
			tx.Delete(s.keyOf(a.Name))
			c.touch(a)
		}
	}
	s.behind = true
	c.loop.Post(s.catchUp)
}

// catchUp follows each change in the group's status.
func (s *sealer) catchUp() {
	switch {
	case s.c.group.Status().Leading:
		s.behind = false
	case s.behind:
		s.c.group.CopyLeader()
	}
}

// canRecord is Office.CanRecord for one app, which keepers that run an older program may not be shown.
func canRecord(c *Controller, app string) bool {
	return c.office.CanRecord() && (message.Public(app) || len(keeper.TooManyOlder(c.keeper)) == 0)
}
