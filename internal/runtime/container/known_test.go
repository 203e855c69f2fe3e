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
