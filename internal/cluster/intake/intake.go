// Package intake turns the pieces that reach a controller into releases.
//
// Every controller runs one, leader or not, since all three hear the radio. They share out a backlog.
package intake

import (
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
)

const (
	// maxApplying bounds the memory that patches take to apply.
	maxApplying = 3
	// retryGap is the wall time between attempts after a failure that may
	// pass, such as a full disk.
	retryGap = 5 * time.Second
	// scratchAttempts gives other patches time to free their temporary space, and
	// other controllers time to build the release, before whole chunks are asked for.
	scratchAttempts = 3
	// longApply is the wall time after which a release is worth fetching while it is built. A patch's size does not tell.
	longApply = 100 * time.Millisecond
)

// Intake applies each patch of the cluster's shipment once its pieces and its
// bases are here. The depot's watchers hear of the result.
type Intake struct {
	// OnApply, if set, is told the target of each patch that a depot.Overlapper has been applying for longApply.
	OnApply func(target digest.Short)
	// BeforeApply, if set, has the depot told what is no longer needed, since the quota counts on the room of that.
	BeforeApply func()
	// Share may give more than one place only if the depot is a depot.Abandoner.
	Share func() Share
	// Terms, if set, says which machines may help a depot.Borrower with a patch of an app, to which the shipment brings some releases.
	Terms func(app string, releases []digest.Short, patch message.Patch) depot.Terms

	loop    loop.Loop
	node    *custody.Node
	store   depot.Cluster
	changed func()
	alarm   *loop.Alarm

	applying map[use]task
	// whole has when each waiting patch was first seen to have all its pieces.
	whole map[use]time.Duration
	// resting patches were tried, and are not tried again before the time given.
	resting map[use]rest
	// arriving has the patches of which only some pieces are here, if the depot can begin on those.
	arriving map[use]*arrival
	needed   []digest.Sum
	// surveyed is nil when it is out of date.
	surveyed *survey
}

// use tells apart the patches with one id, which the same change to several apps can have.
type use struct {
	patch  digest.Sum
	target digest.Short
}

// useOf goes by a patch's first part, so that it stays the same as more are made.
func useOf(patch message.Patch) use {
	if len(patch.Parts) > 0 {
		return use{patch.Parts[0].ID, patch.Target}
	}
	return use{patch.ID, patch.Target}
}

// received is how many bytes of a patch are here, and whether it is whole.
func (in *Intake) received(patch message.Patch) (bytes int64, whole bool) {
	whole = !patch.More
	for _, part := range patch.Carried() {
		some, all := in.node.Received(part.ID)
		bytes, whole = bytes+some, whole && all
	}
	return bytes, whole
}

type rest struct {
	until    time.Duration
	failures int
	rejected bool
}

// hopeless reports whether the last failure shows that the patch will not apply here.
func (r rest) hopeless(err error) bool {
	return errors.Is(err, depot.ErrBadPatch) || errors.Is(err, depot.ErrNoScratch) && r.failures >= scratchAttempts
}

// New starts an intake, which calls changed when Needed has changed.
func New(l loop.Loop, node *custody.Node, store depot.Cluster, changed func()) *Intake {
	in := &Intake{loop: l, node: node, store: store, Share: func() Share { return Share{Of: 1} }, changed: changed, applying: map[use]task{}, whole: map[use]time.Duration{}, resting: map[use]rest{}}
	in.alarm = loop.NewAlarm(l, in.step)
	soon := func() {
		in.surveyed = nil
		in.alarm.Within(0)
	}
	node.OnPieces(soon)
	if _, overlaps := store.(depot.Overlapper); overlaps {
		in.arriving = map[use]*arrival{}
		node.OnAnyPiece(func() { in.alarm.Within(loop.Wall(l, lookGap)) })
	}
	store.Watch(soon)
	soon()
	return in
}

// Needed lists the held releases that the controller must retain for the
// shipment: where each app's patches start from, their goals, and the bases of
// patches that still wait. It leaves out the steps in between.
func (in *Intake) Needed() []digest.Sum {
	keep := in.survey().keep
	return slices.DeleteFunc(in.store.Releases(), func(release digest.Sum) bool {
		for _, patch := range in.applying {
			if slices.Contains(patch.Bases, release.Short()) {
				return false
			}
		}
		return !keep[release.Short()]
	})
}

