package appdir

import (
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/platform/loop"
)

// Copier makes spare trees. A spare may lack any of its release's files, so work on one can break off anywhere.
// All but Hold are called off the loop.
type Copier interface {
	// Hold keeps a release in the depot, until it is let go.
	Hold(id digest.Sum) (letGo func())
	// Worth reports whether a spare of a release would save time, and how many inodes it would take.
	Worth(id digest.Sum) (inodes int64, worth bool)
	// Prune turns a spare into one of another release, and takes no room.
	Prune(spare release.Laid, to digest.Sum) error
	// Fill writes what a spare lacks, if admit allows so many bytes, in time that no other work wants.
	// own is the tree whose times it gets, or the zero value.
	Fill(ctx context.Context, spare, own release.Laid, admit func(bytes int64) error) error
}

// spares keeps a second copy of each app's good release, so that the next one's tree costs only what differs.
// They lie in the trash, as spare.RELEASE.APP.RANDOM, where a program that has no use for them deletes them.
type spares struct {
	tree   *Tree
	copier Copier
	// room is that of the tree's disk. It is called off the loop.
	room func() room

	wanted map[string]agent.Spare
	// declined has the apps whose spare is not filled again until their next rollout has ended.
	declined map[string]bool
	byApp    map[string]*spare
	// filling is set while one is being filled, and watching while a look at the room is due.
	filling, watching bool
}

const (
	sparePrefix = "spare"
	// unnamedSuffix gives a name more parts than a spare's has.
	unnamedSuffix = ".taken"
)

type spare struct {
	// Laid and letGo belong to its work, for as long as there is any.
	release.Laid
	letGo func()
	work  sync.WaitGroup
	// cancel is nil unless it has work. to is the release that it is of, once that has ended.
	cancel context.CancelFunc
	to     digest.Sum
	// whole is set if it has all of its release's files, and stocked if it has had all of some release's.
	whole, stocked bool
}

func newSpares(tree *Tree, copier Copier) *spares {
	room := func() room { return roomAt(tree.Own("trash")) }
	return &spares{tree: tree, copier: copier, room: room, wanted: map[string]agent.Spare{}, declined: map[string]bool{}, byApp: map[string]*spare{}}
}

func (s *spares) newSpare(at release.Laid) *spare {
	return &spare{Laid: at, to: at.Release, letGo: s.copier.Hold(at.Release)}
}

func (s *spares) newDir(app string, id digest.Sum) string {
	return s.tree.Own("trash", strings.Join([]string{sparePrefix, id.String(), app, filepath.Base(s.tree.newTrash())}, "."))
}

// find takes over a spare that an earlier agent has left, if that is what a name in the trash is. It is called before the loop runs.
func (s *spares) find(name string) bool {
	var id digest.Sum
	parts := strings.Split(name, ".")
	if len(parts) != 4 || parts[0] != sparePrefix || id.UnmarshalText([]byte(parts[1])) != nil || s.byApp[parts[2]] != nil {
		return false
	}
	s.byApp[parts[2]] = s.newSpare(release.Laid{Release: id, Dir: s.tree.Own("trash", name)})
	s.tree.loop.Post(func() { s.watch(longestLook) }) // by when the agent has said which it wants
	return true
}

// adopt makes a spare of a tree that is no longer needed, if its app wants one and has no better.
func (s *spares) adopt(id digest.Sum, dir string) bool {
	app := strings.TrimPrefix(dir, s.tree.ReleaseFor("", id))
	if _, wanted := s.wanted[app]; !wanted || s.declined[app] || s.isStocked(app) {
		return false
	}
	to := s.newDir(app, id)
	if os.Rename(dir, to) != nil {
		return false
	}
	s.drop(app)
	s.byApp[app] = s.newSpare(release.Laid{Release: id, Dir: to})
	s.byApp[app].stocked = true
	s.step(app)
	return true
}

func (s *spares) isStocked(app string) bool { return s.byApp[app] != nil && s.byApp[app].stocked }

func (s *spares) want(app string, wanted agent.Spare) {
	delete(s.declined, app)
	if wanted.Release.IsZero() {
		delete(s.wanted, app)
		s.drop(app)
		return
	}
	s.wanted[app] = wanted
	s.tree.loop.Post(func() { s.step(app) }) // the Retain that follows may give it a tree to begin with
}

// step begins the work that an app's spare is due. A prune is as quick as the deletion that it replaces, and so waits for nothing.
func (s *spares) step(app string) {
	wanted, isWanted := s.wanted[app]
	switch at := s.byApp[app]; {
	case !isWanted:
	case at != nil && at.cancel != nil:
		if at.to != wanted.Release {
			at.cancel()
		}
	case at != nil && at.to != wanted.Release:
		s.prune(app, at, wanted.Release)
	case (at == nil || !at.whole) && wanted.AtRest && !s.declined[app] && !s.filling:
		s.fill(app, wanted.Release)
	}
}

