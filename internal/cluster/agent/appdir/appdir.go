// Package appdir keeps a runtime's files. It gives the runtime that embeds it
// Prepare, Retain, Tail and Purge.
//
//	DIR/data/APP        LODESTAR_DATA
//	DIR/volumes/APP     the volumes of a stateful container's image
//	DIR/aside/APP/      data and volumes that a stateful replica left, once another has moved in
//	DIR/services/APP    an app's addresses, in LODESTAR_SERVICES
//	DIR/spread/APP      there if those are of instances that stand in for each other
//	DIR/senders/APP     every address of their machines
//	DIR/logs/APP/       instance.log and hook.log, and since a surge instance-N.log
//	DIR/tmp/ID          a process's TMPDIR
//	DIR/users/UID       a link to the name of the app that runs as that user
//	OWN/releases/ID     what the runtime made of a release; ID.APP is one app's copy
//	OWN/layers/         what containers' releases share
//	OWN/instances/ID    a live instance's record
//	OWN/run/ID          its configuration files, its /etc/passwd and its outcome
//	OWN/trash/          what is being deleted, and each app's spare tree
//	OWN/ballast         room for records, so that a rollback starts on a full disk
//
// All runtimes share DIR, so an app keeps its data when it changes runtime.
// OWN is DIR or a directory in it.
package appdir

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/platform/disk/ballast"
	"lodestar/internal/platform/disk/files"
	"lodestar/internal/platform/loop"
)

const ballastSize = 1 << 20

// notable is how long laying a release out, or checking it, must take to be logged.
const notable = 50 * time.Millisecond

// Install readies a release in dir, and checks it. It is called off the loop.
type Install func(release digest.Sum, dir string) error

// Tree is one runtime's view of the directory.
type Tree struct {
	// Parts, if set, lists the directories that are checked in the place of a release's. OnDiscard, if
	// set, is called off the loop after a release's directory has gone. They are set before any use.
	Parts     func(dir string) []string
	OnDiscard func()

	loop     loop.Loop
	dir, own string
	install  func(app string, release digest.Sum, dir string) error
	perApp   bool
	ballast  *ballast.File
	// preparing holds those who wait for each install under way, by its directory.
	preparing map[string][]func(error)
	// adopted has the logs of the instances that outlived an earlier agent.
	adopted map[string]bool
	// shown has the number of the log that Tail reads for each app.
	shown map[string]int
	seals seals
	// spares is nil unless its install makes use of one. given has the *spare of each directory whose install has been given one.
	spares *spares
	given  sync.Map
}

// Open makes the directories, and empties the trash. own is relative to dir.
func Open(l loop.Loop, dir, own string, install Install) (*Tree, error) {
	return open(&Tree{loop: l, dir: dir, own: own, install: func(_ string, id digest.Sum, dir string) error { return install(id, dir) }})
}

// OpenPerApp opens DIR itself, for a runtime whose apps each need their own copy of a release.
// It has a Copier if its install makes use of a Spare.
func OpenPerApp(l loop.Loop, dir string, install func(app string, release digest.Sum, dir string) error, copier Copier) (*Tree, error) {
	s := &Tree{loop: l, dir: dir, install: install, perApp: true}
	if copier != nil {
		s.spares = newSpares(s, copier)
	}
	return open(s)
}

