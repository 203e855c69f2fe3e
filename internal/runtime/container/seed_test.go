package container

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	oci "github.com/opencontainers/image-spec/specs-go/v1"
	"golang.org/x/sys/unix"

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
