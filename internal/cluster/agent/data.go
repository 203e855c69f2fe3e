package agent

import (
	"time"

	"lodestar/internal/cluster/order"
	"lodestar/internal/platform/loop"
)

// A replica's tags can outlive its data, as when its own disk fails to mount, and its data can
// outlive its tags. So the agent inspects the directory before each stateful start.

// Contents is what an inspection finds of an app's data.
type Contents struct {
	// Directory tells it from another that is later made or mounted at its path. It is 0 if there is none.
	Directory uint32
	Files     bool
	// Purged is set if nothing has started here since this machine purged the app. Any files are then a person's doing.
	Purged bool
}

// contentsTag is where the Contents that a replica last had are among the tags.
func contentsTag(app string) string { return app + "@contents" }

func (c Contents) encode() uint64 {
	if c.Files {
		return uint64(c.Directory)<<1 | 1
	}
	return uint64(c.Directory) << 1
}

func decodeContents(tag uint64) Contents {
	return Contents{Directory: uint32(tag >> 1), Files: tag&1 != 0}
}

// lastInspection bounds the wall time between inspections of a replica that has yet to write a file.
const lastInspection = 10 * time.Minute

// data is what a slot knows of its data directory.
type data struct {
	// had is what the replica last left in it.
	had   Contents
	doubt order.Doubt
	// emptied is as in order.Slot.
	emptied uint64
	// ended is set from an orderly exit until the next inspection, since an app may clean up as it ends.
	ended bool
	// next is the coming inspection, which follows the last by pause.
	next  loop.Timer
	pause time.Duration
}

// inspectAfresh ends the pauses that have grown during a wait.
func (d *data) inspectAfresh() {
	stop(&d.next)
	d.pause = 0
}

// inspect looks at the directory off the loop, since the app's disk may hang.
func (s *slot) inspect(done func()) {
	a, replica, since, ended := s.agent, s.replica, s.DataSince, s.data.ended
	var found Contents
	a.loop.Go(func() { found = a.config.Tags.Contents(s.app) }, func() {
		if overtaken := replica != s.replica || since != s.DataSince || s.Purge || s.aside != nil; !overtaken {
			if s.DataSince == 0 && found.Files {
				s.findsData()
			}
			s.weighContents(found, ended)
		}
		s.data.ended = s.data.ended && !ended
		s.changed()
		done()
	})
}

func (s *slot) weighContents(found Contents, ended bool) {
	had := s.data.had
	missing := had.Directory != 0 && found.Directory == 0
	emptied := had.Files && !found.Files
	// Files that then appear elsewhere than on the replica's own disk may be a restore that is under way.
	replaced := found.Directory != had.Directory && (emptied || s.data.doubt == order.Gone)
	switch s.data.doubt = 0; {
	case s.DataSince == 0 && found.Files && !found.Purged:
		s.data.doubt = order.Untagged
	case s.replica <= 0:
	case missing, replaced:
		s.data.doubt = order.Gone
	default:
		// The app may have emptied its own directory, as a queue does. So it starts, and the ground is told.
		if emptied && !ended {
			s.data.emptied = s.agent.draw()
		}
		s.tagContents(found)
	}
}

func (s *slot) tagContents(contents Contents) {
	if s.data.had != contents {
		s.data.had = contents
		s.agent.config.Tags.Set(contentsTag(s.app), contents.encode())
	}
}

// noteEnd follows the exit of an instance that was told to stop, or of a hook.
func (s *slot) noteEnd() {
	if s.replica > 0 {
		s.data.ended = true
		s.inspect(func() {})
	}
}

// stepData inspects again, ever less often, until a running replica has written a file, and
// while one may be waiting for its disk to be mounted.
func (s *slot) stepData() {
	d, stateful := &s.data, s.Version != nil && s.Version.Spec.Stateful
	unwritten := stateful && s.instance != nil && !d.had.Files
	unmounted := d.doubt != 0 || stateful && s.DataSince == 0
	if !unwritten && !unmounted {
		d.inspectAfresh()
		return
	}
	longest := lastInspection
	if unmounted {
		longest = lastRetry
	}
	if d.next == nil {
		d.pause = min(max(2*d.pause, firstRetry), longest)
		d.next = s.agent.loop.After(s.agent.wall(d.pause), func() { s.inspect(func() { stop(&d.next) }) })
	}
}

// lacksData reports whether a version would start without the data that its replica had.
func (s *slot) lacksData(version *order.Version) bool {
	return version.Spec.Stateful && s.data.doubt == order.Gone
}

// retag takes a controller's word on whose data the machine has, which ends any doubt.
func (s *slot) retag(replica int, generation uint64) {
	s.tag(generation)
	s.tagReplica(replica)
	s.tagContents(Contents{})
	s.data.doubt = 0
}

// wantsStateful reports whether the slot's version or its hook is a stateful replica's.
func (s *slot) wantsStateful() bool {
	return s.Version != nil && s.Version.Spec.Stateful || s.hook != nil && s.hook.Version.Spec.Stateful
}
