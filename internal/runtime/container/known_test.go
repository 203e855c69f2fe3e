package container

import (
	"errors"
	"os"
	"testing"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/platform/knownbug"
	"lodestar/internal/protocol/spec"
)

func TestKnownBugAnAdministratorsNewDirectoryIsNotTakenForAnOldVolume(t *testing.T) {
	r := newRig(t)
	leaveTo(r.containers.Path("data", "web"), 1000)
	knownbug.Shows(t, func() error {
		if r.writesTo(leaveTo(t.TempDir(), 1000)) {
			return errors.New("it was shared")
		}
		return nil
	})
}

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

func TestKnownBugAnImageThatFirstStartsUnderThreeHasTheEarlierVolumes(t *testing.T) {
	r := newRig(t)
	r.revertFromUploads()
	next := r.withVolume("/data", "data/newer")
	r.Lay("web", next)
	knownbug.ShowsIf(t, r.mountedByThree(next) != "/data /data/uploads", "it would start without /data/uploads")
}

func TestKnownBugThreeMountsAnInnerVolumeThoughAnotherAppHasTheOuter(t *testing.T) {
	r := newRig(t)
	r.runsAs("other", r.withVolume("/data", "data/other"), "")
	knownbug.ShowsIf(t, r.mountedByThree(r.revertFromUploads()) != "/data /data/uploads", "it would start without /data/uploads")
}

// Release 3.0 mounts the directory that has the volume's name, and finds a link to nowhere.
func TestKnownBugTheThirdReleaseStartsOnAVolumeThatHasMoved(t *testing.T) {
	r, app := newRig(t), spec.App{Stateful: true}
	r.prints(r.withVolume("/data", "data/db/README"), app, "echo one > /data/db/rows", "")
	r.prints(r.withVolume("/data/db"), app, "cat /data/db/rows", "one")
	_, err := os.Stat(r.containers.Path("volumes", "web", "data%2Fdb", "rows"))
	knownbug.ShowsIf(t, err != nil, "it would not find /data/db")
}
