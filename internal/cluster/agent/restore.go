package agent

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"lodestar/internal/cluster/order"
	"lodestar/internal/content/digest"
	"lodestar/internal/logbook"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// A replica with no data is restored before its instance or a hook starts. Each step takes one of the permits
// that were meant for that start, and so follows a fresh look at the directory and at the keepers:
//
//  1. Fetch the file that the permit names.
//  2. Sync a tag which says that the data is not whole.
//  3. Run the command. Once that has succeeded and its writes are synced, claim the data and drop the tag.
//
// Nothing serves while the tag is there, so a crash at any point only repeats the work. What a try
// has left is set aside at once, and the tag then says so. Files that are found after that are a person's.

// Restorer is a Runtime that can run an Instance whose Restore is set. It syncs the app's data before it tells of a success.
type Restorer interface {
	Runtime
	// RestoreFile is where the file must be when such an instance starts, which takes it over.
	RestoreFile(app string) string
	DropRestoreFile(app string)
	// ProvideBox makes a folder of the outbox of an app that has yet to start.
	ProvideBox(app, name string)
}

const (
	// mostRestores bounds the failures of one version, since each may leave a directory full of data aside.
	mostRestores = 3
	// restoreRest follows the first failure, and grows with each.
	restoreRest = time.Minute
	// fetchedLife is how long a fetched file is used although a newer one has come. A busy box could otherwise keep a restore from ever starting.
	fetchedLife = time.Minute
)

func restoreTag(app string) string { return app + "@restore" }

// restoreState is that tag's value. It is 0 unless a restore is due. An odd one says that a command may have written, and to which disks.
type restoreState uint64

// cleared says that the app's folders have nothing that a command wrote.
const cleared restoreState = 2

// writtenAnywhere is all that release 3.0 stores.
const writtenAnywhere restoreState = 1

func writtenTo(disks []uint32) restoreState {
	return restoreState(digest.Of(fmt.Append(nil, disks)).Short()) | 3
}

// restore is a slot's progress through those steps.
type restore struct {
	state restoreState
	// armed is set from when state has been synced for a command until that starts. tries counts their starts and ends.
	armed bool
	tries int
	// overruled is set once a person has decided on the data, and until what a command wrote has been set aside.
	overruled bool
	// hasFiles is what the last inspection found, or is set if a command has run since.
	hasFiles bool
	// unmoved is what the last try was first found to have left, if that could not be set aside.
	unmoved *Unmovable
	// restored is set from a command's success until an instance starts.
	restored bool
	// storing is set while the tag is being synced.
	storing bool
	// waiting is set during a step that runs no command, and a rest.
	waiting bool
	fetched *fetchedCopy
	loading *loading
	// stuck is why the last step could not be taken.
	stuck string
	// failures are those of the version failed, and failure is the last of them.
	failures int
	failed   digest.Short
	failure  *order.Failure
}

func (r *restore) due() bool { return r.state != 0 }

// mayHaveHalf reports whether the app's folders may have what an unfinished command wrote.
func (r *restore) mayHaveHalf() bool { return r.due() && r.state != cleared && !r.armed && !r.storing }

// wasReplaced follows a failure to set half a restore aside. It reports whether a person has put other files in the place of all of that.
func (r *restore) wasReplaced(err error) bool {
	now, unmovable := errors.AsType[*Unmovable](err)
	r.unmoved = cmp.Or(r.unmoved, now)
	if !unmovable || now == r.unmoved {
		return false
	}
	return !slices.ContainsFunc(slices.Collect(maps.Keys(now.Entries)), func(entry string) bool { return r.unmoved.Entries[entry] })
}

// fetchedCopy is a file at its runtime's RestoreFile.
type fetchedCopy struct {
	order.Copy
	name    string
	at      time.Duration
	version *order.Version
	runtime Restorer
}

// loading is a restore's command that is running.
type loading struct {
	Instance
	version           *order.Version
	runtime           Runtime
	timeout           loop.Timer
	stopped, timedOut bool
}

// nextToStart is the version whose hook or instance would next use the data, or nil.
func (s *slot) nextToStart() *order.Version {
	switch {
	case s.Purge:
		return nil
	case s.hook != nil:
		return &s.hook.Version
	}
	return s.Version
}

// isNextToStart overlooks new Files, or a restore of hours would begin again with each model.
func (s *slot) isNextToStart(version *order.Version) bool {
	return order.SameButForFiles(s.nextToStart(), version)
}

