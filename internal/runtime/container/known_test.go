package container

import (
	"errors"
	"testing"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/platform/knownbug"
)

func TestKnownBugARevertLeavesOutAVolumeThatAFailedImageMadeUnderThePreviousRelease(t *testing.T) {
	unnoted := []imageVolume{volumeWith(t.TempDir(), "/run", "pid")}
	knownbug.Shows(t, func() error {
		if len(withoutFailed(agent.Instance{Generation: 2, Reverts: true}, nil, unnoted)) > 0 {
			return errors.New("the good image has it")
		}
		return nil
	})
}

func TestKnownBugARollbacksHookFindsNoEmptyFileWhereAnEntryWasDropped(t *testing.T) {
	_, hook := newRig(t).servesAnEntry()
	knownbug.ShowsIf(t, hook(true) == "exit status 1", "it finds one")
}
