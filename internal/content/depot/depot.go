// Package depot is the seam between protocol logic and the bytes of releases.
//
// Methods are called on the node's loop and return at once, and callbacks run
// on the loop. Real depots work on chunk stores and fetch from the site's other
// members; the simulator's know only sizes.
package depot

import (
	"errors"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/patch/guess/makeup"
	"lodestar/internal/content/patch/version"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
)

// Holder holds one process's releases.
type Holder interface {
	// Has reports whether a release is whole and durable here.
	Has(release digest.Sum) bool
	// Releases lists those that Has, in order of id.
	Releases() []digest.Sum
	// Fetch makes a release whole here from the site's other members, taking
	// only the chunks that are missing or damaged. It fails if those that can
	// be reached lack some.
	Fetch(release digest.Sum, done func(error))
	// Damaged lists the releases that scrubbing or use found no longer whole.
	Damaged() []message.Damage
	// Watch registers a callback for any change in Releases or Damaged.
	Watch(changed func())
}

// Depot is a Holder whose node knows at all times what it needs.
type Depot interface {
	Holder
	// Retain lets every release that is not listed be collected, except one
	// in use. Nothing is collected before the first call.
	Retain(releases []digest.Sum)
}

// ErrAbsent is wrapped by a failure to get what no member within reach has.
// Any other failure may pass, and is worth trying again.
var ErrAbsent = errors.New("no member within reach has it")

// ErrUnheard is wrapped beside ErrAbsent if a replica did not answer, and so may have it.
var ErrUnheard = errors.New("a replica did not answer")

// Order asks for a patch.
type Order struct {
	Target digest.Sum
	// Base is the same app's release to start from, or zero.
	Base digest.Sum
	// Others are releases of other apps that the patch may also draw on.
	Others []digest.Sum
	// Related are those of Others that are searched for files like the target's, at an effort that searches.
	Related []digest.Sum
	// Repair, if not empty, asks for just these chunks of Target.
	Repair []uint32
	// Plain asks for whole chunks, which every version of Lodestar can apply.
	Plain bool
	// Format is the newest patch format that the cluster reads. Zero means the newest that there is.
	Format version.Number
	// KeyFor, unless it is nil, gives the key to encrypt the patch with, from the
	// id that it has in the clear. The key must follow from the bytes and not from
	// the order: two builds of one order can differ, and must not share a key.
	KeyFor func(plain digest.Sum) message.PatchKey
	Effort Effort
	// Urgent pauses the other builds on the same computers.
	Urgent bool
	// Builder is the address of the computer that is to make the patch, or empty for this one.
	Builder string
	// Checker is the address of another builder, which is to check the patch in this replica's place. The replica
	// checks it after all if that one does not pass it, or if it has become urgent.
	Checker string
	// Made, unless it is nil, is called on the loop once Builder has no more to do. The check may go on.
	Made func()
	// Begun, unless it is nil, has a large patch cut into parts, for which the order needs a KeyFor. It is
	// called on the loop with the patch so far, as parts are checked and stored. The last comes only with Built.
	Begun func(message.Patch)
}

// Mark tells an order's releases from those of others.
func (o Order) Mark() uint64 { return uint64(o.Target.Short()) ^ uint64(o.Base.Short())>>1 }

// ErrBuilder is wrapped by the failure of an order's Builder, or of the patch that it made.
var ErrBuilder = errors.New("the builder failed")

// Job is a build that has begun. Its methods are harmless once it has ended.
type Job interface {
	// Hurry makes it urgent.
	Hurry()
	// Cancel has it end soon, most likely with an error.
	Cancel()
}

// Computer is what one has for making patches. It is zero for one that cannot be reached.
type Computer struct {
	Cores  int   `cbor:"1,keyasint"`
	Memory int64 `cbor:"2,keyasint"`
	// Checks is set by a builder that can check another's patches.
	Checks bool `cbor:"3,keyasint,omitempty"`
	// Begun has the Mark of the last few patches that it has begun and not finished. It keeps their finished parts.
	Begun [8]uint64 `cbor:"4,keyasint,omitzero"`
}

// Likeness is what a target has in common with other apps' releases, beyond whole chunks.
type Likeness struct {
	Related []digest.Sum
	// Share is the part of its new bytes that resemble theirs.
	Share float64
}

// Effort is how much time, at both ends, a build may trade for bytes.
type Effort uint8

// The efforts, from the slowest.
const (
	Best Effort = iota
	Quick
	Fast
	// Rough predicts addresses, and leaves the rest to zstd.
	Rough
	// Raw opens no archive and predicts nothing.
	Raw
)

func (e Effort) String() string { return [...]string{"best", "quick", "fast", "rough", "raw"}[e] }

// Searches reports whether the effort makes use of Order.Related.
func (e Effort) Searches() bool { return e == Best || e == Quick || e == Rough }