// needsRestore reports whether a version cannot start on the directory as it is. One that is empty although the app
// has run on it needs none, or a command that keeps its data elsewhere would load an old copy over that at each start.
func (s *slot) needsRestore(version *order.Version) bool {
	unused := s.DataSince == 0 || s.replica == order.SetAside
	return s.restore.due() || !version.Spec.Restore.IsZero() && unused && !s.restore.hasFiles
}

func (s *slot) restoreHasFailed(version *order.Version) bool {
	return s.restore.due() && s.restore.failed == version.ID && s.restore.failures >= mostRestores
}

// awaitsRestore reports whether a permit for a version would be of no use now.
func (s *slot) awaitsRestore(version *order.Version) bool {
	busy := s.restore.waiting || s.restore.storing || s.restore.overruled || s.restore.loading != nil
	return busy || s.restoreHasFailed(version) || s.needsRestore(version) && !s.isNextToStart(version)
}

// restoresFirst uses a permit for the next step, and reports whether there was one.
func (s *slot) restoresFirst(version *order.Version, generation uint64, permit order.Permit) bool {
	r, from, kept := &s.restore, version.Spec.Restore.From, permit.Copy
	runtime, able := as[Restorer](s.agent.runtime(version.Spec.Runtime))
	switch r.stuck = ""; {
	case s.awaitsRestore(version):
	case !s.needsRestore(version):
		return false
	case s.occupied(): // a version that had no restore runs on no data, and a hook is to run
		s.stopInstance()
		s.restBeforeRestore(s.agent.wall(firstRetry))
	case r.mayHaveHalf(): // the next inspection has that set aside
		s.restBeforeRestore(s.agent.wall(firstRetry))
	case r.hasFiles:
		r.stuck = "its restore would replace files that it did not write; run `data adopt` to use them, or move them away"
		s.restBeforeRestore(s.agent.wall(refusalRetry))
	case from != "" && kept.Doubt != 0:
		r.stuck = fmt.Sprintf("it has no data, and its restore from %s waits for a person; see the alert data-in-doubt", from)
		if source, box := version.Spec.Restore.Source(); able { // they may put the dump there again, and the box's app may wait for this one
			runtime.ProvideBox(source, box)
			if source == s.app {
				s.agent.outbox.Open(s.app, generation, version.Spec.Outbox)
			} else {
				s.agent.outbox.Lend(message.Box{App: source, Name: box}, max(1, kept.Source))
			}
		}
		s.restBeforeRestore(s.agent.wall(refusalRetry))
	case from != "" && !kept.Sure:
		r.stuck = fmt.Sprintf("it has no data, and a computer that may have the newest file of %s is out of reach; bring that back, or run `data discard` to do without it", from)
		s.restBeforeRestore(s.agent.wall(refusalRetry))
	case !kept.Exists() || !able:
		return s.forgoRestore(from, generation)
	case r.fetched == nil || r.fetched.Crate != kept.Crate && s.agent.loop.Elapsed()-r.fetched.at > s.agent.wall(fetchedLife):
		s.fetchCopy(&fetchedCopy{Copy: kept, version: version, runtime: runtime})
	case !r.due(): // synced first: after a power cut, data with an age and no such tag passes for data that the app has run on
		s.storeRestoreTag(cleared)
	case !r.armed:
		s.tag(generation) // for a purge to find what the command leaves
		s.tagReplica(order.SetAside)
		s.storeRestoreTag(writtenTo(s.data.disks))
	default:
		s.startRestore(version, generation, permit)
	}
	return true
}

// forgoRestore is for a start that has nothing to load. It reports whether that must wait all the same.
func (s *slot) forgoRestore(from string, generation uint64) bool {
	if s.restore.due() {
		s.storeRestoreTag(0)
		return true
	}
	s.agent.Note(logbook.Event{Kind: logbook.Restore, App: s.app, Generation: generation, Text: "started empty, since this cluster has no file of " + from})
	return false
}

func (s *slot) restBeforeRestore(d time.Duration) {
	s.restore.waiting = true
	s.agent.loop.After(d, s.resumeRestore)
}

// resumeRestore has the directory looked at again before the next permit is asked for.
func (s *slot) resumeRestore() {
	s.restore.waiting = false
	s.launch.outdate()
	if s.hook != nil {
		s.hook.launch.outdate()
	}
	s.changed()
}

