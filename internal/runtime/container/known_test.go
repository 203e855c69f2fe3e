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

func TestKnownBugAMachineThatMissedARollbackLeavesOutTheFailedImagesVolume(t *testing.T) {
	run := volumeWith(t.TempDir(), "/run", "pid")
	run.noteMaker(2)
	late := agent.Instance{Generation: 3, Rollback: true, Good: true} // UndoesFailure has ended with the rollout
	knownbug.ShowsIf(t, len(withoutFailed(late, nil, []imageVolume{run})) > 0, "the good image has it")
}
