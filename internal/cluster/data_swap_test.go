package cluster

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/protocol/message"
)

func TestADirectoryThatItsAppEmptiedIsPutBackFromACopy(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		apart, refilled bool
		want            string
	}{
		"it starts, as after any reboot":        {want: "0=0 1"},
		"it may be its disk's mount point":      {apart: true, want: "0@0 missing; 0"},
		"the copy lacks what was written since": {refilled: true, want: "0@0 missing; 0"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 1, 3)
			home := s.machines[0]
			home.apart = c.apart
			s.install(stateful(1, 1))
			home.data[web] = false
			s.Run(24 * time.Hour)
			home.data[web] = c.refilled
			s.Run(time.Hour)
			home.whileOff(func() { home.writer, home.data[web], home.apart = "a copy of its files", false, false })
			equal(t, "replicas, doubts and losses", fmt.Sprint(s.replicas(), s.doubts(), len(s.report.Losses)), c.want)
		})
	}
}

func TestAPurgeByTheReleasedAgentVoidsAFoldersTag(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 1)
	s.install(stateful(1, 1))
	const folderTag = web + "@contents"
	home := s.machines[0]
	before := home.tags[folderTag]
	s.send(message.Intent{App: web, Generation: 2, Remove: true, Purge: true})
	s.expect(2, message.Removed)
	s.install(stateful(3, 1))
	// Release 2.0 neither clears nor renews that tag, and this version writes nothing.
	home.whileOff(func() { home.tags[folderTag], home.data[web] = before, false })
	equal(t, "what is amiss", s.doubts()+s.losses(), "")
}

func TestADirectoryThatIsReplacedUnderAStartIsNamed(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 1)
	s.install(stateful(1, 1))
	home := s.machines[0]
	home.crashAll()
	s.await("another start", func() bool { return len(s.starts) == 2 })
	home.writer = "a start that found no directory, and made one"
	s.Run(time.Hour)
	contains(t, s.losses(), "replica 0 found its data directory on machine 0 empty")
}

func TestNoReplicaStartsOnDataThatChangedAfterItsInspection(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		change func(*fakeRuntime)
		want   string
	}{
		"deleted":                    {(*fakeRuntime).loseData, "0@0 missing; 0"},
		"deleted, and seeded afresh": {func(m *fakeRuntime) { m.writer = "an image's files" }, "0@0 missing; 0"},
		"emptied":                    {func(m *fakeRuntime) { m.data[web] = false }, "0=0 1"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 1, 1)
			s.install(stateful(1, 1))
			home := s.machines[0]
			home.beforeStart = func() { home.beforeStart = nil; c.change(home) }
			home.crashAll()
			s.Run(time.Hour)
			equal(t, "replicas, doubts and losses", fmt.Sprint(s.replicas(), s.doubts(), len(s.report.Losses)), c.want)
		})
	}
}
