package inspect_test

import (
	"strings"
	"testing"

	oci "github.com/opencontainers/image-spec/specs-go/v1"

	"lodestar/internal/content/image"
	it "lodestar/internal/content/image/imagetest"
	"lodestar/internal/content/release"
	"lodestar/internal/content/release/releasetest"
	"lodestar/internal/ground/inspect"
	"lodestar/internal/protocol/spec"
)

func TestAStatefulContainerWhoseHomeIsNotKeptMustChooseIt(t *testing.T) {
	layers := [][]byte{
		it.Layer(it.File("etc/passwd", "root:x:0:0::/root:/bin/sh\n")),
		it.Layer(it.File("./etc/passwd", "root:x:0:0::/root:/bin/sh\nnode:x:1000:1000::/home/node:/bin/sh\nnobody:x:65534:65534::/nonexistent:\n")),
	}
	for _, c := range []struct {
		image oci.ImageConfig
		app   spec.App
		lost  string
	}{
		{oci.ImageConfig{User: "node"}, spec.App{Stateful: true}, "/home/node"},
		{oci.ImageConfig{}, spec.App{Stateful: true, User: "1000:1000"}, "/home/node"},
		{oci.ImageConfig{}, spec.App{Stateful: true, User: "root"}, "/root"},
		{oci.ImageConfig{Env: []string{"HOME=/app"}}, spec.App{Stateful: true}, "/app"},
		{oci.ImageConfig{User: "node"}, spec.App{}, ""},
		{oci.ImageConfig{User: "node"}, spec.App{Stateful: true, Env: map[string]string{"HOME": "/home/node"}}, ""},
		{oci.ImageConfig{User: "node", Volumes: map[string]struct{}{"/home/": {}}}, spec.App{Stateful: true}, ""},
		{oci.ImageConfig{User: "node"}, spec.App{Stateful: true, Volumes: []spec.Volume{{Host: "/mnt", Path: "/home/node"}}}, ""},
		{oci.ImageConfig{User: "root"}, spec.App{Stateful: true}, ""},
		{oci.ImageConfig{User: "nobody"}, spec.App{Stateful: true}, ""},
		{oci.ImageConfig{User: "77"}, spec.App{Stateful: true}, ""},
	} {
		var store releasetest.Memory
		manifest, err := release.Read(t.Context(), it.Layout(it.Image{Config: c.image, Layers: layers}).Write(t.TempDir()), &store)
		if err != nil {
			t.Fatal(err)
		}
		c.app.Runtime, c.app.Command = spec.Container, []string{"/run"}
		if _, err := inspect.Release(c.app, manifest, &store, new(image.Learnt)); (err == nil) != (c.lost == "") || err != nil && !strings.Contains(err.Error(), c.lost) {
			t.Errorf("%+v as %q: %v", c.image, c.app.User, err)
		}
	}
}
