package container

import (
	"testing"

	oci "github.com/opencontainers/image-spec/specs-go/v1"

	it "lodestar/internal/content/image/imagetest"
	"lodestar/internal/protocol/spec"
)

func TestAHomeThatTheSpecPutsInTheDataIsKept(t *testing.T) {
	r := newRig(t)
	home := it.Layer(it.File("etc/passwd", "root:x:0:0::/root:/bin/sh\n"), it.File("root/.profile", ""))
	image, app := it.Layout(it.Image{Config: oci.ImageConfig{}, Layers: [][]byte{r.shell, home}}).Write(t.TempDir()), spec.App{User: "root", Stateful: true, Env: map[string]string{"HOME": "$(LODESTAR_DATA)"}}
	r.prints(image, app, `echo kept >"$HOME/f" && echo written`, "written")
	r.prints(image, app, `cat "$HOME/f"`, "kept")
}
