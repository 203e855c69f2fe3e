package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	oci "github.com/opencontainers/image-spec/specs-go/v1"

	"lodestar/internal/content/image/imagetest"
)

// writeModel gives the weights a mode that only their owner can read, as some libraries save them.
func writeModel(t *testing.T, dir, weights string) string {
	must(0, os.Chmod(write(t, filepath.Join(dir, "model", "v1", "weights"), weights), 0o600))
	return write(t, filepath.Join(dir, "model.yaml"), "kind: Files\nmetadata: {name: my-model}\nspec: {artifact: model, targets: {clusters: [moon]}}\n")
}

const readsModel = `cd $LODESTAR_USES_MY_MODEL/v1 || exit; W=$(cat weights); [ $W = bad ] && echo cannot load it && exit 1
(echo spoilt >weights || touch added || touch ../added || rm -f weights) 2>/dev/null && W=writable
echo "serving $W"; trap exit TERM; sleep 600 & wait`

func TestAModelRollsItsUsersAndABadOneReverts(t *testing.T) {
	t.Parallel()
	s, dir := newStation(t), t.TempDir()
	s.startMoon()
	writeModel(t, dir, "one")
	user := func(name, uses string) string {
		path := writeApplied(t, dir, name, "{clusters: [moon]}", "  rollout: {deadline: 100h, minHealthy: 3s}\n  uses: ["+uses+"]\n")
		write(t, filepath.Join(dir, "files", "run.sh"), readsModel)
		return path
	}
	s.run("deploy -f "+user("api", "my-model"), 2, "spec.uses", "deploy it first")
	user("batch", "my-model")
	s.applies(dir, "[{my-model saved 1} {api saved 1} {batch saved 1}]")
	s.run("wait --change 1", 0)
	s.shows("logs api --cluster moon --wait", "serving one")

	writeModel(t, dir, "two")
	s.applies(dir, "[{my-model saved 2} {api unchanged 1} {batch unchanged 1}]")
	s.run("wait --change 2", 0)
	s.shows("logs batch --cluster moon --wait", "serving two")
	var copies []os.FileInfo
	for _, path := range must(filepath.Glob(filepath.Join(filepath.Dir(s.config("cluster/moon/machine/0")), "data/apps/releases/*/files/v1/weights"))) {
		if string(must(os.ReadFile(path))) == "two" {
			copies = append(copies, must(os.Stat(path)))
		}
	}
	if len(copies) != 2 || os.SameFile(copies[0], copies[1]) {
		t.Errorf("two users do not each have a file: %v", copies)
	}

	s.run("deploy -f "+writeModel(t, dir, "bad"), 0)
	s.run("wait my-model", 4, "generation 3 of my-model failed")
	s.shows("explain my-model", "which uses it", "cannot load it")
	s.shows("logs api --cluster moon --wait", "serving two")
	s.run("rollback my-model --to 1 --cluster moon", 0)
	s.run("wait my-model", 0)
	s.shows("logs api --cluster moon --wait", "serving one")

	s.run("deploy --dry-run -f "+write(t, filepath.Join(t.TempDir(), "got.yaml"), s.run("get my-model", 0, "kind: Files")), 0)
	s.run("deploy -f "+user("batch", "api"), 3, "api is not kind: Files on moon")
	must(0, os.Remove(filepath.Join(dir, "batch.yaml")))
	must(0, os.Remove(filepath.Join(dir, "model.yaml")))
	s.run("apply --prune -f "+dir, 3, "api needs my-model on moon")
}

func TestAContainersRootCanReadAModelAndNotChangeIt(t *testing.T) {
	t.Parallel()
	shell := imagetest.Shell(t)
	o, dir := operateLabOf(t, withoutRaceDetector(t), "web", nil), t.TempDir()
	o.run(0, "deploy", "-f", writeModel(t, dir, "one"), "--cluster", "mars")
	built := imagetest.Image{Name: "web:1", Config: oci.ImageConfig{Cmd: []string{"sh", "-c", "echo as $(id -u); " + readsModel}}, Layers: [][]byte{shell}}
	for i, uid := range []int{0, 1234} {
		file := o.file(imagetest.Files{"web.tar": imagetest.Layout(built).Tar()}, fmt.Sprintf("runtime: container, artifact: web.tar, user: '%d', uses: [my-model], %s", uid, neverLate))
		o.settles(1+i, 0, "deploy", "-f", file)
		o.logs(fmt.Sprint("as ", uid))
		o.logs("serving one")
	}
}

func TestConsoleDeploysFilesWhichOnlyTheirViewersMayUse(t *testing.T) {
	t.Parallel()
	s, dir := newStation(t), t.TempDir()
	s.startMoon()
	b := s.console()
	b.goTo("d", "Deploy")
	b.choose("spec", writeModel(t, dir, "one"))
	b.choose("archive", zipOf(t, filepath.Join(dir, "model")))
	b.sees("This would be generation 1")
	b.press("Deploy generation 1")
	b.sees("In place 1")

	token := strings.Fields(s.run("token create ci --role deployer --app api", 0))[0]
	s.with("LODESTAR_TOKEN="+token).run("deploy -f "+writeApplied(t, dir, "api", "{clusters: [moon]}", "  uses: [my-model]\n"), 3, "spec.uses", "viewer")
}