var errNoUse = errors.New("a spare tree would save no time")

// judge says whether there should be a spare of a release. It is called off the loop.
func (s *spares) judge(id digest.Sum) (inodes int64, err error) {
	inodes, worth := s.copier.Worth(id)
	if !worth {
		return 0, errNoUse
	}
	return inodes, s.room().admit(0, inodes)
}

func (s *spares) prune(app string, at *spare, to digest.Sum) {
	dir, letGo := s.newDir(app, to), s.copier.Hold(to)
	at.to, at.whole = to, false
	s.begin(app, at, func(context.Context) error {
		defer func() { letGo() }()
		if _, err := s.judge(to); err != nil {
			return err
		}
		if err := s.copier.Prune(at.Laid, to); err != nil {
			return err
		}
		if err := os.Rename(at.Dir, dir); err != nil {
			return err
		}
		at.Laid, at.letGo, letGo = release.Laid{Release: to, Dir: dir}, letGo, at.letGo
		return nil
	}, func(error) {})
}

func (s *spares) fill(app string, id digest.Sum) {
	if s.byApp[app] == nil {
		s.byApp[app] = s.newSpare(release.Laid{Release: id, Dir: s.newDir(app, id)})
	}
	at, own, began := s.byApp[app], release.Laid{Release: id, Dir: s.tree.ReleaseFor(app, id)}, time.Now()
	if s.tree.MayBeWritten(own.Dir) {
		own = release.Laid{}
	}
	s.filling = true
	s.begin(app, at, func(ctx context.Context) error {
		inodes, err := s.judge(id)
		if err != nil {
			return err
		}
		return s.copier.Fill(ctx, at.Laid, own, func(bytes int64) error { return s.room().admit(bytes, inodes) })
	}, func(err error) {
		s.filling = false
		if err == nil {
			at.whole, at.stocked = true, true
			s.tree.loop.Log().Info("a spare tree is ready", "app", app, "release", id.Short(), "took", time.Since(began).Round(time.Millisecond))
		}
		s.tree.loop.Post(func() {
			for _, next := range slices.Sorted(maps.Keys(s.wanted)) {
				s.step(next)
			}
		})
	})
}

// begin does some work on a spare, which is dropped if that fails.
func (s *spares) begin(app string, at *spare, work func(context.Context) error, done func(error)) {
	ctx, cancel := context.WithCancel(context.Background())
	at.cancel = cancel
	at.work.Add(1)
	var err error
	s.tree.loop.Go(func() {
		defer at.work.Done()
		err = work(ctx)
	}, func() {
		failed := err != nil && ctx.Err() == nil
		cancel()
		done(err)
		if s.byApp[app] == at {
			at.cancel, at.to = nil, at.Release
		}
		if failed {
			if !errors.Is(err, errNoUse) {
				s.tree.loop.Log().Info("keeping no spare tree", "app", app, "why", err)
			}
			s.declined[app] = at.Release == s.wanted[app].Release
			s.drop(app)
		}
		s.step(app)
	})
	s.watch(shortestLook)
}

// take gives an app's spare away, and ends its work.
func (s *spares) take(app string) *spare {
	at := s.byApp[app]
	delete(s.byApp, app)
	if at != nil && at.cancel != nil {
		at.cancel()
	}
	return at
}

func (s *spares) drop(app string) {
	if at := s.take(app); at != nil {
		s.discard(at)
	}
}

func (s *spares) discard(at *spare) {
	s.tree.loop.Go(func() {
		at.work.Wait()
		at.letGo()
		s.tree.Warn("cannot delete a spare tree", release.Remove(at.Dir))
	}, func() {})
}

// giveWay drops them all.
func (s *spares) giveWay() {
	for app := range s.wanted {
		s.declined[app] = true
	}
	for _, app := range slices.Sorted(maps.Keys(s.byApp)) {
		s.drop(app)
	}
}

// watch looks at the room for as long as there are spares, since nothing tells the agent that an app is writing.
func (s *spares) watch(after time.Duration) {
	if s.watching || len(s.byApp) == 0 {
		return
	}
	s.watching = true
	s.tree.loop.After(loop.Wall(s.tree.loop, after), func() {
		var found room
		s.tree.loop.Go(func() { found = s.room() }, func() {
			for _, app := range slices.Sorted(maps.Keys(s.byApp)) {
				if _, wanted := s.wanted[app]; !wanted {
					s.drop(app)
				}
			}
			if found.isShort() && len(s.byApp) > 0 {
				s.tree.loop.Log().Info("giving up the spare trees, since the disk is filling")
				s.giveWay()
			}
			s.watching = false
			s.watch(found.patience())
		})
	})
}
