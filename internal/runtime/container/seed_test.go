package container

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	oci "github.com/opencontainers/image-spec/specs-go/v1"
	"golang.org/x/sys/unix"

	it "lodestar/internal/content/image/imagetest"
	"lodestar/internal/protocol/spec"
)

func TestASeededVolumeIsSyncedFileByFileBeforeItIsUsed(t *testing.T) {
	r := newRig(t)
	image, stateful := r.image(oci.ImageConfig{Volumes: map[string]struct{}{"/srv": {}}}), spec.App{Stateful: true}
	volumes, l := r.containers.Path("volumes", "web"), r.newLauncher()
	l.sync = func(string) error { return unix.EIO }
	r.launchWith(l)
	if exit := r.Exit(r.start(image, stateful, "")); !exit.Refused || len(must(os.ReadDir(volumes))) > 0 {
		t.Errorf("its seed could not be synced, and it left %v and %+v", must(os.ReadDir(volumes)), exit)
	}

	var synced []string
	l.sync = func(path string) error {
		if unix.Access(volumes+"/srv", unix.F_OK) == nil {
			synced = append(synced, "renamed")
		}
		synced = append(synced, regexp.MustCompile(`%draft-[^/]*`).ReplaceAllString(strings.TrimPrefix(path, volumes), "draft"))
		return nil
	}
	for _, app := range []spec.App{stateful, stateful, {}} {
		r.prints(image, app, "cat /srv/text", "whole")
	}
	if want := []string{"/draft", "/draft/text", "renamed", ""}; !slices.Equal(synced, want) {
		t.Errorf("it synced %q, and should have synced %q", synced, want)
	}
}

func TestANewVolumeOfAnotherUserGoesToTheAppsAtOnce(t *testing.T) {
	for user, want := range map[string]string{"7": "7\n7", "root": "999\n999"} {
		t.Run(user, func(t *testing.T) {
			r := newRig(t)
			dir, file := it.Dir("data", 0o755), it.File("data/rows", "")
			dir.Uid, file.Uid = 999, 999
			config := oci.ImageConfig{Volumes: map[string]struct{}{"/data": {}}}
			image := it.Layout(it.Image{Config: config, Layers: [][]byte{r.shell, it.Layer(dir, file)}}).Write(t.TempDir())
			r.prints(image, spec.App{User: user, Stateful: true}, "cd /data; touch new rows && stat -c %u . rows", want)
		})
	}
}

func TestAllThatRootMadeInANewVolumeGoesToTheApp(t *testing.T) {
	r := newRig(t)
	config := oci.ImageConfig{Volumes: map[string]struct{}{"/data": {}}}
	image := it.Layout(it.Image{Config: config, Layers: [][]byte{r.shell, it.Layer(it.Dir("data", 0o755), it.Dir("data/db", 0o755))}}).Write(t.TempDir())
	r.prints(image, spec.App{Stateful: true}, "touch /data/db/rows && echo written", "written")
}
