package container

import (
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	oci "github.com/opencontainers/image-spec/specs-go/v1"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/protocol/spec"
)

// mountedByThree checks an image and reads its volumes, as release 3.0 does.
func (r *rig) mountedByThree(image string) string {
	var config oci.ImageConfig
	must(0, json.Unmarshal(must(os.ReadFile(filepath.Join(r.containers.Release(r.Lay("web", image)), stackDir, configFile))), &config))
	return strings.Join(slices.Sorted(maps.Keys(config.Volumes)), " ")
}

func (r *rig) threeMounts(image, want string) {
	r.t.Helper()
	if got := r.mountedByThree(image); got != want {
		r.t.Errorf("release 3.0 would mount %q, want %q", got, want)
	}
}

func (r *rig) runsAs(app, image, script string) {
	r.Exit(r.Start(agent.Instance{App: app, Spec: spec.App{Stateful: true, Command: []string{"sh", "-c", script}}}, image))
}

// revertFromUploads leaves a good image with the volume /data/uploads, which only a failed one declared.
func (r *rig) revertFromUploads() (good string) {
	good = r.withVolume("/data")
	r.runsAs("web", good, "")
	r.runsAs("web", r.withVolume("/data/uploads", "data/uploads/README"), "touch /data/uploads/probe")
	must(0, r.shows(good, agent.Instance{Reverts: true}, "test -e /data/uploads/probe || exit 7"))
	return good
}

func TestUploadsSinceARevertOutliveTheThirdRelease(t *testing.T) {
	r := newRig(t)
	r.threeMounts(r.revertFromUploads(), "/data /data/uploads")
}

func TestTheThirdReleaseMountsADroppedVolume(t *testing.T) {
	r := newRig(t)
	next := r.withVolume("/logs")
	r.runsAs("web", r.withVolume("/data"), "echo one > /data/rows")
	r.prints(next, spec.App{Stateful: true}, "cat /data/rows", "one")
	r.runsAs("other", next, "")
	r.threeMounts(next, "/data /logs")
	if _, err := os.Lstat(r.containers.Path("volumes", "other", "data")); err == nil {
		t.Error("the image was taken to declare /data")
	}
	must(0, os.RemoveAll(r.containers.Path("volumes", "web")))
	r.runsAs("web", next, "")
	r.threeMounts(next, "/logs")
}

func TestTheThirdReleaseMountsNothingOverAnotherAppsFiles(t *testing.T) {
	r := newRig(t)
	good := r.revertFromUploads()
	r.runsAs("other", good, "mkdir /data/uploads && touch /data/uploads/a")
	r.threeMounts(good, "/data")
}

func TestAVolumeThatMovedAndCameBackDoesNotStopTheThirdRelease(t *testing.T) {
	for from, to := range map[string]string{"/data": "/data/db", "/data/db": "/data"} {
		t.Run(to, func(t *testing.T) {
			r := newRig(t)
			first := r.withVolume(from, "data/db/README")
			for _, image := range []string{first, r.withVolume(to), first} {
				r.runsAs("web", image, "echo one >> /data/db/rows")
			}
			r.threeMounts(first, from)
		})
	}
}
