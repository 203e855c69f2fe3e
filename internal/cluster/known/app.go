// Package known is what a cluster knows to have happened: one value for each app,
// and one for the site.
//
// A value only grows. Copies merge in any order and any number of times, so an
// old disk is merely one that knows less. Nothing here does anything but compute.
package known

import (
	"cmp"
	"slices"

	"lodestar/internal/cluster/order"
	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// App is one app's value. What its pointers and slices reach is never changed.
type App struct {
	Begun   Begun   `cbor:"1,keyasint,omitzero"`
	Verdict Verdict `cbor:"2,keyasint,omitzero"`
	Settled Settled `cbor:"3,keyasint,omitzero"`
	// Purge is the last removal that deletes the app's data.
	Purge uint64 `cbor:"4,keyasint,omitempty"`
	// PurgedAt is when the last purge that the cluster saw begin did so.
	PurgedAt PurgedAt `cbor:"470,keyasint,omitzero"`
	// Over is a generation up to which no hook runs, or ever will.
	Over uint64 `cbor:"5,keyasint,omitempty"`
	// Claims are the attempts at hooks above Over, in order of ID.
	Claims []Claim `cbor:"6,keyasint,omitempty"`
	// Restart is the last request to restart the app.
	Restart uint64 `cbor:"7,keyasint,omitempty"`
	Homes   Homes  `cbor:"8,keyasint,omitzero"`
	Floor   Floor  `cbor:"9,keyasint,omitzero"`
	Run     Run    `cbor:"10,keyasint,omitzero"`
	Worked  Worked `cbor:"11,keyasint,omitzero"`
	// Shut is the newest intent that was seen paused without its gate, or that superseded one. No older gate opens, and no older copy of it begins.
	Shut Revision `cbor:"85,keyasint,omitzero"`
	// Staged lists, in order, the generations above Shut that will supersede an older gate when their time comes.
	Staged []uint64 `cbor:"86,keyasint,omitempty"`
	// Followers lists, in order, the clusters that may hold a ticket from this one.
	Followers []contact.Node `cbor:"87,keyasint,omitempty"`
	Probation Probation      `cbor:"300,keyasint,omitzero"`
}

// Shared is an equal value, whose usual versions are order.Version.Shared.
func (a App) Shared() App {
	a.Begun.Version, a.Verdict.Good, a.Verdict.Prior = a.Begun.Version.Shared(), a.Verdict.Good.Shared(), a.Verdict.Prior.Shared()
	return a
}

// PurgedAt dates a purge, in Unix milliseconds.
type PurgedAt struct {
	Generation uint64 `cbor:"1,keyasint"`
	Time       int64  `cbor:"2,keyasint"`
	// Before is set instead for one that may have run before the cluster lost its disks.
	Before int64 `cbor:"3,keyasint,omitempty"`
}

func (p PurgedAt) compare(o PurgedAt) int {
	return cmp.Or(cmp.Compare(p.Generation, o.Generation), cmp.Compare(p.Time, o.Time), cmp.Compare(p.Before, o.Before))
}

// Revision is one posting of an intent.
type Revision struct {
	Generation uint64 `cbor:"1,keyasint"`
	Revision   uint32 `cbor:"2,keyasint"`
}

// Compare orders revisions, oldest first.
func (r Revision) Compare(o Revision) int {
	return cmp.Or(cmp.Compare(r.Generation, o.Generation), cmp.Compare(r.Revision, o.Revision))
}

// Begun is the newest generation that has begun.
type Begun struct {
	Generation uint64       `cbor:"1,keyasint"`
	Intent     digest.Short `cbor:"2,keyasint,omitempty"`
	// Version is nil for a removal, and for a return to a good release where none is.
	Version  *order.Version `cbor:"3,keyasint,omitempty"`
	Required bool           `cbor:"4,keyasint,omitempty"`
	Rollback bool           `cbor:"5,keyasint,omitempty"`
	Remove   bool           `cbor:"6,keyasint,omitempty"`
	// Sum is set by Extend, and breaks ties.
	Sum digest.Short `cbor:"7,keyasint,omitempty"`
	// Former are the last few sets of sealed secrets of earlier generations, for logs to mask.
	Former []map[string][]byte `cbor:"8,keyasint,omitempty"`
	// Left has the Lineage of each version that earlier generations left unproven and unreverted.
	Left []digest.Short `cbor:"9,keyasint,omitempty"`
	// NeverGood is the last generation that was replaced on probation, or before any run of its scheduled job had succeeded.
	NeverGood uint64 `cbor:"130,keyasint,omitempty"`
	// Replaced is as the generation found it.
	Replaced Replaced `cbor:"800,keyasint,omitempty"`
	// Origins has the deploy that this generation returns to if it is a rollback, and the same for the last few that were good.
	Origins  map[uint64]uint64 `cbor:"131,keyasint,omitempty"`
	Restored Restored          `cbor:"260,keyasint,omitzero"`
	// Spared is the last good version in Kubernetes, if this generation removes it, and SparedProven the generation that proved it.
	Spared       *order.Version `cbor:"360,keyasint,omitempty"`
	SparedProven uint64         `cbor:"361,keyasint,omitempty"`
	// Rebound rises each time that the app's versions are given other releases of the Files that they use.
	Rebound message.Change `cbor:"410,keyasint,omitzero"`
	// Ties are its intent's.
	Ties message.Ties `cbor:"291,keyasint,omitzero"`
	// Pairing and Awaited are what is kept of earlier generations' ties.
	Pairing Pairing            `cbor:"490,keyasint,omitzero"`
	Awaited map[string]Awaited `cbor:"491,keyasint,omitempty"`
}

// Restored is a version that is good again, since the removal that followed it was called off in Kubernetes.
type Restored struct {
	Good   *order.Version `cbor:"1,keyasint"`
	Proven uint64         `cbor:"2,keyasint"`
	// Purge is the last one that it has outlived. App.Purge rises as a removal begins, and cannot fall.
	Purge uint64 `cbor:"3,keyasint,omitempty"`
}

// Purged reports whether a purge has ended the version that a generation proved.
func (r Restored) Purged(proven, purge uint64) bool {
	outlived := r.Good != nil && r.Proven == proven && r.Purge >= purge
	return proven <= purge && !outlived
}

// Verdict is the newest generation that has worked, failed or begun to remove the
// app, and what that left as the last good version.
type Verdict struct {
	Generation uint64 `cbor:"1,keyasint"`
	Failed     bool   `cbor:"2,keyasint,omitempty"`
	Note       string `cbor:"3,keyasint,omitempty"`
	// Good was proven by generation Proven. Prior was good before it.
	Good        *order.Version `cbor:"4,keyasint,omitempty"`
	Proven      uint64         `cbor:"5,keyasint,omitempty"`
	Prior       *order.Version `cbor:"6,keyasint,omitempty"`
	PriorProven uint64         `cbor:"7,keyasint,omitempty"`
	Sum         digest.Short   `cbor:"8,keyasint,omitempty"`
	// Reverted is the crew's word that a failure is to be held no longer.
	Reverted bool `cbor:"9,keyasint,omitempty"`
	// Origin is the deploy that Proven returned to, if the ground has had to say so.
	Origin uint64 `cbor:"131,keyasint,omitempty"`
	// Rebound is as in Begun.
	Rebound message.Change `cbor:"410,keyasint,omitzero"`
	// Cause goes with Failed.
	Cause message.Cause `cbor:"130,keyasint,omitempty"`
}

// Settled is the newest generation whose outcome is final, short of the crew's revert.
type Settled struct {
	Generation uint64        `cbor:"1,keyasint"`
	State      message.State `cbor:"2,keyasint,omitempty"`
	Intent     digest.Short  `cbor:"3,keyasint,omitempty"`
	// Held is a failure that leaves the instances as they are. It gives way once they have been reverted.
	Held bool `cbor:"4,keyasint,omitempty"`
	// Outcomes are those that the ground had yet to confirm. Without them it
	// would take a generation that ran for superseded.
	Outcomes []message.Outcome `cbor:"5,keyasint,omitempty"`
	Sum      digest.Short      `cbor:"6,keyasint,omitempty"`
	// Scheduled is when a job's schedule last came into force, and ScheduledBy the generation then.
	Scheduled   int64  `cbor:"7,keyasint,omitempty"`
	ScheduledBy uint64 `cbor:"8,keyasint,omitempty"`
	// CalledOff marks a removal that ended without being done, so that Begun.Spared is good again.
	CalledOff bool `cbor:"360,keyasint,omitempty"`
}

// Claim is one attempt at a hook. Only that start of that machine's agent may make it.
type Claim struct {
	ID          uint64     `cbor:"1,keyasint"`
	Generation  uint64     `cbor:"2,keyasint"`
	Machine     int        `cbor:"3,keyasint"`
	Incarnation uint64     `cbor:"4,keyasint"`
	State       ClaimState `cbor:"5,keyasint,omitempty"`
}

// ClaimState is what became of an attempt.
type ClaimState uint8

// The states. Their numbers are stored, and the higher one wins a merge.
const (
	// Open may be running.
	Open ClaimState = iota
	// Declined has not run, and never will.
	Declined
	// Spent is over, and may have run.
	Spent
)

// Worked is the machine on which a job last succeeded, and the first run of that version to do so there under that generation.
type Worked struct {
	Generation uint64 `cbor:"1,keyasint"`
	// Declared and Run are the latest scheduled run's. Once marks a job with no schedule, which came after that.
	Declared uint64 `cbor:"5,keyasint,omitempty"`
	Run      uint64 `cbor:"2,keyasint,omitempty"`
	Machine  int    `cbor:"3,keyasint"`
	Once     bool   `cbor:"4,keyasint,omitempty"`
	// Lineage is that of the version that succeeded.
	Lineage digest.Short `cbor:"130,keyasint,omitempty"`
}

// Compare orders them, oldest first.
func (w Worked) Compare(o Worked) int {
	return cmp.Or(cmp.Compare(w.Generation, o.Generation), cmp.Compare(w.Declared, o.Declared), cmp.Compare(w.Run, o.Run), oneIf(w.Once)-oneIf(o.Once), cmp.Compare(w.Machine, o.Machine), cmp.Compare(w.Lineage, o.Lineage))
}

// Floor bounds what the cluster may have done and then forgotten.
type Floor struct {
	// Generation may have begun, so nothing older starts, and no hook up to it runs.
	Generation uint64 `cbor:"1,keyasint,omitempty"`
	// Settled is known on the ground to have settled.
	Settled uint64 `cbor:"2,keyasint,omitempty"`
	// Hooks is a generation up to which no hook runs either. It bars no start.
	Hooks uint64 `cbor:"3,keyasint,omitempty"`
	// Failure is the outcome of Settled, or of an earlier one, if that failed. It must not pass when it begins again.
	Failure message.Outcome `cbor:"140,keyasint,omitzero"`
	Vacated Vacated         `cbor:"280,keyasint,omitzero"`
	// Attended is as in message.Floor.
	Attended int64 `cbor:"700,keyasint,omitempty"`
}

// Vacated is message.Floor.Vacated, Homes and Disks, as the ground gave them with an epoch.
type Vacated struct {
	Epoch uint64 `cbor:"1,keyasint"`
	// Machines is a message.Bitmap, in a form that can be compared.
	Machines string `cbor:"2,keyasint,omitempty"`
	Homes    int    `cbor:"3,keyasint,omitempty"`
	Disks    int    `cbor:"470,keyasint,omitempty"`
}

// Has reports whether a machine is listed.
func (u Vacated) Has(machine int) bool { return message.Bitmap(u.Machines).Has(machine) }

func (u Vacated) compare(o Vacated) int {
	return cmp.Or(cmp.Compare(u.Epoch, o.Epoch), cmp.Compare(u.Machines, o.Machines), cmp.Compare(u.Homes, o.Homes), cmp.Compare(u.Disks, o.Disks))
}

func (f Floor) merge(o Floor) Floor {
	failure := later(f.Failure, o.Failure, func(x, y message.Outcome) int {
		return cmp.Or(cmp.Compare(x.Generation, y.Generation), cmp.Compare(x.Cause, y.Cause), cmp.Compare(x.Note, y.Note))
	})
	return Floor{
		Generation: max(f.Generation, o.Generation), Settled: max(f.Settled, o.Settled), Hooks: max(f.Hooks, o.Hooks), Failure: failure,
		Vacated: later(f.Vacated, o.Vacated, Vacated.compare), Attended: max(f.Attended, o.Attended),
	}
}

// Bars reports whether a generation's hook may have run, and been forgotten.
func (f Floor) Bars(generation uint64) bool { return generation <= max(f.Generation, f.Hooks) }

func (b Begun) compare(o Begun) int {
	return orFuller(cmp.Or(cmp.Compare(b.Generation, o.Generation), cmp.Compare(b.Intent, o.Intent), b.Rebound.Compare(o.Rebound), cmp.Compare(b.Sum, o.Sum)), b, o)
}

func (v Verdict) rank(o Verdict) int {
	return cmp.Or(cmp.Compare(v.Generation, o.Generation), oneIf(v.Failed)-oneIf(o.Failed), v.Rebound.Compare(o.Rebound), oneIf(v.Reverted)-oneIf(o.Reverted))
}

func (v Verdict) compare(o Verdict) int {
	return orFuller(cmp.Or(v.rank(o), cmp.Compare(v.Sum, o.Sum)), v, o)
}

func (s Settled) rank(o Settled) int {
	return cmp.Or(cmp.Compare(s.Generation, o.Generation), oneIf(s.State == message.Failed)-oneIf(o.State == message.Failed), oneIf(o.Held)-oneIf(s.Held))
}

func (s Settled) compare(o Settled) int {
	return orFuller(cmp.Or(s.rank(o), cmp.Compare(s.Sum, o.Sum)), s, o)
}

// orFuller breaks a tie between copies with one Sum. A node that runs an older package stores
// a part again with its Sum, but without the fields that it does not know. That copy must lose.
func orFuller[T any](order int, x, y T) int {
	if order != 0 {
		return order
	}
	return wire.CompareCopies(x, y)
}

func oneIf(yes bool) int {
	if yes {
		return 1
	}
	return 0
}

func later[T any](x, y T, compare func(T, T) int) T {
	if compare(y, x) > 0 {
		return y
	}
	return x
}

func union[T cmp.Ordered](x, y []T) []T {
	both := slices.Concat(x, y)
	slices.Sort(both)
	return slices.Compact(both)
}

func sum(part any) digest.Short { return digest.Of(wire.Encode(part)).Short() }

// Merge returns all that either value knows.
func (a App) Merge(b App) App {
	merged := App{
		Begun: later(a.Begun, b.Begun, Begun.compare), Verdict: later(a.Verdict, b.Verdict, Verdict.compare), Settled: later(a.Settled, b.Settled, Settled.compare),
		Purge: max(a.Purge, b.Purge), Over: max(a.Over, b.Over), Restart: max(a.Restart, b.Restart), Homes: later(a.Homes, b.Homes, Homes.Compare),
		Run: a.Run.Merge(b.Run), Worked: later(a.Worked, b.Worked, Worked.Compare),
		Floor: a.Floor.merge(b.Floor), Probation: later(a.Probation, b.Probation, Probation.Compare),
		Shut: later(a.Shut, b.Shut, Revision.Compare), Followers: union(a.Followers, b.Followers), PurgedAt: later(a.PurgedAt, b.PurgedAt, PurgedAt.compare),
	}
	merged.Staged = slices.DeleteFunc(union(a.Staged, b.Staged), func(staged uint64) bool { return staged <= max(merged.Shut.Generation, merged.Begun.Generation) })
	claims := slices.DeleteFunc(slices.Concat(a.Claims, b.Claims), func(c Claim) bool { return c.Generation <= merged.Over })
	slices.SortFunc(claims, func(x, y Claim) int { return cmp.Or(cmp.Compare(x.ID, y.ID), cmp.Compare(y.State, x.State)) })
	merged.Claims = slices.CompactFunc(claims, func(x, y Claim) bool { return x.ID == y.ID })
	return merged
}

// Equal reports whether two values know the same.
func (a App) Equal(b App) bool {
	return a.Begun.compare(b.Begun) == 0 && a.Verdict.compare(b.Verdict) == 0 && a.Settled.compare(b.Settled) == 0 &&
		a.Probation.Compare(b.Probation) == 0 && a.PurgedAt == b.PurgedAt &&
		a.Homes.Compare(b.Homes) == 0 && slices.Equal(a.Claims, b.Claims) && slices.Equal(a.Staged, b.Staged) && slices.Equal(a.Followers, b.Followers) &&
		a.Purge == b.Purge && a.Over == b.Over && a.Restart == b.Restart && a.Floor == b.Floor && a.Shut == b.Shut && a.Run == b.Run && a.Worked == b.Worked
}

// Extend adds decisions to a value. Unlike Merge, it lets no tie displace what is known.
func (a App) Extend(news App) App {
	if cmp.Or(cmp.Compare(news.Begun.Generation, a.Begun.Generation), news.Begun.Rebound.Compare(a.Begun.Rebound)) > 0 {
		news.Begun.Sum = sum(news.Begun)
	} else {
		news.Begun = Begun{}
	}
	if news.Verdict.rank(a.Verdict) > 0 {
		news.Verdict.Sum = sum(news.Verdict)
	} else {
		news.Verdict = Verdict{}
	}
	if news.Settled.rank(a.Settled) > 0 {
		news.Settled.Sum = sum(news.Settled)
	} else {
		news.Settled = Settled{}
	}
	return a.Merge(news)
}

// Tidy drops the claims that no longer matter. Call it only on a recorded value:
// any other may lack a claim whose hook is running, which Over would then hide.
func (a App) Tidy() App {
	if len(a.Claims) == 0 || len(a.OpenClaims()) > 0 {
		return a
	}
	return a.Merge(App{Over: a.Begun.Generation - uint64(oneIf(!a.HookOver()))})
}
