package main

import (
	"path/filepath"
	"strings"
	"testing"

	"lodestar/api"
	"lodestar/internal/content/image/imagetest"
	"lodestar/internal/protocol/spec"
)

func TestRootContainersAndKubernetesAppsNeedAPermission(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	file := func(more string) string {
		image := imagetest.Image{Name: "web", Layers: [][]byte{imagetest.Layer()}}
		files := imagetest.Files{"web.tar": image.Docker().Tar(), "k/a.yaml": []byte("{apiVersion: v1, kind: ConfigMap, metadata: {name: a}}")}
		return " -f " + write(t, filepath.Join(files.Write(t.TempDir()), "app.yaml"), "metadata: {name: web}\nspec: {"+more+"}\n")
	}
	const container = "runtime: container, artifact: web.tar, command: [/web], user: "
	bo := s.with("LODESTAR_TOKEN=" + strings.TrimSpace(s.run("token create bo --role deployer", 0)))
	cy := s.with("LODESTAR_TOKEN=" + s.run("token create cy --role deployer --cluster mars --privileged", 0))
	bo.run("deploy --cluster mars"+file(container+"'1000:0'"), 0)
	for _, app := range []string{file(container + "root"), file(container + "'00:7'"), file("runtime: kubernetes, artifact: k")} {
		bo.run("deploy --cluster mars --dry-run"+app, 3, "--privileged")
		bo.run("deploy --cluster mars"+app, 3, "--privileged")
		cy.run("deploy --cluster mars"+app, 0)
	}
	s.run("audit --by bo", 0, "REFUSED: bo may not deploy web to mars")
	s.run("token list", 0, "deployer on mars (privileged)")
	bo.run("rollback web --cluster mars --priority routine", 3, "--privileged")
	bo.run("rollback web --cluster mars --priority routine --to 1", 0)

	// A client need not ask before it submits.
	submission := tinyDeploy(t, s.client(), "web", "one", "mars")
	submission.Spec.Runtime, submission.Spec.User = spec.Container, "0"
	if _, err := bo.client().Submit(t.Context(), submission); api.KindOf(err) != api.Forbidden {
		t.Errorf("got %v", err)
	}
}