func (s *slot) fetchCopy(wanted *fetchedCopy) {
	a, r := s.agent, &s.restore
	r.waiting, r.fetched = true, wanted
	a.outbox.WriteNewest(wanted.Crate, wanted.runtime.RestoreFile(s.app), func(name string, err error) {
		wanted.name, wanted.at = name, a.loop.Elapsed()
		if err == nil {
			s.resumeRestore()
			return
		}
		s.dropCopy()
		r.stuck = fmt.Sprintf("it has no data, and cannot fetch the newest file of %s: %v", wanted.version.Spec.Restore.From, err)
		s.restBeforeRestore(restoreRest)
	})
}

func (s *slot) dropCopy() {
	s.restore.fetched.runtime.DropRestoreFile(s.app)
	s.restore.fetched = nil
}

// storeRestoreTag tries until that is synced.
func (s *slot) storeRestoreTag(state restoreState) {
	r := &s.restore
	r.storing = true
	s.agent.config.Tags.Store(restoreTag(s.app), uint64(state), func(stored bool) {
		if !stored {
			r.stuck = "its disk cannot be written, so its restore cannot go on"
			s.agent.loop.After(s.agent.wall(refusalRetry), func() { s.storeRestoreTag(state) })
			s.changed()
			return
		}
		r.take(state)
		r.storing, r.armed, r.stuck = false, state != 0 && state != cleared, ""
		s.resumeRestore()
	})
}

// setRestoreTag is for a change that nothing has to wait for.
func (s *slot) setRestoreTag(state restoreState) {
	if state != s.restore.state {
		s.restore.take(state)
		s.agent.config.Tags.Set(restoreTag(s.app), uint64(state))
	}
}

func (r *restore) take(state restoreState) {
	r.state, r.armed, r.unmoved = state, false, nil
	if state == 0 {
		r.failures, r.overruled = 0, false
	}
}

// overruleRestore follows a person's word on the data. That is about their own files, so half a restore is set aside first.
func (s *slot) overruleRestore() {
	s.restore.overruled = s.restore.mayHaveHalf()
	if s.restore.overruled {
		s.inspect(func() {})
	} else {
		s.setRestoreTag(0)
	}
}

// noteCleared follows the news that nothing is left of the last try.
func (s *slot) noteCleared() {
	if s.restore.overruled {
		s.setRestoreTag(0)
	} else if s.restore.due() {
		s.setRestoreTag(cleared)
	}
}

// noteFiles follows each inspection.
func (s *slot) noteFiles(found Contents, hadFiles bool) {
	r, next := &s.restore, s.nextToStart()
	r.hasFiles = found.hasFiles()
	otherDisks := r.state != writtenAnywhere && r.state != writtenTo(found.Disks)
	switch emptied := hadFiles && !s.data.had.haveFiles() && !r.hasFiles; {
	case r.armed && (r.hasFiles || otherDisks):
		s.noteCleared()
	case r.mayHaveHalf() && s.occupied():
	case r.mayHaveHalf() && r.hasFiles && !otherDisks:
		s.aside = &aside{keepsOwner: true}
	case r.mayHaveHalf():
		s.noteCleared()
	case emptied && !r.due() && next != nil && !next.Spec.Restore.IsZero():
		s.doubtEmptied()
	}
}

// doubtEmptied has a replica wait for a person, since its folders are the same ones and only their files have gone. If it drained
// them itself, as a queue does, a restore would have it repeat old work. If not, an empty start would soon displace the last good dump.
func (s *slot) doubtEmptied() {
	s.data.doubt = order.Gone
	for _, name := range slices.Sorted(maps.Keys(s.data.had)) {
		// Under its own identity, the first file of a copy that is being put back would end the doubt.
		if used := s.data.had[name]; used.Identity != 0 {
			s.tagFolder(name, usedFolder{Folder: Folder{Identity: unknownIdentity}, missed: true, former: used.former})
		}
	}
}

