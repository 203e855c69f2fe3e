package container

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	oci "github.com/opencontainers/image-spec/specs-go/v1"
	"golang.org/x/sys/unix"

	"lodestar/internal/cluster/agent"
	it "lodestar/internal/content/image/imagetest"
	"lodestar/internal/protocol/spec"
)

// hook runs one to its end, and fails the test if that does.
func (r *rig) hook(image string, app spec.App, script string) {
	r.t.Helper()
	app.Hooks.BeforeRollout = []string{"sh", "-ec", script}
	if exit := r.Exit(r.Start(agent.Instance{App: "web", Hook: true, Spec: app}, image)); exit.Problem != "" {
		text, _ := os.ReadFile(r.containers.LogPath("web", true))
		r.t.Errorf("%s: %s: %s", script, exit.Problem, text)
	}
}

// owns checks the owner of some paths under the runtime's directory.
func (r *rig) owns(uid uint32, paths ...string) {
	r.t.Helper()
	for _, path := range paths {
		var stat unix.Stat_t
		if err := unix.Stat(r.containers.Path(path), &stat); err != nil || stat.Uid != uid {
			r.t.Errorf("%s is user %d's, not %d's: %v", path, stat.Uid, uid, err)
		}
	}
}

const volume, box = "volumes/web/var%2Fdb", "volumes/web/%outbox/dumps"

func withBox(user string) spec.App {
	return spec.App{User: user, Stateful: true, Outbox: map[string]spec.Box{"dumps": {}}}
}

func TestNoHookTakesWhatARootContainerGaveItsServer(t *testing.T) {
	r := newRig(t)
	image := r.imageWithVolume()
	r.prints(image, withBox("root"), "umask 077; touch /var/db/f $LODESTAR_DATA/f; chown -R 999 /var/db $LODESTAR_OUTBOX", "")
	for _, user := range []string{"root", "999", "7"} {
		r.hook(image, withBox(user), "cat /var/db/f $LODESTAR_DATA/f; touch /var/db/f $LODESTAR_OUTBOX/dumps/$(id -u)")
		r.owns(999, volume, volume+"/f", box)
	}
}

func TestEachHookOfANewUserCanWriteInFoldersThatAreNew(t *testing.T) {
	r := newRig(t)
	r.prints(r.image(oci.ImageConfig{}), spec.App{User: "app", Stateful: true}, "", "")
	for range 3 {
		r.hook(r.imageWithVolume(), withBox("7"), "echo >>/var/db/f; echo >>$LODESTAR_OUTBOX/dumps/f")
		r.owns(1000, "data/web", box)
	}
}

func TestASuccessorOfAnotherUserLeavesItsPredecessorTheData(t *testing.T) {
	r := newRig(t)
	app := spec.App{Runtime: spec.Container, Outbox: withBox("").Outbox}
	r.start(r.image(oci.ImageConfig{User: "app"}), app, "echo up; exec sleep 1000")
	r.awaitLog("up")
	if exit := r.Exit(r.start(r.image(oci.ImageConfig{User: "7"}), app, "touch $LODESTAR_DATA/f $LODESTAR_OUTBOX/dumps/f")); exit.Problem != "" {
		t.Errorf("the successor: %+v", exit)
	}
	r.owns(1000, "data/web", "data/web/f", box)
}

func TestAChangeOfUserThatWasCutShortIsTakenBack(t *testing.T) {
	r := newRig(t)
	image, old := r.imageWithVolume(), spec.App{User: "app", Stateful: true}
	r.prints(image, old, "cd /var/db; touch given stuck", "")
	// A file that cannot be changed ends the gift as a loss of power would.
	const immutable = 0x10
	stuck := must(os.Open(r.containers.Path(volume, "stuck")))
	defer stuck.Close()
	flags := must(unix.IoctlGetInt(int(stuck.Fd()), unix.FS_IOC_GETFLAGS))
	if err := unix.IoctlSetPointerInt(int(stuck.Fd()), unix.FS_IOC_SETFLAGS, flags|immutable); err != nil {
		t.Skipf("cannot make a file immutable: %v", err)
	}
	exit := r.Exit(r.start(image, spec.App{User: "7", Stateful: true}, ""))
	if must(0, unix.IoctlSetPointerInt(int(stuck.Fd()), unix.FS_IOC_SETFLAGS, flags)); !exit.Refused {
		t.Fatalf("got %+v", exit)
	}
	r.prints(image, old, "", "")
	r.owns(1000, volume, volume+"/given", volume+"/stuck")
	if marks, _ := filepath.Glob(r.containers.Path("volumes/web/%giving*")); marks != nil {
		t.Errorf("%v is left", marks)
	}
}

func TestAFileStaysAtItsPathWhereverTheNextImagesVolumeIs(t *testing.T) {
	const high, low, none = "/var/db", "/var/db/data", ""
	for _, volumes := range [][]string{{low, high, high, low}, {high, low, low, high}, {low, none, low}} {
		t.Run(fmt.Sprint(volumes), func(t *testing.T) {
			r, rows := newRig(t), ""
			for n, target := range volumes {
				config, seed := oci.ImageConfig{}, it.Layer(it.File("var/other", ""))
				if target != none {
					config.Volumes, seed = map[string]struct{}{target: {}}, it.Layer(it.File("var/db/data/seed", ""))
				}
				rows += fmt.Sprint(n)
				image := it.Layout(it.Image{Config: config, Layers: [][]byte{r.shell, seed}}).Write(t.TempDir())
				r.prints(image, spec.App{User: "root", Stateful: true}, fmt.Sprintf("cd /var/db/data; printf %d >>rows; cat rows", n), rows)
			}
		})
	}
}

func TestAHookHasItsOwnVolumeAfterARootContainerOfTwoUsers(t *testing.T) {
	r := newRig(t)
	image := r.imageWithVolume()
	r.prints(image, withBox("root"), "umask 077; touch /var/db/f; chown -R 999 /var/db; chown 33 $LODESTAR_DATA", "")
	r.hook(image, withBox("999"), "echo >>/var/db/f")
}
