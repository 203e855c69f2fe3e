package agent

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"lodestar/internal/cluster/order"
	"lodestar/internal/protocol/spec"
)

// DataTags keeps, with each app's data, the first generation that may have written it.
type DataTags interface {
	// All has 0 for data with no tag.
	All() (map[string]uint64, error)
	// Set takes effect before any later write to the data does. 0 deletes the tag.
	Set(app string, since uint64)
	// Store is Set for a tag of the form APP@NAME, and says whether that has been synced.
	Store(name string, value uint64, done func(stored bool))
	// Contents may be called off the loop.
	Contents(app string) Contents
	// SetAside moves the data of an app that has no instance to where only a purge deletes it. Its error may be an Unmovable.
	SetAside(app string, done func(error))
}

// loadTags lets the data's own tags correct what the agent has stored.
func (a *Agent) loadTags() error {
	tags, err := a.config.Tags.All()
	if err != nil {
		return fmt.Errorf("reading the tags of the apps' data: %w", err)
	}
	for _, app := range slices.Sorted(maps.Keys(tags)) {
		if spec.CheckAppName(app) == nil {
			a.slot(app).DataSince = max(a.slot(app).DataSince, tags[app])
		}
	}
	for _, s := range a.sorted() {
		s.replica = int(tags[replicaTag(s.app)])
		if !s.KeepsTags { // the data may be another replica's by now
			s.tagReplica(0)
			s.KeepsTags, s.edited = true, true
		}
		if s.DataSince != tags[s.app] {
			a.config.Tags.Set(s.app, s.DataSince)
		}
		s.loadFolders(tags)
		if _, exists := tags[s.app]; exists && s.DataSince == 0 {
			s.weighContents(a.config.Tags.Contents(s.app), false)
		}
		// The purge was done, and the agent ended before it had stored that.
		s.Purge = s.Purge && s.DataSince < cmp.Or(s.PurgedBy, s.Generation)
	}
	return nil
}

// tag comes before anything that may write the app's data.
func (s *slot) tag(generation uint64) {
	if s.DataSince == 0 {
		s.DataSince, s.data.doubt, s.edited = generation, 0, true
		s.agent.config.Tags.Set(s.app, generation)
	}
}

// askPurge deletes the app's data, unless that was made after the purge.
func (s *slot) askPurge(generation uint64) {
	if s.DataSince < generation {
		s.Purge, s.PurgedBy, s.edited = true, generation, true
		s.noteWithdrawal(order.Order{Purge: true, PurgedBy: generation})
	}
}

// purgesFirst reports whether a start must wait for data from before a purge to go.
// So must one that was permitted while nobody knew of the data.
func (s *slot) purgesFirst(permit order.Permit) bool {
	found := s.DataSince == 0 && s.findsData()
	if s.DataSince != 0 {
		s.askPurge(permit.Purge)
	}
	return s.Purge || found
}

// findsData looks for tagged data on a disk that has been mounted since the agent started.
func (s *slot) findsData() bool {
	tags, err := s.agent.config.Tags.All()
	if err != nil { // another app's disk must not keep this one down
		s.agent.loop.Log().Warn("cannot read the tags of the apps' data", "error", err)
	}
	if tags[s.app] != 0 {
		s.DataSince, s.replica, s.edited = tags[s.app], int(tags[replicaTag(s.app)]), true
		s.loadFolders(tags)
	}
	return tags[s.app] != 0
}

func (s *slot) stepPurge() {
	if !s.Purge || s.purging {
		return
	}
	s.stopInstance()
	if s.occupied() || s.hook != nil && s.Hook.State == order.HookRunning {
		return
	}
	s.purging = true
	s.purgeIn(slices.Sorted(maps.Keys(s.agent.config.Runtimes)))
}

// purgeIn deletes the app's data in each runtime, and then its outbox, trying until that works.
func (s *slot) purgeIn(runtimes []spec.Runtime) {
	a := s.agent
	purge, next := a.outbox.Purge, s.endPurge
	if len(runtimes) > 0 {
		purge, next = a.config.Runtimes[runtimes[0]].Purge, func() { s.purgeIn(runtimes[1:]) }
	}
	purge(s.app, func(err error) {
		if err == nil {
			next()
			return
		}
		a.loop.Log().Warn("cannot delete an app's data", "app", s.app, "error", err)
		s.purgeStuck = "cannot delete the app's data: " + err.Error()
		s.changed()
		a.loop.After(a.wall(refusalRetry), func() { s.purgeIn(runtimes) })
	})
}

func (s *slot) endPurge() {
	s.tagReplica(0)
	s.forgetFolders()
	s.odometer.forget()
	s.setRestoreTag(0)
	s.data.doubt, s.data.emptied = 0, 0
	s.agent.config.Tags.Set(s.app, 0)
	s.purging, s.purgeStuck, s.Purge, s.DataSince, s.edited = false, "", false, 0, true
	s.changed()
}
