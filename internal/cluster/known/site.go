package known

import (
	"cmp"
	"slices"

	"lodestar/internal/content/digest"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
)

// Site is the value that belongs to no app.
type Site struct {
	// Rosters are those that count, oldest first: the last that is done, and all
	// later ones. Rival proposals therefore need no election.
	Rosters  []Roster `cbor:"1,keyasint,omitempty"`
	Log      Position `cbor:"2,keyasint,omitzero"`
	Controls Controls `cbor:"3,keyasint,omitzero"`
	Size     Size     `cbor:"4,keyasint,omitzero"`
	// Request is the last of the ground's that may have been done and forgotten.
	Request  uint64           `cbor:"5,keyasint,omitempty"`
	Override message.Override `cbor:"6,keyasint,omitzero"`
	Voters   Voters           `cbor:"7,keyasint,omitzero"`
	Doubt    Doubt            `cbor:"8,keyasint,omitzero"`
	// Declared is where a keeper stores Value.Declared. The ground's declarations bear its epochs.
	Declared    uint64      `cbor:"20,keyasint,omitempty"`
	Declaration Declaration `cbor:"21,keyasint,omitzero"`
	Losses      Losses      `cbor:"22,keyasint,omitempty"`
	Deeds       Deeds       `cbor:"620,keyasint,omitempty"`
	// Heard is the last change to the controls that an answer from the ground knew of. No older word of a hold is news.
	Heard   message.Change `cbor:"621,keyasint,omitzero"`
	Brought Brought        `cbor:"622,keyasint,omitempty"`
	// Calendar is the ground's latest.
	Calendar message.Calendar `cbor:"430,keyasint,omitzero"`
	Crates   Newest           `cbor:"471,keyasint,omitempty"`
}

// Doubt is the last override that may have given up the record of a hook. No hook
// runs until the ground has said which generations the missing keepers can have had, or they have returned.
type Doubt struct {
	// Time is the override's.
	Time int64 `cbor:"1,keyasint"`
	// Nonce is drawn at the override, so any answer that repeats it was made later.
	Nonce uint64 `cbor:"2,keyasint"`
	// Answered is set once the answer's floors are recorded, or all that those keepers knew.
	Answered bool `cbor:"3,keyasint,omitempty"`
	// WentBack is set if there was no override, and the keepers themselves have forgotten. Only the ground can answer then.
	WentBack bool `cbor:"4,keyasint,omitempty"`
	// Unbounded is set if nothing that the site has heard rules out a newer generation than it remembers.
	Unbounded bool `cbor:"620,keyasint,omitempty"`
	// Waived is set once the crew has chosen to start apps all the same.
	Waived bool `cbor:"621,keyasint,omitempty"`
	// Until is the answer's Time. The override was no later, whatever the clock that dated it.
	Until int64 `cbor:"810,keyasint,omitempty"`
	// Program is the highest level of the program that opened it. Those below the fourth leave it out.
	Program level.Level `cbor:"811,keyasint,omitempty"`
}

// BarsStarts reports whether nothing may begin or start, hook or not.
func (d Doubt) BarsStarts() bool { return d.Open() && d.Unbounded && !d.Waived }

// Open reports whether the ground's answer is still owed.
func (d Doubt) Open() bool { return d.Nonce != 0 && !d.Answered }

func (d Doubt) compare(o Doubt) int {
	return cmp.Or(cmp.Compare(d.Time, o.Time), cmp.Compare(d.Nonce, o.Nonce), oneIf(d.Answered)-oneIf(o.Answered), oneIf(d.WentBack)-oneIf(o.WentBack),
		oneIf(d.Waived)-oneIf(o.Waived), oneIf(d.Unbounded)-oneIf(o.Unbounded), cmp.Compare(d.Until, o.Until), cmp.Compare(d.Program, o.Program))
}

// Position is how far the controllers' log has been seen to come. A log that
// is short of it has gone back.
type Position struct {
	Epoch uint64 `cbor:"1,keyasint,omitempty"`
	Term  uint64 `cbor:"2,keyasint,omitempty"`
	Index uint64 `cbor:"3,keyasint,omitempty"`
}

// Merge returns the furthest that either has come.
func (p Position) Merge(other Position) Position {
	switch {
	case other.Epoch > p.Epoch:
		return other
	case other.Epoch < p.Epoch:
		return p
	}
	return Position{Epoch: p.Epoch, Term: max(p.Term, other.Term), Index: max(p.Index, other.Index)}
}

// Controls is what people have asked of the cluster as a whole.
type Controls struct {
	// Epoch, and then Revision, order the changes.
	Epoch    uint64 `cbor:"5,keyasint,omitempty"`
	Revision uint64 `cbor:"1,keyasint,omitempty"`
	// Holds maps an app, or "" for all, to the crew's reason.
	Holds  map[string]string `cbor:"2,keyasint,omitempty"`
	Duties map[int]Duty      `cbor:"3,keyasint,omitempty"`
	Sum    digest.Short      `cbor:"4,keyasint,omitempty"`
	// Recalled marks the ground's copy. It lacks the duties' requests, and may lack
	// the reasons, so a node's own copy of the same change outranks it.
	Recalled bool `cbor:"6,keyasint,omitempty"`
	// Dates is nil if the last change was not made by Revise, or release 3.0 has stored it.
	Dates *Dates `cbor:"620,keyasint,omitempty"`
}