// Progress is how many bytes of an app's patches, up to one for a release, have arrived,
// of how many. Both are zero if that release is not being sent, or its patch is still being made.
func (in *Intake) Progress(app string, release digest.Sum) (arrived, total int64) {
	for _, patch := range leadingTo(in.survey().shipment, app, release) {
		if patch.More {
			return 0, 0
		}
		bytes := patch.Size
		if in.survey().waiting[useOf(patch)] {
			bytes, _ = in.received(patch)
		}
		arrived, total = arrived+bytes, total+patch.Size
	}
	return arrived, total
}

// LacksPieces reports whether some of a release's patch is here, and some is not.
func (in *Intake) LacksPieces(release digest.Sum) bool {
	for _, job := range in.survey().shipment.Jobs {
		for _, patch := range job.Patches {
			if patch.Target == release.Short() {
				arrived, whole := in.received(patch)
				return arrived > 0 && !whole
			}
		}
	}
	return false
}

// leadingTo lists an app's patches as far as the one that builds a release, if any does.
func leadingTo(shipment message.Shipment, app string, release digest.Sum) (patches []message.Patch) {
	for _, job := range shipment.Jobs {
		if job.App == app {
			patches = append(patches, job.Patches...)
		}
	}
	return patches[:1+slices.IndexFunc(patches, func(patch message.Patch) bool { return patch.Target == release.Short() })]
}

func releasesOf(shipment message.Shipment, app string) (releases []digest.Short) {
	for _, job := range shipment.Jobs {
		for _, patch := range job.Patches {
			if job.App == app {
				releases = append(releases, patch.Target)
			}
		}
	}
	return releases
}

// survey compares the shipment with the releases that are here.
type survey struct {
	// shipment has each patch's parts joined.
	shipment   message.Shipment
	held, keep map[digest.Short]bool
	// waiting patches still have work to do. A step whose target was built and
	// then collected has none, if the goals beyond it are here.
	waiting map[use]bool
	// unbuilt are the ids of their parts.
	unbuilt map[digest.Sum]bool
}

func (in *Intake) survey() *survey {
	if in.surveyed == nil {
		in.surveyed = surveyOf(in.node.Shipment().Joined(), in.store.Releases())
	}
	return in.surveyed
}

func surveyOf(shipment message.Shipment, releases []digest.Sum) *survey {
	s := &survey{shipment: shipment, held: map[digest.Short]bool{}, keep: map[digest.Short]bool{}, waiting: map[use]bool{}, unbuilt: map[digest.Sum]bool{}}
	for _, release := range releases {
		s.held[release.Short()] = true
	}
	wanted, based, made := map[digest.Short]bool{}, map[digest.Short]bool{}, map[digest.Short]bool{}
	for _, job := range slices.Backward(shipment.Jobs) {
		for k, patch := range slices.Backward(job.Patches) {
			if !based[patch.Target] || job.Goal && k == len(job.Patches)-1 {
				wanted[patch.Target], s.keep[patch.Target] = true, true
			}
			if wanted[patch.Target] && !s.held[patch.Target] {
				s.waiting[useOf(patch)] = true
				for _, part := range patch.Carried() {
					s.unbuilt[part.ID] = true
				}
			}
			for _, base := range patch.Bases {
				based[base] = true
				if s.waiting[useOf(patch)] {
					wanted[base], s.keep[base] = true, true
				}
			}
			made[patch.Target] = true
		}
	}
	for base := range based {
		s.keep[base] = s.keep[base] || !made[base]
	}
	return s
}

// passed reports whether a patch that no longer waits has had its work done by another, and not just ended itself.
func (s *survey) passed(patch message.Patch) bool {
	rival := func(other message.Patch) bool { return other.Target == patch.Target && useOf(other) != useOf(patch) }
	return !s.held[patch.Target] || slices.ContainsFunc(s.shipment.Jobs, func(job message.Job) bool { return slices.ContainsFunc(job.Patches, rival) })
}

func (in *Intake) step() {
	waiting := in.survey().waiting
	for _, t := range in.tasks() {
		if _, busy := in.applying[useOf(t.Patch)]; busy {
			continue // Two apps have the same change.
		}
		switch arrived, complete := in.received(t.Patch); {
		case complete && in.hasRoom(t):
			in.dropSpare()
			in.apply(t, in.store.Apply, in.judge)
		case !complete && in.arriving != nil:
			in.applyEarly(t, arrived)
		}
	}
	maps.DeleteFunc(in.whole, func(id use, _ time.Duration) bool { return !waiting[id] })
	for id := range in.resting {
		if !waiting[id] {
			delete(in.resting, id)
		}
	}
	maps.DeleteFunc(in.arriving, func(id use, _ *arrival) bool { return !waiting[id] })
	if needed := in.Needed(); !slices.Equal(needed, in.needed) {
		in.needed = needed
		in.changed()
	}
}

