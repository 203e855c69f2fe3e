package upgrade

import (
	"bytes"
	"errors"
	"path/filepath"
	"slices"
	"time"

	"lodestar/internal/depot"
	"lodestar/internal/digest"
	"lodestar/internal/loop"
	"lodestar/internal/message"
	"lodestar/internal/patch"
	"lodestar/internal/spec"
	"lodestar/internal/wire"
)

const (
	courseFile = "course"
	// workingCopies are the two unpacked programs of a trial, and one release being built.
	workingCopies = 3
	// repeatAfter tells the ground that nothing has changed.
	repeatAfter = time.Hour
)

// Custodian is the part of a relay's custody.Node that its upgrades use.
type Custodian interface {
	Handle(kind message.Kind, receive func(notice message.Notice, done func()))
	Now() time.Time
	Reserve(space int64) bool
	SetStatus(body []byte)
}

// Relay takes the ground's intents for a relay's own program, and reports on
// them. It is used on the loop.
type Relay struct {
	depot.Cluster
	// Needed lists the releases that the relay's intake must have kept.
	Needed func() []digest.Sum

	loop    loop.Loop
	keeper  *Keeper
	node    Custodian
	version string

	course Course
	// stored is the course as it is on disk, and unconfirmed the intents since.
	stored      []byte
	unconfirmed []func()
	retained    []digest.Sum
	told        []byte
	toldAt      time.Duration
}

// NewRelay returns the depot to give to the relay's intake.
func NewRelay(l loop.Loop, keeper *Keeper, node Custodian, store depot.Cluster, version string) (_ *Relay, err error) {
	r := &Relay{Cluster: store, loop: l, keeper: keeper, node: node, version: version}
	if r.course, err = load[Course](r.path()); err != nil {
		return nil, err
	}
	r.stored = wire.Encode(r.course)
	// The node has checked the ground's signature, and whom the notice is for.
	node.Handle(message.KindIntent, func(notice message.Notice, done func()) {
		if intent, err := wire.Decode[message.Intent](notice.Body); err == nil && intent.App == spec.SelfApp && !keeper.passed(intent.Generation) {
			r.course.Accept(intent)
		}
		r.unconfirmed = append(r.unconfirmed, done)
	})
	return r, nil
}

func (r *Relay) path() string { return filepath.Join(r.keeper.dir, courseFile) }

// Step moves the course on. It gives the program to run, once that is on disk
// and has room.
func (r *Relay) Step() (Want, bool) {
	r.course.Step(r.node.Now().Unix(), r.Has, []Member{{Name: "the relay", Status: r.keeper.running()}})
	room := r.reserve()
	if encoded := wire.Encode(r.course); !bytes.Equal(encoded, r.stored) && len(r.course.Report(nil).Apps) > 0 {
		if err := save(r.path(), r.course); err != nil {
			r.loop.Log().Warn("cannot note an upgrade's progress", "error", err)
			return Want{}, false
		}
		r.stored = encoded
	}
	for _, done := range r.unconfirmed {
		done()
	}
	r.unconfirmed = nil
	r.report()
	want, ok := r.course.Want()
	return want, ok && room
}

// kept follows the cluster's rule, on which the ground bases its patches.
func (r *Relay) kept() []digest.Sum {
	kept, intents := r.Needed(), r.course.Intents()
	for _, intent := range intents {
		kept = append(kept, intent.Release)
	}
	for _, release := range r.Releases() {
		if slices.Contains(intents[len(intents)-1].Keep, release.Short()) {
			kept = append(kept, release)
		}
	}
	slices.SortFunc(kept, digest.Sum.Compare)
	return slices.DeleteFunc(slices.Compact(kept), digest.Sum.IsZero)
}

// size is that of the largest release that the ground has named.
func (r *Relay) size() (size int64) {
	for _, intent := range r.course.Intents() {
		size = max(size, intent.Size)
	}
	return size
}

// reserve counts the programs against the relay's storage.
func (r *Relay) reserve() bool {
	copies := max(len(r.kept()), len(r.Releases())) + workingCopies
	return r.node.Reserve(r.size() * int64(copies))
}

// Apply builds a release only in storage that is set aside for it.
func (r *Relay) Apply(named message.Patch, read depot.PieceReader, done func(error)) {
	if r.size() > 0 && r.reserve() {
		r.Cluster.Apply(named, read, done)
		return
	}
	r.loop.Post(func() { done(errors.New("no storage is set aside for the release yet")) })
}

func (r *Relay) report() {
	kept := r.kept()
	if all := slices.Concat(kept, r.Releases()); r.retained == nil || !slices.Equal(all, r.retained) {
		r.retained = append([]digest.Sum{}, all...)
		r.Retain(kept)
	}
	report := r.course.Report(slices.DeleteFunc(slices.Clone(kept), func(release digest.Sum) bool { return !r.Has(release) }))
	report.Damage = slices.DeleteFunc(slices.Clone(r.Damaged()), func(d message.Damage) bool { return !slices.Contains(kept, d.Release) })
	report.Version, report.PatchFormat = r.version, patch.Version
	if body := wire.Encode(report); !bytes.Equal(body, r.told) || r.loop.Elapsed()-r.toldAt > repeatAfter {
		r.told, r.toldAt = body, r.loop.Elapsed()
		r.node.SetStatus(body)
	}
}
