package container

import (
	"errors"
	"testing"

	oci "github.com/opencontainers/image-spec/specs-go/v1"

	it "lodestar/internal/content/image/imagetest"
	"lodestar/internal/platform/knownbug"
	"lodestar/internal/protocol/spec"
)

func TestKnownBugWhatAContainerWritesInItsUsersHomeIsNotKept(t *testing.T) {
	r := newRig(t)
	home := it.Layer(it.File("etc/passwd", "root:x:0:0::/root:/bin/sh\n"), it.File("root/.profile", ""))
	image, app := it.Layout(it.Image{Config: oci.ImageConfig{}, Layers: [][]byte{r.shell, home}}).Write(t.TempDir()), spec.App{User: "root", Stateful: true}
	r.prints(image, app, `echo kept >"$HOME/f" && echo written`, "written")
	r.Exit(r.start(image, app, `cat "$HOME/f"`))
	knownbug.Shows(t, func() error {
		if r.Log("web") != "kept\n" {
			return errors.New("the next instance says " + r.Log("web"))
		}
		return nil
	})
}