// Estimate is about what a patch will take. Its times are fleet time.
type Estimate struct {
	Bytes int64
	// Make includes the check, on a computer that has nothing else to do. Processor is the same for all its cores together.
	Make, Processor, Apply time.Duration
	// Apply is on UsualCores. Width is how many cores it can keep busy, or zero if more make no difference.
	Width float64
}

// UsualCores is what a site is taken to decode with, unless it says otherwise.
const UsualCores = 2

// ApplyOn is Apply at a site that decodes with so many cores. Zero stands for UsualCores.
func (e Estimate) ApplyOn(cores int) time.Duration {
	if cores <= 0 || e.Width < 1 {
		return e.Apply
	}
	return time.Duration(float64(e.Apply) * min(e.Width, UsualCores) / min(e.Width, float64(cores)))
}

// Built is a stored patch.
type Built struct {
	message.Patch
	// Hurried is set if Best would make it smaller.
	Hurried bool
	// Largest are the files that cost the most, in order.
	Largest []Cost
	// CheckerFault says what was wrong with the order's Checker, if it did not pass this good patch.
	CheckerFault string
}

// Cost is about what one file adds to a patch.
type Cost struct {
	Path  string `cbor:"1,keyasint"`
	Bytes int64  `cbor:"2,keyasint"`
	// Why says what kept it from costing less, if anything did.
	Why string `cbor:"3,keyasint,omitempty"`
}

// Measured is a release against some bases.
type Measured struct {
	// Size is the length of its distinct chunks, and Added of those that each base lacks.
	Size  int64
	Added []int64
	// Guesses are of the patch from each base. Largest is for the nearest one.
	Guesses []int64
	Largest []Cost
	// Makeups are of the change from each base, if they are known.
	Makeups []makeup.Shares
}

// Work is what is known of a patch before it is made.
type Work struct {
	// Changed is the length of the chunks that its bases lack, and Guess about its own.
	Changed, Guess int64
	// Alike is the Likeness.Share of an order's Related.
	Alike  float64
	Makeup makeup.Shares
	// Size is that of the whole release, or zero if it is not known.
	Size int64
}

// Then is the work of one patch that stands for two in a row, to a release of some size.
func (w Work) Then(next Work, size int64) Work {
	sum := Work{Changed: min(w.Changed+next.Changed, size), Guess: min(w.Guess+next.Guess, size), Size: size}
	if w.Makeup != (makeup.Shares{}) || next.Makeup != (makeup.Shares{}) {
		sum.Makeup = w.Parts().Add(next.Parts()).Shares()
	}
	return sum
}

// Parts divides it by Makeup.
func (w Work) Parts() makeup.Parts {
	return w.Makeup.Of(makeup.Part{Changed: w.Changed, Guess: w.Guess})
}

// Whole is the work of a first install of some size, going by that of an upgrade to it.
func (w Work) Whole(size int64) Work {
	// About this much is left of each kind.
	left := [...]float64{makeup.Plain: 0.2, makeup.Archives: 0.7, makeup.Floats: 0.84, makeup.Random: 1}
	parts, whole := w.Makeup.Of(makeup.Part{Changed: size}), Work{Changed: size, Size: size}
	for kind := range parts {
		parts[kind].Guess = int64(left[kind] * float64(parts[kind].Changed))
		whole.Guess += parts[kind].Guess
	}
	whole.Guess = max(whole.Guess, w.Guess)
	if w.Makeup != (makeup.Shares{}) {
		whole.Makeup = parts.Shares()
	}
	return whole
}

// Scaled is the guess for a base that lacks added bytes, given that of a nearer one.
func (w Work) Scaled(added int64) int64 {
	return min(int64(float64(w.Guess)*float64(added)/float64(w.Changed)), w.Guess+max(0, added-w.Changed))
}

// Room is a disk's, in bytes.
type Room struct{ Free, Size int64 }

// Reserve is what is held back for urgent work: room for the largest release
// and its patch, and for the ledger, but no more than a tenth of the disk.
func (r Room) Reserve(largest int64) int64 { return min(r.Size/10, 2*largest+256<<20) }

// Grace is how long, by the wall clock, a release that was uploaded or secured
// stays in use, so that an intent can name it.
const Grace = 10 * time.Minute

