package agent

import (
	"strconv"

	"lodestar/internal/cluster/order"
)

// A stateful replica's data is tagged with its number, so that the controllers can
// tell whose it is whatever they or the agent have forgotten.

// replicaTag is where that number is among the tags. No app can have such a name.
func replicaTag(app string) string { return app + "@replica" }

// claimData comes before a start that may write the app's data. What a version that is not
// stateful has written is no replica's.
func (s *slot) claimData(version *order.Version, env map[string]string) {
	if s.data.doubt == order.Gone { // it is still gone if that version fails, and the replica returns
		return
	}
	if number, err := strconv.Atoi(env[order.ReplicaVariable]); !version.Spec.Stateful {
		s.tagReplica(0)
	} else if err == nil {
		s.tagReplica(number + 1)
	}
	s.data.inspectAfresh()
}

// claimForSurvivor is claimData for what an earlier agent started. That was given a directory, so if
// the tags have gone, and the directory with them, the next start must not find the new tags sound.
func (s *slot) claimForSurvivor(version *order.Version, env map[string]string) {
	s.claimData(version, env)
	if s.replica > 0 && s.data.had[DataFolder].Identity == 0 {
		s.tagFolder(DataFolder, s.data.had[DataFolder].accept(Folder{Identity: unknownIdentity}))
	}
}

func (s *slot) tagReplica(replica int) {
	if s.replica != replica {
		s.replica, s.data.doubt = replica, 0
		s.forgetFolders()
		s.agent.config.Tags.Set(replicaTag(s.app), uint64(replica))
	}
}

// aside is an order to set the app's data aside. It is tried once, and not stored: a
// controller that still finds the data there orders it again, if that is still of use.
type aside struct {
	// moving is set during the try, and the rest after it has failed.
	moving bool
	stuck  string
	// keepsOwner is for what an unfinished restore has left. The controllers must not take the replica's data for lost again.
	keepsOwner bool
}

// Unmovable is the error of data that cannot be set aside, since a directory with some of it is a mount point.
type Unmovable struct {
	Path string
	// Entries identify what is at the top of each of the app's folders.
	Entries map[string]bool
}

func (u *Unmovable) Error() string {
	return u.Path + " is a mount point, which cannot be moved; empty it"
}

func (s *slot) stepAside() {
	a, try := s.agent, s.aside
	if try == nil || try.moving || s.Purge || s.occupied() || s.Hook.State == order.HookRunning {
		return
	}
	try.moving = true
	if try.keepsOwner {
		s.forgetFolders()
	}
	a.config.Tags.SetAside(s.app, func(err error) {
		s.changed()
		if err == nil {
			if !try.keepsOwner {
				s.tagReplica(order.SetAside) // its age stays, for a purge to find it by
			}
			s.restore.hasFiles, s.aside = false, nil
			s.odometer.forgetPutBack()
			s.noteCleared()
			return
		}
		if try.keepsOwner && s.restore.wasReplaced(err) {
			s.aside = nil
			s.noteCleared()
			return
		}
		a.loop.Log().Warn("cannot set an app's data aside", "app", s.app, "error", err)
		try.stuck = "cannot set aside the data that a replica left: " + err.Error()
		a.loop.After(a.wall(refusalRetry), func() {
			s.aside = nil
			s.changed()
		})
	})
}