// noteRestoreDisks follows each inspection. A disk that goes missing during a restore may have
// half of it. That becomes its folder's former, so that its return is not taken for a move of the data.
func (s *slot) noteRestoreDisks(before usedFolders, found Contents) {
	if !s.restore.due() || s.data.doubt != 0 {
		return
	}
	for _, name := range slices.Sorted(maps.Keys(found.Folders)) {
		if now := found.Folders[name]; now.Apart && before[name].Identity == 0 {
			s.tagFolder(name, before[name].accept(now))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(before)) {
		if was := before[name]; was.Identity != 0 {
			was.Files = true // the command may have run since
			s.tagFolder(name, was.accept(found.Folders[name]))
		}
	}
}

func (s *slot) startRestore(version *order.Version, generation uint64, permit order.Permit) {
	r, file := &s.restore, s.restore.fetched
	started := s.instanceOf(generation, version, permit.Env)
	started.Hook, started.Restore, started.Former = true, true, permit.Earlier
	started.Env[spec.RestoreNameVariable] = file.name
	r.fetched, r.hasFiles, r.armed, s.edited = nil, true, false, true
	s.followRestore(&loading{Instance: started, version: version, runtime: s.agent.runtime(version.Spec.Runtime)})
	s.agent.loop.Log().Info("restoring", "app", s.app, "from", version.Spec.Restore.From, "file", file.name)
	s.agent.outbox.Open(s.app, started.Generation, started.Spec.Outbox)
	r.loading.runtime.Start(started)
}

// followRestore is also for one that an earlier agent started.
func (s *slot) followRestore(l *loading) {
	a, limit := s.agent, l.Spec.Restore.Limit()
	s.restore.loading = l
	s.restore.tries++
	a.awake(&l.timeout, max(a.wall(lastWord), a.limit(limit)-a.wall(l.Age)), func() {
		l.timedOut = true
		l.runtime.Stop(l.ID)
	})
	a.listeners[l.ID] = func(event Event) {
		if !event.Exited {
			return
		}
		stop(&l.timeout)
		s.changed()
		s.restore.tries++
		s.data.inspectAfresh()
		switch s.restore.loading = nil; {
		case l.stopped:
			s.resumeRestore()
		case l.timedOut:
			s.failRestore(l, fmt.Sprintf("still running after %v", limit))
		case event.Refused:
			s.restore.stuck = event.Problem
			s.restBeforeRestore(restoreRest)
		case event.Lost || event.Problem != "":
			s.failRestore(l, cmp.Or(event.Problem, "its outcome is unknown"))
		default:
			a.Note(l.event(logbook.Restore, "restored from "+l.source()))
			s.restore.restored = true
			s.claimData(l.version, l.Env)
			s.storeRestoreTag(0)
		}
	}
}

func (l *loading) source() string {
	return fmt.Sprintf("%q of %s", l.Env[spec.RestoreNameVariable], l.Spec.Restore.From)
}

func (l *loading) event(kind logbook.Kind, text string) logbook.Event {
	return logbook.Event{Kind: kind, App: l.App, Generation: l.Generation, Text: text}
}

func (s *slot) failRestore(l *loading, problem string) {
	r := &s.restore
	r.waiting = true
	l.runtime.Tail(s.app, true, tailBytes, func(tail []byte, dropped int64) {
		if r.failed != l.version.ID {
			r.failed, r.failures = l.version.ID, 0
		}
		r.failures++
		r.failure = &order.Failure{Problem: fmt.Sprintf("the restore from %s failed: %s", l.source(), problem), Tail: tail, Dropped: dropped}
		event := l.event(logbook.RestoreFailed, r.failure.Problem)
		event.Tail = tail[max(0, len(tail)-logbook.LongestTail):]
		s.agent.Note(event)
		if r.failures < mostRestores {
			s.restBeforeRestore(restoreRest * time.Duration(r.failures*r.failures))
		} else {
			s.resumeRestore()
		}
	})
}

// stepRestore gives up a restore that is no longer wanted.
func (s *slot) stepRestore() {
	r := &s.restore
	wanted := func(version *order.Version) bool {
		return !r.overruled && s.isNextToStart(version) && s.needsRestore(version)
	}
	if l := r.loading; l != nil && !l.stopped && !wanted(l.version) {
		l.stopped = true
		l.runtime.Stop(l.ID)
	}
	if r.fetched != nil && !r.waiting && !wanted(r.fetched.version) {
		s.dropCopy()
	}
}

func (s *slot) describeRestore(status *order.Slot) {
	r, next := &s.restore, s.nextToStart()
	status.Busy, status.Restored = status.Busy || r.loading != nil, r.restored
	if next == nil || !s.needsRestore(next) {
		return
	}
	if s.restoreHasFailed(next) {
		status.Failure = r.failure
	} else if r.unmoved != nil {
		status.Stuck = order.Brief("has half a restore, and " + r.unmoved.Error())
	} else {
		status.Restoring, status.Stuck = r.due() || r.fetched != nil, cmp.Or(status.Stuck, order.Brief(r.stuck))
	}
}