// Ground is a ground replica's depot.
type Ground interface {
	Holder
	Labeller
	// Apply is that of Cluster, for the patch of a crate.
	Apply(patch message.Patch, read PieceReader, done func(error))
	// Collect begins a collection. finish deletes the releases that are not
	// wanted, except those that have been in use at any time since Collect. So a
	// list that is read after Collect has every intent that Grace covered.
	Collect() (finish func(wanted []digest.Sum))
	// OnSurplus registers the callback that asks for a collection: a release that
	// the last one did not want is no longer in use, or has just been deleted.
	OnSurplus(collect func())
	// Secure makes a release whole and durable here and on at least one other
	// replica, and then keeps it for Grace.
	Secure(release digest.Sum, done func(error))
	// Measure compares a release with some bases. An absent or zero base lacks all of it.
	Measure(release digest.Sum, bases []digest.Sum, done func(Measured, error))
	// Compare gives only Measured.Added, for which it reads no chunks. A release that no replica within reach has is as far as can be.
	Compare(release digest.Sum, bases []digest.Sum, done func(added []int64))
	// Build makes a patch, applies it to check it, and stores it durably. It
	// first fetches any release that it lacks. It begins at once.
	Build(order Order, done func(Built, error)) Job
	// Liken finds an order's Related. It finds none if it fails.
	Liken(order Order, done func(Likeness))
	// Room is that of the disk which holds the depot.
	Room() Room
	// Disown ends the time for which an upload is kept, since no intent will name it.
	Disown(release digest.Sum)
	// MakeRoom has every replica free what the uploads that broke off have left, but for those of some releases.
	MakeRoom(spared []digest.Sum, done func())
	// Computer is this replica's.
	Computer() Computer
	// WatchBuilders says what each of some builders has, and again whenever that changes. It replaces the last call.
	WatchBuilders(addresses []string, tell func(address string, has Computer))
	// Estimate says what an order would take at its effort.
	Estimate(order Order, work Work) Estimate
	// Piece reads one piece of a stored patch. It is false if the patch is
	// absent, or was found damaged and dropped.
	Piece(patch digest.Sum, index int) (message.Piece, bool)
	// HasPatch reports whether a patch is stored here.
	HasPatch(patch digest.Sum) bool
	// FetchPatch copies a patch from another replica.
	FetchPatch(patch digest.Sum, done func(error))
	// RetainPatches lets every patch that is not listed be collected, except
	// one just built.
	RetainPatches(patches []digest.Sum)
}

// PieceReader returns the Data of one piece. It may be called off the loop.
type PieceReader func(index int) ([]byte, bool)

// Decrypted reads the same pieces in the clear.
func (read PieceReader) Decrypted(key message.PatchKey) PieceReader {
	return func(index int) ([]byte, bool) {
		data, ok := read(index)
		return key.Crypt(index, data), ok
	}
}

// ErrBadPatch is returned by Apply for a patch that will never apply here,
// although its pieces and bases are whole.
var ErrBadPatch = errors.New("the patch does not apply")

// ErrNoScratch is returned by Apply if a disk that has room was filled by what the
// patch inflates on the way. No quota counts that, and whole chunks need none.
var ErrNoScratch = errors.New("the patch needs more temporary space than the disk has")

// Abandoner is a Cluster that can leave a patch to another controller.
type Abandoner interface {
	// Abandon has the applying of any patch that leads to a release end soon, most likely with ErrAbandoned.
	Abandon(release digest.Short)
}

// ErrAbandoned follows Abandon, and says nothing of the patch.
var ErrAbandoned = errors.New("the patch was left to another controller")

// Forgetter is a Ground that spares a new patch for a while, until the catalogue can name it.
type Forgetter interface {
	// ForgetPatch says that the catalogue has named a patch and dropped it, so the next RetainPatches need not spare it.
	ForgetPatch(patch digest.Sum)
}

// Hurrier is a depot whose work on different releases competes for a machine.
type Hurrier interface {
	// Hurry puts work on a release ahead of all other, for some minutes: applying
	// its patch, and fetching it and laying it out, here and on the members that get it from here.
	Hurry(release digest.Short)
}

// RoomJudge is a Hurrier that keeps a reserve of its disk for the releases that are hurried.
type RoomJudge interface {
	Hurrier
	IsUrgent(release digest.Short) bool
}

// Overlapper is a Cluster that can begin on a patch before its last piece is here.
type Overlapper interface {
	// ApplyArriving is Apply with a reader that may have a piece only later. It fails if one is long in coming.
	// A patch with More ends at its first empty piece.
	ApplyArriving(patch message.Patch, read PieceReader, done func(error))
}

// Lent is an agent's depot that is a controller's too, and so is bound by the cluster's quota.
type Lent interface{ Lent() }

// Expecter is an agent's depot that can fetch a release while a controller is still building it.
type Expecter interface {
	// Expect begins that, and only makes a later Fetch quicker. What it brings is deleted if none follows.
	Expect(release digest.Sum, controller lan.Peer)
}

// Cluster is a controller's depot.
type Cluster interface {
	Depot
	// Apply builds a patch's target and makes it durable. If a base proves
	// damaged, it fails and Damaged lists that base. It may end early, and
	// succeed, if the target is fetched meanwhile.
	Apply(patch message.Patch, read PieceReader, done func(error))
}