func open(s *Tree) (*Tree, error) {
	s.preparing, s.adopted = map[string][]func(error){}, map[string]bool{}
	s.seals.byDir, s.seals.users = map[string]*seal{}, map[use]int{}
	modes := map[string]os.FileMode{
		s.Path(): 0o711, s.Path("data"): 0o711, s.Path("services"): 0o755, s.Path("logs"): 0o700, s.Path("tmp"): 0o711,
		s.Own("releases"): 0o711, s.Own("instances"): 0o700, s.Own("run"): 0o711, s.Own("trash"): 0o700,
	}
	if s.own != "" {
		modes[s.Own()] = 0o700
	}
	for path, mode := range modes {
		if err := errors.Join(os.MkdirAll(path, 0o711), os.Chmod(path, mode)); err != nil {
			return nil, err
		}
	}
	dir, err := filepath.Abs(s.dir)
	if err == nil {
		s.dir, err = filepath.EvalSymlinks(dir)
	}
	if err != nil {
		return nil, err
	}
	s.shown = s.latestLogs()
	s.ballast = ballast.At(s.Own("ballast"), ballastSize)
	trash, _ := os.ReadDir(s.Own("trash")) // it only costs space
	for _, entry := range trash {
		if s.spares == nil || !s.spares.find(entry.Name()) {
			s.Warn("cannot empty the trash", release.Remove(s.Own("trash", entry.Name())))
		}
	}
	return s, nil
}

// Path names a file under DIR.
func (s *Tree) Path(parts ...string) string {
	return filepath.Join(append([]string{s.dir}, parts...)...)
}

// Own names a file under OWN.
func (s *Tree) Own(parts ...string) string { return s.Path(append([]string{s.own}, parts...)...) }

// Release is where a release is installed.
func (s *Tree) Release(id digest.Sum) string { return s.Own("releases", id.String()) }

// ReleaseFor is where Prepare installs a release for an app.
func (s *Tree) ReleaseFor(app string, id digest.Sum) string {
	if s.perApp {
		return s.Release(id) + "." + app
	}
	return s.Release(id)
}

// Installed yields each installed release, and its directory.
func (s *Tree) Installed(yield func(id digest.Sum, dir string) bool) {
	entries, err := os.ReadDir(s.Own("releases"))
	s.Warn("cannot list the releases", err)
	for _, entry := range entries {
		var id digest.Sum
		name, _, _ := strings.Cut(entry.Name(), ".")
		if id.UnmarshalText([]byte(name)) == nil && !yield(id, s.Own("releases", entry.Name())) {
			return
		}
	}
}

// Prepare implements agent.Runtime. A check that is under way may have passed a
// file that has changed since, so whoever asks meanwhile waits for the next.
func (s *Tree) Prepare(app string, id digest.Sum, done func(error)) {
	dir := s.ReleaseFor(app, id)
	s.preparing[dir] = append(s.preparing[dir], done)
	if len(s.preparing[dir]) == 1 {
		s.prepare(app, id, dir)
	}
}

func (s *Tree) prepare(app string, id digest.Sum, dir string) {
	answered := s.preparing[dir]
	s.giveSpare(app, dir)
	var err error
	s.loop.Go(func() {
		s.ballast.Restore()
		began := time.Now()
		if err = s.install(app, id, dir); err == nil && time.Since(began) >= notable {
			s.loop.Log().Info("prepared a release's files", "app", app, "release", id.Short(), "took", time.Since(began).Round(time.Millisecond))
		}
	}, func() {
		s.dropSpare(dir)
		s.preparing[dir] = s.preparing[dir][len(answered):]
		if len(s.preparing[dir]) > 0 {
			s.prepare(app, id, dir)
		} else {
			delete(s.preparing, dir)
		}
		for _, done := range answered {
			done(err)
		}
	})
}

// Purge implements agent.Runtime.
func (s *Tree) Purge(app string, done func(error)) {
	var err error
	s.loop.Go(func() {
		dirs := []string{s.Path("data", app), s.Path("volumes", app)}
		aside, _ := os.ReadDir(s.Path("aside", app)) // a failure comes again when it is removed
		for _, entry := range aside {
			dirs = append(dirs, filepath.Join(s.Path("aside", app), entry.Name(), "data"), filepath.Join(s.Path("aside", app), entry.Name(), "volumes"))
		}
		for _, dir := range dirs {
			if err = refuseLink(dir); err != nil {
				return
			}
		}
		err = errors.Join(release.Remove(s.Path("data", app)), purgeVolumes(s.Path("volumes", app)), release.Remove(s.Path("logs", app)),
			release.Remove(s.Path("fetched", app)), release.Remove(s.Path("aside", app)), s.syncPurge(app))
	}, func() { done(err) })
}

