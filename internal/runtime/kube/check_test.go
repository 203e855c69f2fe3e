package kube

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lodestar/internal/content/image"
	it "lodestar/internal/content/image/imagetest"
	"lodestar/internal/content/release"
)

func TestWhatCannotWorkIsRefusedBeforeItIsSent(t *testing.T) {
	pod := func(image string) string {
		return "{apiVersion: v1, kind: Pod, metadata: {generateName: a-}, spec: {containers: [{image: '" + image + "'}]}}"
	}
	pin := "@sha256:" + strings.Repeat("0", 64)
	for _, c := range []struct{ manifest, link, want string }{
		{pod("docker.io/library/web:1"), "", "[] <nil>"},
		{pod("index.docker.io/web:1") + "\n---\n{}\n---\n" + pod("web:1"), "", "[] <nil>"},
		{pod("web:2" + pin), "", "must find it by itself.] <nil>"},
		{pod("web:1" + pin), "", "does not have the digest in web:1@"},
		{pod("web" + pin), "", "does not have the digest in web@"},
		{pod("web:1"), "d", "[] <nil>"},
		{pod("web:1"), "../common/a.yaml", "link is a link to ../common/a.yaml"},
		{pod("web:1"), "../common", "link is a link to ../common"},
		{pod("web:1"), "/d/a.yaml", "link is a link to /d/a.yaml"},
		{pod("operator:1"), "", "No image field names"},
		{strings.Replace(pod("web:1"), "image:", "ports: [{containerPort: 80}, {containerPort: 80, protocol: UDP}], image:", 1), "", "[] <nil>"},
		{strings.Replace(pod("web:1"), "image:", "ports: [{containerPort: 80}, {containerPort: 80, protocol: TCP}], image:", 1), "", "port 80/TCP twice"},
		{strings.Replace(pod("web:1"), "image:", "env: [{name: A}, {name: A, value: $(A)}], image:", 1), "", "variable A twice"},
		{"{apiVersion: v1, kind: ConfigMap, metadata: {name: a}, data: {port: 80}}", "", "ConfigMap a: data.port must be text"},
	} {
		dir := it.Files{"d/a.yaml": []byte(c.manifest), "web.tar": it.Image{Name: "web:1"}.Docker().Tar()}.Write(t.TempDir())
		if c.link != "" {
			must(0, os.Symlink(c.link, filepath.Join(dir, "link")))
		}
		artifact := must(release.Open(t.Context(), dir))
		if got := fmt.Sprintln(Check(artifact.Manifest, artifact, new(image.Learnt))); !strings.Contains(got, c.want) {
			t.Errorf("%+v: got %s", c, got)
		}
		artifact.Close()
	}
}

func TestAHiddenManifestIsNamed(t *testing.T) {
	files := it.Files{"a.yaml": []byte(twoMaps), "._a.yaml": {0}, ".a/README.md": nil, ".old/b.yaml": nil, ".old/c.yaml": nil}
	artifact := must(release.Open(t.Context(), files.Write(t.TempDir())))
	defer artifact.Close()
	if notes := must(Check(artifact.Manifest, artifact, new(image.Learnt))); len(notes) != 1 || !strings.Contains(notes[0], ".old/b.yaml") {
		t.Errorf("got %q", notes)
	}
}
