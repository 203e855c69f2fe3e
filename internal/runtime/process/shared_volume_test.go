package process

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/platform/knownbug"
	"lodestar/internal/protocol/spec"
)

// sharedVolume makes a new volume, and a function that runs an app there, once.
func sharedVolume(t *testing.T) (volume string, run func(app, commands string) agent.Event) {
	needRoot(t)
	r := newRig(t)
	volume = filepath.Join(r.dir, "..", "shared")
	must(0, os.Mkdir(volume, 0o755))
	return volume, func(app, commands string) agent.Event {
		r.prepareFor(app, testRelease)
		instance := script(app, "cd "+volume+" && "+commands)
		instance.App, instance.Spec.Volumes = app, []spec.Volume{{Host: volume}}
		r.Start(instance)
		return r.awaitExit(app)
	}
}

func TestKnownBugASecondAppNamesAVolumeThatAContainerGotWithoutAGroup(t *testing.T) {
	const imageUser = 1000
	volume, run := sharedVolume(t)
	must(0, os.Chown(volume, imageUser, imageUser)) // as 2.0 gave it
	knownbug.Shows(t, func() error {
		if exit := run("shipper", "touch f"); exit.Problem != "" && !exit.Refused {
			return fmt.Errorf("it was started, and cannot write: %s", exit.Problem)
		}
		return nil
	})
}

func TestKnownBugAnAppWritesInAnothersDirectoryOfASharedVolume(t *testing.T) {
	_, run := sharedVolume(t)
	for _, exit := range []agent.Event{run("camera", "mkdir plain && umask 002 && mkdir open"), run("sorter", "touch open/f")} {
		if exit.Problem != "" {
			t.Fatalf("under umask 002: %+v", exit)
		}
	}
	knownbug.Shows(t, func() error {
		if exit := run("shipper", "touch plain/f"); exit.Problem != "" {
			return fmt.Errorf("it cannot write: %s", exit.Problem)
		}
		return nil
	})
}