// tasks lists, in turn, the patches that are ready and not yet begun. It brings those that are up to date.
func (in *Intake) tasks() (tasks []task) {
	s, share, now := in.survey(), in.Share(), in.loop.Elapsed()
	for _, job := range s.shipment.Jobs {
		for _, patch := range job.Patches {
			id := useOf(patch)
			begun, busy := in.applying[id]
			if !busy {
				for _, part := range patch.Carried() {
					in.node.SetBuilt(part.ID, !s.unbuilt[part.ID])
				}
			}
			if !s.waiting[id] {
				if abandoner, ok := in.store.(depot.Abandoner); ok && busy && s.passed(patch) {
					abandoner.Abandon(patch.Target)
				}
				continue
			}
			t := task{Patch: patch, app: job.App, priority: job.Priority, distance: share.distance(job.App)}
			if hurrier, ok := in.store.(depot.Hurrier); ok && t.urgent() {
				hurrier.Hurry(patch.Target)
			}
			since, whole := in.whole[id]
			if _, complete := in.received(patch); complete && !whole {
				in.whole[id] = now
			}
			t.spare = t.distance > 0 && !t.urgent() && (!whole || now-since < claimAfter)
			if busy {
				begun.spare, begun.Patch = begun.spare && t.spare, patch
				begun.latest.Store(&patch)
				in.applying[id] = begun
			} else if in.ready(patch, s.held) {
				tasks = append(tasks, t)
			}
		}
	}
	inTurn(tasks)
	return tasks
}

// dropSpare ends the work that was only begun for want of other.
func (in *Intake) dropSpare() {
	var targets []digest.Short
	for _, t := range in.applying {
		if t.spare && !in.lacksPieces(t.Patch) {
			targets = append(targets, t.Target)
		}
	}
	slices.Sort(targets)
	for _, target := range targets {
		in.store.(depot.Abandoner).Abandon(target)
	}
}

// ready reports whether a patch lacks nothing but, perhaps, pieces.
func (in *Intake) ready(patch message.Patch, held map[digest.Short]bool) bool {
	resting := in.resting[useOf(patch)]
	if wait := resting.until - in.loop.Elapsed(); wait > 0 {
		in.alarm.Within(wait)
		return false
	}
	return !resting.rejected && !slices.ContainsFunc(patch.Bases, func(base digest.Short) bool { return !held[base] })
}

func (in *Intake) apply(t task, how func(message.Patch, depot.PieceReader, func(error)), then func(message.Patch, error)) {
	patch, read := t.Patch, in.node.Reader(t.Patch)
	t.latest = new(atomic.Pointer[message.Patch])
	t.latest.Store(&patch)
	if len(patch.Parts) > 0 {
		read = depot.ReadParts(func() message.Patch { return *t.latest.Load() }, func(part message.Patch) depot.PieceReader { return in.node.Reader(part) })
	}
	in.applying[useOf(patch)] = t
	// Each controller applies what is urgent, and any patch when it has nothing else to do. Only one borrows for it.
	if borrower, ok := in.store.(depot.Borrower); ok && in.Terms != nil && !t.spare && (t.distance == 0 || !t.urgent()) {
		borrower.Borrow(in.Terms(t.app, releasesOf(in.survey().shipment, t.app), patch))
	}
	if in.BeforeApply != nil {
		in.BeforeApply()
	}
	how(patch, read, func(err error) {
		delete(in.applying, useOf(patch))
		in.surveyed = nil
		in.alarm.Within(0)
		if !errors.Is(err, depot.ErrAbandoned) {
			then(patch, err)
		}
	})
	if in.arriving != nil && in.OnApply != nil {
		in.loop.After(loop.Wall(in.loop, longApply), func() {
			if _, still := in.applying[useOf(patch)]; still {
				in.OnApply(patch.Target)
			}
		})
	}
}

// judge follows an attempt that had all the pieces.
func (in *Intake) judge(patch message.Patch, err error) {
	resting := in.resting[useOf(patch)]
	resting.until = in.loop.Elapsed() + loop.Wall(in.loop, retryGap)<<min(resting.failures, 6)
	resting.failures++
	if err != nil {
		in.loop.Log().Warn("a patch did not apply", "patch", patch.ID.Short(), "error", err)
		for _, part := range patch.Carried() {
			in.node.Recheck(part.ID)
		}
		if _, whole := in.received(patch); whole && resting.hopeless(err) {
			resting.rejected = true
			in.node.Reject(patch.ID)
		}
	}
	in.resting[useOf(patch)] = resting
}
