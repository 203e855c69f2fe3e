package process

import (
	"os"
	"path/filepath"
	"testing"

	"lodestar/internal/cluster/agent"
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

func TestAnAppWritesInAnothersDirectoryOfASharedVolume(t *testing.T) {
	_, run := sharedVolume(t)
	for _, exit := range []agent.Event{
		run("camera", "mkdir plain && echo one >plain/log && umask 077 && mkdir private"),
		run("shipper", "touch plain/f && echo two >>plain/log && ! ls private"),
	} {
		if exit.Problem != "" {
			t.Errorf("%+v", exit)
		}
	}
}