// Duty is the last word on one machine.
type Duty struct {
	Machine int            `cbor:"1,keyasint"`
	Action  message.Action `cbor:"2,keyasint"`
	// Request orders the ground's words, which may arrive in any order. It is
	// 0 in the crew's, which always count.
	Request uint64 `cbor:"3,keyasint,omitempty"`
	// Overtaken, unless 0, is the first request that may still count though it is older. Only drains came after it.
	Overtaken uint64 `cbor:"4,keyasint,omitempty"`
	// MayRun is as in message.Request.
	MayRun bool `cbor:"620,keyasint,omitempty"`
}

// Revise returns the controls that follow these, and owns the maps. Each epoch has
// revisions of its own, since a node that is away may hold one that the keepers have lost. So
// has each term: a leader that is cut off may store changes that nobody confirms, and they must
// not outrank its successor's when it returns.
func (d Controls) Revise(epoch, term uint64, holds map[string]string, duties map[int]Duty) Controls {
	const revisionsPerTerm = 1 << 16
	next := Controls{Epoch: max(d.Epoch, epoch), Revision: term*revisionsPerTerm + 1, Holds: holds, Duties: duties}
	if next.Epoch == d.Epoch {
		next.Revision = max(next.Revision, d.Revision+1)
	}
	next.Dates = d.datesOf(next)
	next.Sum = sum(next)
	return next
}

// Recall is the controls as the ground last heard of them. If it lacks their last
// change, they count only where no node remembers any.
func Recall(last message.Change, holds map[string]string, duties map[int]Duty) (recalled Controls) {
	if last.Revision > 0 || len(holds)+len(duties) > 0 {
		recalled = Controls{Epoch: last.Epoch, Revision: last.Revision, Holds: holds, Duties: duties, Recalled: last.Revision > 0}
		recalled.Sum = sum(recalled)
	}
	return recalled
}

// Change names their last change.
func (d Controls) Change() message.Change {
	return message.Change{Epoch: d.Epoch, Revision: d.Revision}
}

func (d Controls) compare(o Controls) int {
	return orFuller(cmp.Or(d.Change().Compare(o.Change()), oneIf(o.Recalled)-oneIf(d.Recalled), cmp.Compare(d.Sum, o.Sum)), d, o)
}

// Size is how many machines one of the ground's charters gives the cluster.
type Size struct {
	Charter  uint64 `cbor:"1,keyasint"`
	Machines int    `cbor:"2,keyasint"`
}

func (s Size) compare(o Size) int {
	return cmp.Or(cmp.Compare(s.Charter, o.Charter), cmp.Compare(s.Machines, o.Machines))
}

// Merge returns all that either value knows.
func (s Site) Merge(o Site) Site {
	rosters := slices.Concat(s.Rosters, o.Rosters)
	slices.SortFunc(rosters, func(x, y Roster) int { return cmp.Or(x.Compare(y), oneIf(y.Done)-oneIf(x.Done)) })
	rosters = slices.CompactFunc(rosters, func(x, y Roster) bool { return x.Compare(y) == 0 })
	for at, roster := range slices.Backward(rosters) {
		if roster.Done {
			rosters = rosters[at:]
			break
		}
	}
	if cmp.Or(cmp.Compare(o.Override.Time, s.Override.Time), cmp.Compare(o.Override.Reason, s.Override.Reason)) > 0 {
		s.Override = o.Override
	}
	return Site{
		Rosters: rosters, Log: s.Log.Merge(o.Log), Controls: later(s.Controls, o.Controls, Controls.compare), Size: later(s.Size, o.Size, Size.compare),
		Request: max(s.Request, o.Request), Override: s.Override, Voters: later(s.Voters, o.Voters, Voters.compare), Doubt: later(s.Doubt, o.Doubt, Doubt.compare),
		Declared: max(s.Declared, o.Declared), Declaration: later(s.Declaration, o.Declaration, Declaration.compare), Losses: s.Losses.Merge(o.Losses),
		Crates: s.Crates.Merge(o.Crates), Brought: s.Brought.Merge(o.Brought),
		Calendar: s.Calendar.Merge(o.Calendar), Deeds: s.Deeds.Merge(o.Deeds), Heard: later(s.Heard, o.Heard, message.Change.Compare),
	}
}

// Equal reports whether two values know the same.
func (s Site) Equal(o Site) bool {
	plain := func(s Site) [8]any {
		return [...]any{s.Log, s.Size, s.Request, s.Override, s.Doubt, s.Declared, s.Declaration, s.Calendar.Version}
	}
	return plain(s) == plain(o) && s.SameMembers(o) && s.Controls.compare(o.Controls) == 0 && slices.Equal(s.Brought, o.Brought) &&
		s.Calendar.Lost == o.Calendar.Lost && slices.Equal(s.Calendar.Freezes, o.Calendar.Freezes) && slices.Equal(s.Losses, o.Losses) && slices.Equal(s.Deeds, o.Deeds) && s.Heard == o.Heard && slices.Equal(s.Crates, o.Crates)
}

// SameMembers reports whether both have the same voters and rosters.
func (s Site) SameMembers(o Site) bool {
	return s.Voters == o.Voters && slices.EqualFunc(s.Rosters, o.Rosters, func(x, y Roster) bool { return x.Compare(y) == 0 && x.Done == y.Done })
}

// Keeps reports whether a node is in any roster that counts.
func (s Site) Keeps(node lan.Peer) bool {
	return slices.ContainsFunc(s.Rosters, func(r Roster) bool { return r.Has(node) })
}

// Newest is the last roster, or the zero Roster if there is none.
func (s Site) Newest() Roster {
	if len(s.Rosters) == 0 {
		return Roster{}
	}
	return s.Rosters[len(s.Rosters)-1]
}