// syncPurge keeps a power cut from bringing the data back. A directory that is left may be a disk of its own.
func (s *Tree) syncPurge(app string) (err error) {
	dirs := []string{s.Path("data"), s.Path("data", app), s.Path("volumes"), s.Path("volumes", app), s.Path("aside")}
	left, _ := os.ReadDir(s.Path("volumes", app)) // most often it has gone
	for _, volume := range left {
		dirs = append(dirs, filepath.Join(s.Path("volumes", app), volume.Name()))
	}
	for _, dir := range dirs {
		if unsynced := files.SyncDir(dir); !errors.Is(unsynced, os.ErrNotExist) && !errors.Is(unsynced, os.ErrPermission) {
			err = errors.Join(err, unsynced)
		}
	}
	return err
}

// purgeVolumes leaves an outbox to outbox.Machine.Purge.
func purgeVolumes(dir string) error {
	if _, err := os.Lstat(filepath.Join(dir, agent.OutboxDir)); err != nil {
		return release.Remove(dir)
	}
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if entry.Name() != agent.OutboxDir {
			err = errors.Join(err, files.RemoveIn(root, entry.Name()))
		}
	}
	return err
}

// refuseLink keeps a purge from ending with the data still there. Only a person knows whose else that may be.
func refuseLink(path string) error {
	if _, err := os.Readlink(path); err == nil {
		return fmt.Errorf("%s is a link, which a purge does not follow; delete what it leads to, and then the link", path)
	}
	return nil
}

// Retain implements agent.Runtime. A release moves to the trash on the loop,
// so that no install can race with its deletion.
func (s *Tree) Retain(releases []digest.Sum) {
	for id, dir := range s.Installed {
		if slices.Contains(releases, id) || s.isPreparing(id) {
			continue
		}
		s.Forget(dir)
		if s.spares != nil && s.spares.adopt(id, dir) {
			continue
		}
		trash := s.newTrash()
		s.Warn("cannot discard a release", os.Rename(dir, trash))
		s.loop.Go(func() {
			s.Warn("cannot delete a release", release.Remove(trash))
			if s.OnDiscard != nil {
				s.OnDiscard()
			}
		}, func() {})
	}
}

func (s *Tree) newTrash() string {
	return s.Own("trash", digest.Short(s.loop.Rand().Uint64()).String())
}

func (s *Tree) isPreparing(id digest.Sum) bool {
	for dir := range s.preparing {
		if strings.HasPrefix(dir, s.Release(id)) {
			return true
		}
	}
	return false
}

// Sweep cleans up after each instance that has an entry in dir and no record, as after a loss of power.
func (s *Tree) Sweep(dir string, clean func(id string) error) {
	entries, _ := os.ReadDir(dir) // there may be none yet
	for _, entry := range entries {
		if _, err := os.Stat(s.Own("instances", entry.Name())); errors.Is(err, os.ErrNotExist) {
			s.Warn("cannot clean up after an instance", clean(entry.Name()))
		}
	}
}

// WithRoom makes a small write, and gives up ballast for as long as the disk is too full for it.
func (s *Tree) WithRoom(write func() error) error {
	err := write()
	for (errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)) && s.ballast.Shed() {
		err = write()
	}
	return err
}

// Replace writes a file that readers see whole or not at all.
func (s *Tree) Replace(path string, data []byte, mode os.FileMode) error {
	draft := s.Own("trash", filepath.Base(path))
	err := s.WithRoom(func() error { return os.WriteFile(draft, data, mode) })
	if err := errors.Join(err, os.Chmod(draft, mode)); err != nil {
		_ = os.Remove(draft)
		return err
	}
	return os.Rename(draft, path)
}

// Warn logs err, if there is one.
func (s *Tree) Warn(what string, err error) {
	if err != nil {
		s.loop.Log().Warn(what, "error", err)
	}
}
