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

// Release 3.0 mounts only what the image declares, and no link can make that fail.
func TestKnownBugTheThirdReleaseCannotStartWithoutADroppedVolume(t *testing.T) {
	r, app := newRig(t), spec.App{Stateful: true}
	r.prints(r.withVolume("/data"), app, "echo one > /data/rows", "")
	r.prints(r.withVolume("/logs"), app, "cat /data/rows", "one")
	_, err := os.Stat(r.containers.Path("volumes", "web", "logs"))
	knownbug.ShowsIf(t, err == nil, "it would start without /data")
}

func TestKnownBugUploadsSinceARevertOutliveTheThirdRelease(t *testing.T) {
	r, app := newRig(t), spec.App{Stateful: true}
	good := r.withVolume("/data")
	r.prints(good, app, "", "")
	r.prints(r.withVolume("/data/uploads", "data/uploads/README"), app, "touch /data/uploads/probe", "")
	must(0, r.shows(good, agent.Instance{Reverts: true}, "touch /data/uploads/a || exit 7"))
	must(0, os.WriteFile(r.containers.Path("volumes", "web", "data", "uploads", "b"), nil, 0o600)) // under 3.0, which mounts only /data
	knownbug.Shows(t, func() error { return r.shows(good, agent.Instance{}, "test -e /data/uploads/a || exit 7") })
}

// Release 3.0 mounts the directory that has the volume's name, and finds a link to nowhere.
func TestKnownBugTheThirdReleaseStartsOnAVolumeThatHasMoved(t *testing.T) {
	r, app := newRig(t), spec.App{Stateful: true}
	r.prints(r.withVolume("/data", "data/db/README"), app, "echo one > /data/db/rows", "")
	r.prints(r.withVolume("/data/db"), app, "cat /data/db/rows", "one")
	_, err := os.Stat(r.containers.Path("volumes", "web", "data%2Fdb", "rows"))
	knownbug.ShowsIf(t, err != nil, "it would not find /data/db")
}
