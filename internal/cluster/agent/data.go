package agent

import (
	"errors"
	"maps"
	"slices"
	"time"

	"lodestar/internal/cluster/order"
	"lodestar/internal/platform/loop"
)

// A replica's tags can outlive its data, as when its own disk fails to mount, and its data can
// outlive its tags. So the agent inspects the directory before each stateful start.

// Contents is what an inspection finds of an app's data.
type Contents struct {
	// Folders has those that exist. A name can be part of a tag's.
	Folders map[string]Folder
	// Purged is set if nothing has started here since this machine purged the app. Any files are then a person's doing.
	Purged bool
	// Disks identifies each disk that is mounted for the app's data, whether or not that has a folder yet.
	Disks []uint32
}

func (c Contents) hasFiles() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(c.Folders)), func(f Folder) bool { return f.Files })
}

// lastInspection bounds the wall time between inspections of a running replica.
const lastInspection = 10 * time.Minute

// data is what a slot knows of its app's folders.
type data struct {
	had   usedFolders
	doubt order.Doubt
	// earlier is as in order.Slot.
	earlier bool
	// disks is what the last inspection found, if inspected is set.
	disks     []uint32
	inspected bool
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
	a, replica, since, ended, tries := s.agent, s.replica, s.DataSince, s.data.ended, s.restore.tries
	var found Contents
	a.loop.Go(func() { found = a.config.Tags.Contents(s.app) }, func() {
		if overtaken := replica != s.replica || since != s.DataSince || tries != s.restore.tries || s.Purge || s.aside != nil; !overtaken {
			s.data.disks, s.data.inspected = found.Disks, true
			if s.DataSince == 0 && found.hasFiles() {
				s.findsData()
			}
			before := maps.Clone(s.data.had)
			s.weighContents(found, ended)
			s.noteFiles(found, before.haveFiles())
			s.noteRestoreDisks(before, found)
			if s.current() {
				s.odometer.note(s.Version)
			}
		}
		s.data.ended = s.data.ended && !ended
		s.changed()
		done()
	})
}

func (s *slot) weighContents(found Contents, ended bool) {
	gone := slices.DeleteFunc(slices.Sorted(maps.Keys(s.data.had)), func(name string) bool {
		return !s.data.had[name].gone(found.Folders[name]) && (ended || !s.lostPart(name, found))
	})
	s.data.earlier = slices.ContainsFunc(gone, func(name string) bool {
		return found.Folders[name].Files && found.Folders[name].Identity == s.data.had[name].former
	})
	switch s.data.doubt = 0; {
	case s.DataSince == 0 && found.hasFiles() && !found.Purged:
		s.data.doubt = order.Untagged
	case s.replica <= 0:
	case len(gone) > 0:
		s.missFolders(gone)
	default:
		for _, name := range slices.Sorted(maps.Keys(found.Folders)) {
			s.acceptFolder(name, found.Folders[name], ended)
		}
	}
}

// lostPart reports whether a replica with a restore has had one folder emptied, while another has some.
// Only a person knows which is the database: a restore would take that back in time, and a start might serve without it.
func (s *slot) lostPart(name string, found Contents) bool {
	used, next := s.data.had[name], s.nextToStart()
	if next == nil || next.Spec.Restore.IsZero() || s.occupied() || s.restore.due() {
		return false
	}
	return used.emptied(found.Folders[name]) && !used.vacant && found.hasFiles()
}

func (s *slot) missFolders(names []string) {
	s.data.doubt = order.Gone
	for _, name := range names {
		used := s.data.had[name]
		used.missed = true
		s.tagFolder(name, used)
	}
}

// errDataChanged refuses a start. The next one's inspection weighs what has happened.
var errDataChanged = errors.New("the app's data changed just as it was to start")

// dataGuard returns an Instance's CheckData. Without it, a runtime would make a new directory in the
// place of one that was deleted after its inspection, and the first file there would make that look like a move.
func (s *slot) dataGuard(version *order.Version) func() error {
	a, had, owner, alone := s.agent, maps.Clone(s.data.had), s.ownerStamp(), s.instance == nil
	if !version.Spec.Stateful || len(had) == 0 {
		return nil
	}
	return func() (err error) {
		found := a.config.Tags.Contents(s.app).Folders
		var replaced []string
		for _, name := range slices.Sorted(maps.Keys(had)) {
			if had[name].replaced(found[name]) {
				replaced = append(replaced, name)
			} else if alone && had[name].emptied(found[name]) { // beside a hook, the replica may have done that
				err = errDataChanged
			}
		}
		if len(replaced) == 0 {
			return err
		}
		a.loop.Post(func() {
			s.changed()
			if owner == s.ownerStamp() && !s.Purge {
				s.missFolders(replaced)
			}
		})
		return errDataChanged
	}
}

// acceptFolder lets a replica start even if the folder has been emptied, since
// the app may have done that, as a queue does. The ground is told at that start.
func (s *slot) acceptFolder(name string, found Folder, ended bool) {
	used := s.data.had[name]
	next := used.accept(found)
	switch runsOn := s.current() && s.hook == nil; {
	case runsOn && used.replaced(found): // data is moved only while its replica is stopped
		s.data.emptied = s.agent.draw()
	case !used.emptied(found) || ended:
	case runsOn: // it may have files again by its next start
		next.Files, next.vacant = true, !found.Apart
	default:
		s.data.emptied = s.agent.draw()
	}
	s.tagFolder(name, next)
}

// loadFolders takes up what the tags say of the replica's folders, and any doubt about them.
func (s *slot) loadFolders(tags map[string]uint64) {
	var foreign []string
	s.data.had, foreign = readFolders(s.app, tags, s.ownerStamp())
	s.data.doubt = 0
	s.odometer.load(tags)
	s.restore.take(restoreState(tags[restoreTag(s.app)]))
	for _, name := range foreign {
		s.tagFolder(name, usedFolder{})
	}
	missed := slices.ContainsFunc(slices.Collect(maps.Values(s.data.had)), func(u usedFolder) bool { return u.missed })
	if s.replica > 0 && missed {
		s.data.doubt = order.Gone
	}
}

// noteEnd follows the exit of an instance that was told to stop, or of a hook.
func (s *slot) noteEnd() {
	if s.replica > 0 {
		s.data.ended = true
		s.inspect(func() {})
	}
}

// stepData inspects again, ever less often, while a replica runs, since it may write its
// first file or delete its last, while one may be waiting for its disk to be mounted, and until half a restore is set aside.
func (s *slot) stepData() {
	d, stateful := &s.data, s.Version != nil && s.Version.Spec.Stateful
	running := stateful && s.instance != nil
	waiting := d.doubt != 0 || stateful && s.DataSince == 0 || s.restore.mayHaveHalf() && !s.occupied()
	if !running && !waiting {
		d.inspectAfresh()
		return
	}
	longest := lastInspection
	if waiting {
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
	s.forgetFolders()
	s.overruleRestore()
	s.odometer.forgetPutBack()
	s.data.doubt = 0
}

// wantsStateful reports whether the slot's version or its hook is a stateful replica's.
func (s *slot) wantsStateful() bool {
	return s.Version != nil && s.Version.Spec.Stateful || s.hook != nil && s.hook.Version.Spec.Stateful
}
