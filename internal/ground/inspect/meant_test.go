package inspect

import (
	"archive/tar"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	oci "github.com/opencontainers/image-spec/specs-go/v1"

	"lodestar/internal/content/image"
	it "lodestar/internal/content/image/imagetest"
	"lodestar/internal/content/release"
	"lodestar/internal/protocol/spec"
)

const pointer = "version https://git-lfs.github.com/spec/v1\noid sha256:4d7a214614ab2935c943f9e0ff69d22eadbb8f32b1258daaa5e2ca24d17e2393\nsize 2097152\n"

// build lays files out in top/app, beside top/blobs/5f. A text that begins with "->" is a link's, and TOP in any is that directory.
func build(t *testing.T, files map[string]string) (dir string) {
	top := t.TempDir()
	files["../blobs/5f"], files["README"] = "weights", "notes"
	for name, text := range files {
		path, text := filepath.Join(top, "app", name), strings.ReplaceAll(text, "TOP", top)
		err := os.MkdirAll(filepath.Dir(path), 0o755)
		if target, isLink := strings.CutPrefix(text, "->"); isLink {
			err = errors.Join(err, os.Symlink(target, path))
		} else {
			err = errors.Join(err, os.WriteFile(path, []byte(text), 0o755))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	return filepath.Join(top, "app")
}

// judge gives what the command line and the ground say of an artifact.
func judge(t *testing.T, app spec.App, path string) (here, onGround error) {
	artifact, err := release.Open(t.Context(), path)
	if err != nil {
		t.Fatal(err)
	}
	defer artifact.Close()
	_, here = Meant(app, artifact.Manifest, artifact, &artifact.Built)
	_, onGround = Meant(app, artifact.Manifest, artifact, nil)
	return here, onGround
}

func TestWhatStandsForFilesOnTheBuilderIsRefusedByName(t *testing.T) {
	type files = map[string]string
	runs := func(command ...string) spec.App { return spec.App{Runtime: spec.Process, Command: command} }
	model, plain, serves := spec.App{Runtime: spec.OnlyFiles}, runs("sh"), runs("./venv/bin/serve")
	mounted := spec.App{Runtime: spec.Process, Volumes: []spec.Volume{{Host: "/home/ops/maps"}}}
	venv := func(line string) files { return files{"venv/bin/serve": line + "\n", "venv/bin/python": "->/bin/sh"} }
	for name, c := range map[string]struct {
		app   spec.App
		files files
		// named is in the refusal. The ground gives that too if sure is set.
		named string
		sure  bool
	}{
		"a model's link to a cache":  {model, files{"net": "->../blobs/5f"}, "net is a link", true},
		"a model's absolute link":    {model, files{"net": "->/usr/share/net"}, "net is a link", true},
		"a link to a link":           {model, files{"a": "->d/b", "d/b": "->../../blobs/5f"}, "a is a link", true},
		"a model's own link":         {app: model, files: files{"latest": "->v1/net", "v1/net": "x"}},
		"a link to a neighbour":      {plain, files{"lib": "->../blobs"}, "lib is a link", false},
		"an absolute one":            {plain, files{"lib": "->TOP/blobs"}, "lib is a link", false},
		"one into the artifact":      {plain, files{"lib": "->TOP/app/missing"}, "lib is a link", false},
		"one into a home":            {plain, files{"python": "->/home/ada/.pyenv/python"}, "python is a link", true},
		"one into git-annex":         {plain, files{"net": "->.git/annex/objects/x"}, "net is a link", true},
		"one into a volume":          {app: mounted, files: files{"maps": "->/home/ops/maps/new"}},
		"links to a machine's files": {app: plain, files: files{"sh": "->/bin/sh", "log": "->/dev/null", "data": "->/srv/only-at-the-site"}},
		"one that leads nowhere":     {app: plain, files: files{"old": "->../gone"}},

		"a pointer":                {model, files{"net.onnx": pointer}, "net.onnx is a pointer of Git LFS", true},
		"one from Windows":         {plain, files{"a/net": strings.ReplaceAll(pointer, "\n", "\r\n")}, "a/net is a pointer", true},
		"one of git-annex":         {model, files{"net": "/annex/objects/SHA256E-s9--" + strings.Repeat("a", 64) + ".bin\n"}, "git annex get", true},
		"a text that explains one": {app: model, files: files{"notes": "Pointers begin:\n" + pointer}},

		"pip's script":                {serves, venv("#!TOP/app/venv/bin/python"), "names /", true},
		"one built in a container":    {serves, venv("#!/opt/app/venv/bin/python -E"), "names /opt/app/venv/bin/python,", true},
		"one with a long path":        {serves, venv("#!/bin/sh\n'''exec' /build/venv/bin/python \"$0\" \"$@\""), "names /build/venv/bin/python,", true},
		"one that a shell starts":     {runs("sh", "-c", "exec venv/bin/serve -v"), venv("#!/build/venv/bin/python"), "venv/bin/serve names", true},
		"an interpreter in a home":    {serves, venv("#!/usr/bin/env /home/ada/bin/node"), "names /home/ada/bin/node,", true},
		"one that is named first":     {app: runs("venv/bin/python", "venv/bin/serve"), files: venv("#!/build/venv/bin/python")},
		"the machine's":               {app: runs("bin/serve"), files: files{"bin/serve": "#!/usr/bin/python\n", "bin/python": "x"}},
		"one that the machine brings": {app: serves, files: venv("#!/opt/conda/bin/python")},
	} {
		here, onGround := judge(t, c.app, build(t, c.files))
		if (here == nil) != (c.named == "") || here != nil && !strings.Contains(here.Error(), c.named) || (onGround != nil) != c.sure {
			t.Errorf("%s: %v; on the ground: %v", name, here, onGround)
		}
	}
}

func TestAnArchiveWithALinkOutOfItIsRefused(t *testing.T) {
	dir := build(t, map[string]string{"net": "->../blobs/5f"})
	for flags, refused := range map[string]bool{"-cf": true, "-chf": false} {
		if out, err := exec.Command("tar", flags, dir+".tar", "-C", dir, ".").CombinedOutput(); err != nil {
			t.Fatal(string(out), err)
		}
		if err, _ := judge(t, spec.App{Runtime: spec.Process}, dir+".tar"); (err != nil) != refused {
			t.Errorf("tar %s: %v", flags, err)
		}
	}
}

func TestAProgramIsRefusedUnlessItsAppHasItsFileCapabilities(t *testing.T) {
	const netRaw = "\x01\x00\x00\x02\x00\x20\x00\x00" + "\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00"
	file, err := os.Create(filepath.Join(t.TempDir(), "probe.tar"))
	if err != nil {
		t.Fatal(err)
	}
	archive := tar.NewWriter(file)
	header := &tar.Header{Name: "./ping", Mode: 0o755, PAXRecords: map[string]string{"SCHILY.xattr.security.capability": netRaw}}
	if err := errors.Join(archive.WriteHeader(header), archive.Close(), file.Close()); err != nil {
		t.Fatal(err)
	}
	if err, _ := judge(t, spec.App{Runtime: spec.Process}, file.Name()); err == nil || !strings.Contains(err.Error(), "ping has file capabilities") {
		t.Errorf("without NET_RAW: %v", err)
	}
	if err, _ := judge(t, spec.App{Runtime: spec.Process, Capabilities: []spec.Capability{"NET_RAW"}}, file.Name()); err != nil {
		t.Errorf("with it: %v", err)
	}
}

func TestAnImageIsRefusedForAPointerAmongItsOwnFiles(t *testing.T) {
	for name, c := range map[string]struct {
		layers         [][]byte
		refused, noted bool
	}{
		"its own":       {layers: [][]byte{it.Layer(it.File("app/net.onnx", pointer))}, refused: true},
		"a library's":   {layers: [][]byte{it.Layer(it.File("app/node_modules/a/logo", pointer))}, noted: true},
		"fetched later": {layers: [][]byte{it.Layer(it.File("app/net.onnx", pointer)), it.Layer(it.File("app/net.onnx", "weights"))}},
		"deleted later": {layers: [][]byte{it.Layer(it.File("app/docs/logo", pointer)), it.Layer(it.File("app/.wh.docs", ""))}},
	} {
		saved := it.Image{Config: oci.ImageConfig{Cmd: []string{"serve"}, WorkingDir: "/app"}, Layers: c.layers}.Docker()
		files, err := release.Open(t.Context(), saved.Write(t.TempDir()))
		if err != nil {
			t.Fatal(err)
		}
		defer files.Close()
		if notes, err := Release(spec.App{Runtime: spec.Container}, files.Manifest, files, new(image.Learnt)); errors.Is(err, ErrUnmeant) != c.refused || (notes != nil) != c.noted {
			t.Errorf("%s: %q, %v", name, notes, err)
		}
	}
}
