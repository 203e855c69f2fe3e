package upgrade

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/patch"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

const (
	// workingCopies are the two unpacked programs of a trial, and one release being built.
	workingCopies = 3
	// repeatAfter tells the ground that nothing has changed.
	repeatAfter = time.Hour
)

// Custodian is the part of a relay's custody.Node that its upgrades use.
type Custodian interface {
	Handle(kind message.Kind, receive func(notice message.Notice, done func()))
	Charter() message.Charter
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

	loop     loop.Loop
	upgrader *Upgrader
	node     Custodian
	version  string
	// Keys counts the signing keys that the relay holds.
	Keys uint32
	// Copy, if set, gives the address of a second computer with the relay's identity, or nothing.
	Copy func() string

	progress Progress
	// nonce is drawn at each start, and reported until the ground has answered it.
	nonce uint64
	// stored is the progress as it is on disk, and unconfirmed the intents since.
	stored      []byte
	unconfirmed []func()
	retained    []digest.Sum
	told        []byte
	toldAt      time.Duration
}

// NewRelay returns the depot to give to the relay's intake.
func NewRelay(l loop.Loop, upgrader *Upgrader, node Custodian, store depot.Cluster, version string) (_ *Relay, err error) {
	r := &Relay{Cluster: store, loop: l, upgrader: upgrader, node: node, version: version}
	if r.progress, err = load[Progress](upgrader.disk, progressFile); err != nil {
		return nil, err
	}
	r.stored, r.nonce = wire.Encode(r.progress), l.Rand().Uint64()|1
	node.Handle(message.KindEpoch, r.remind)
	// The node has checked the ground's signature, and whom the notice is for.
	node.Handle(message.KindIntent, func(notice message.Notice, done func()) {
		if intent, err := wire.Decode[message.Intent](notice.Body); err == nil && intent.App == spec.SelfApp && !upgrader.passed(intent.Generation) {
			r.progress.Accept(intent)
		}
		r.unconfirmed = append(r.unconfirmed, done)
	})
	return r, nil
}

// remind takes the ground's answer. Only the nonce shows that it is no replay.
func (r *Relay) remind(notice message.Notice, done func()) {
	if answer, err := wire.Decode[message.Epoch](notice.Body); err == nil && r.nonce != 0 && answer.Nonce == r.nonce {
		for _, floor := range answer.Floors {
			r.progress.Learn(floor)
		}
		r.nonce = 0
	}
	done()
}

// unsure reports whether the relay must wait for the ground's answer. Its disk
// may be an old or empty one, and a neighbour may offer an upgrade that it has
// passed. A ground below the second level gives no answer.
func (r *Relay) unsure() bool { return r.nonce != 0 && r.node.Charter().Ground().Level >= level.Second }

// Step moves the progress on. It gives the program to run, once that is on disk
// and has room.
func (r *Relay) Step() (Want, bool) {
	members := []Member{{Name: "the relay", Status: r.upgrader.Running()}}
	if r.unsure() {
		r.progress.judge(members)
	} else {
		r.progress.Step(r.node.Now().Unix(), r.Has, members)
	}
	room := r.reserve()
	if encoded := wire.Encode(r.progress); !bytes.Equal(encoded, r.stored) && len(r.progress.Report(nil).Apps) > 0 {
		if err := save(r.upgrader.disk, progressFile, r.progress); err != nil {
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
	want, ok := r.progress.Want()
	return want, ok && room && !r.unsure()
}

// kept follows the cluster's rule, on which the ground bases its patches.
func (r *Relay) kept() []digest.Sum {
	kept, intents := r.Needed(), r.progress.Intents()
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
	for _, intent := range r.progress.Intents() {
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
	report := r.progress.Report(slices.DeleteFunc(slices.Clone(kept), func(release digest.Sum) bool { return !r.Has(release) }))
	report.Damage = slices.DeleteFunc(slices.Clone(r.Damaged()), func(d message.Damage) bool { return !slices.Contains(kept, d.Release) })
	report.Version, report.PatchFormat, report.Level = r.version, patch.Version, level.Top
	report.Keys, report.OldPackage = r.Keys, r.upgrader.OldPackage
	if r.Copy != nil && r.Copy() != "" {
		report.Problems = []string{"two computers have its identity; the one at " + r.Copy() + " is kept out"}
	}
	if r.unsure() {
		report.Nonce = r.nonce
	}
	if body := wire.Encode(report); !bytes.Equal(body, r.told) || r.loop.Elapsed()-r.toldAt > repeatAfter {
		r.told, r.toldAt = body, r.loop.Elapsed()
		r.node.SetStatus(body)
	}
}
