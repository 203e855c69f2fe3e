package inspect_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lodestar/internal/content/image"
	"lodestar/internal/content/release"
	"lodestar/internal/ground/inspect"
	"lodestar/internal/protocol/spec"
)

func artifact(t *testing.T) *release.Artifact {
	t.Helper()
	dir := t.TempDir()
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	check(os.MkdirAll(filepath.Join(dir, "v1/bin"), 0o755))
	for name, text := range map[string]string{
		"v1/bin/serve": "#!/bin/sh\n", "dos": "#!/usr/bin/env bash\r\n", "marked": "\ufeff#!/bin/sh\n", "old.pl": "#!/usr/bin/perl -w\r\n", "empty": "",
	} {
		check(os.WriteFile(filepath.Join(dir, name), []byte(text), 0o755))
	}
	check(os.WriteFile(filepath.Join(dir, "plain"), []byte("#!/bin/sh\n"), 0o644))
	for name, target := range map[string]string{"current": "v1/bin", "python": "/usr/bin/python3", "round": "round"} {
		check(os.Symlink(target, filepath.Join(dir, name)))
	}
	opened, err := release.Open(t.Context(), dir)
	check(err)
	t.Cleanup(func() { _ = opened.Close() })
	return opened
}

func TestOnlyWhatCannotStartIsRefused(t *testing.T) {
	files := artifact(t)
	process := func(program string) spec.App { return spec.App{Runtime: spec.Process, Command: []string{program}} }
	hooked, checked := process("sh"), process("sh")
	hooked.Hooks.BeforeRollout, checked.Health.Exec = []string{"./migrate"}, []string{"./probe"}
	for _, c := range []struct {
		app  spec.App
		want string
	}{
		{process("v1/bin/serve"), ""}, {process("./current/serve"), ""}, {process("./current/../bin/serve"), ""},
		{process("./python"), ""}, {process("/bin/sh"), ""}, {process("../other"), ""}, {process("./old.pl"), ""},
		{checked, "spec.health.exec"},
		{process("./serve"), `did you mean "./v1/bin/serve"`},
		{process("./round"), "has no ./round"},
		{process("./v1"), "directory"},
		{process("./plain"), "not executable"},
		{process("./empty"), "empty"},
		{process("./dos"), "CRLF"},
		{process("./marked"), "byte order mark"},
		{hooked, "spec.hooks.beforeRollout"},
		{spec.App{Runtime: spec.Container}, "image"},
	} {
		_, err := inspect.Release(c.app, files.Manifest, files, new(image.Learnt))
		if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%v gave %v, not %q", c.app.Command, err, c.want)
		}
	}
}
