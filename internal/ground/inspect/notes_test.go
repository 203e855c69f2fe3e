package inspect_test

import (
	"slices"
	"strings"
	"testing"

	oci "github.com/opencontainers/image-spec/specs-go/v1"

	"lodestar/internal/content/image"
	it "lodestar/internal/content/image/imagetest"
	"lodestar/internal/content/release"
	"lodestar/internal/ground/inspect"
	"lodestar/internal/protocol/spec"
)

func TestWhatWillDifferOnTheClusterIsNoted(t *testing.T) {
	ping := it.File("bin/ping", "")
	ping.PAXRecords = map[string]string{"SCHILY.xattr.security.capability": "\x01\x00\x00\x02\x00\x24" + strings.Repeat("\x00", 14)}
	database := it.Image{Config: oci.ImageConfig{Cmd: []string{"db"}, Volumes: map[string]struct{}{"/var/db": {}}}, Layers: [][]byte{it.Layer(ping)}}.Docker()
	python := spec.App{Runtime: spec.Process, Command: []string{"$(LODESTAR_DATA)/python"}}
	for _, c := range []struct {
		app   spec.App
		files it.Files
		want  []string
	}{
		{python, it.Files{"__pycache__/a.cpython-311.pyc": []byte("\xa7\r\r\n\x00\x00\x00\x00")}, []string{"checked-hash"}},
		{python, it.Files{"__pycache__/a.cpython-311.pyc": []byte("\xa7\r\r\n\x03\x00\x00\x00"), "alone.pyc": make([]byte, 16)}, nil},
		{spec.App{Runtime: spec.Container}, database, []string{"capabilities: [NET_RAW]", "stateful: true"}},
		{spec.App{Runtime: spec.Container, Stateful: true, Capabilities: []spec.Capability{"cap_net_raw"}}, database, nil},
	} {
		files, err := release.Open(t.Context(), c.files.Write(t.TempDir()))
		if err != nil {
			t.Fatal(err)
		}
		defer files.Close()
		if notes, err := inspect.Release(c.app, files.Manifest, files, new(image.Learnt)); err != nil || !slices.EqualFunc(notes, c.want, strings.Contains) {
			t.Errorf("got %q and %v, want %q", notes, err, c.want)
		}
	}
}
