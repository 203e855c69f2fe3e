package cluster

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"lodestar/internal/platform/knownbug"
	"lodestar/internal/protocol/message"
)

func (s *rig) checkNothingIsAmiss() error {
	if amiss := s.doubts() + s.losses(); amiss != "" {
		return fmt.Errorf("nothing was lost, but the ground hears: %s", amiss)
	}
	return nil
}

func TestKnownBugADirectoryThatItsAppEmptiedIsPutBackFromACopy(t *testing.T) {
	s := newSite(t, 1, 3)
	s.install(stateful(1, 1))
	home := s.machines[0]
	home.data[web] = false
	s.Run(24 * time.Hour)
	home.whileOff(func() { home.writer = "a copy of its files" })
	knownbug.Shows(t, s.checkNothingIsAmiss)
}

func TestKnownBugAPurgeByTheReleasedAgentLeavesAFoldersTag(t *testing.T) {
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
	knownbug.Shows(t, s.checkNothingIsAmiss)
}

func TestKnownBugADirectoryIsDeletedBetweenItsInspectionAndTheStart(t *testing.T) {
	s := newSite(t, 1, 1)
	s.install(stateful(1, 1))
	home := s.machines[0]
	home.crashAll()
	s.await("another start", func() bool { return len(s.starts) == 2 })
	home.writer = "a start that found no directory, and made one"
	s.Run(time.Hour)
	knownbug.Shows(t, func() error {
		if s.doubts()+s.losses() == "" {
			return errors.New("the replica runs on another directory than was inspected, and the ground is not told")
		}
		return nil
	})
}
