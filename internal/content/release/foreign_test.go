package release

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lodestar/internal/platform/tooltest"
)

// foreignCheckouts commits some files on Linux. It gives that checkout, and one as git makes it on Windows.
func foreignCheckouts(t *testing.T, script, windowsOptions string) (linux, windows string) {
	dir := t.TempDir()
	tooltest.Path(t, "git")
	const build = `printf '\177ELF............\002' >app/server; printf 'built\r\n' >app/notes`
	shell := exec.CommandContext(t.Context(), "sh", "-ec", `umask 022; mkdir -p linux/app/bin; cd linux; git init -q
		printf '#!/bin/sh\n' >app/bin/run; cp app/bin/run app/bin/sourced; chmod +x app/bin/run; ln -s bin/run app/link
		echo '*.bat eol=crlf' >.gitattributes; printf 'echo\r\n' >app/x.bat; `+script+`
		git add -A; git -c user.name=n -c user.email=n@example.com commit -qm m; `+build+`; chmod +x app/server
		git clone -q -c core.symlinks=false -c core.fileMode=false `+windowsOptions+` . ../windows; cd ../windows; `+build+`
		touch app/Thumbs.db; find app -type f -exec chmod 666 {} +; find app -type d -exec chmod 777 {} +`)
	shell.Dir, shell.Env = dir, append(os.Environ(), "GIT_CONFIG_GLOBAL="+os.DevNull, "GIT_CONFIG_NOSYSTEM=1")
	if said, err := shell.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	return filepath.Join(dir, "linux/app"), filepath.Join(dir, "windows/app")
}

// readOn reads a directory as a system would that ignores letter case.
func readOn(t *testing.T, goos, dir string) (*Manifest, error) {
	files := newTree()
	if files.system = systemNamed(goos); files.system.finds != nil {
		files.system.finds = func(root, name string) (found bool) {
			_ = fs.WalkDir(os.DirFS(root), ".", func(other string, _ fs.DirEntry, err error) error {
				found = found || strings.EqualFold(name, other)
				return err
			})
			return found
		}
	}
	return read(t.Context(), dir, files, func(Chunk, []byte, origin) error { return nil })
}

func TestACheckoutHasOneReleaseOnEverySystem(t *testing.T) {
	linux, windows := foreignCheckouts(t, "true", "")
	want, err := readOn(t, "linux", linux)
	if err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(filepath.Join(linux, "bin/.DS_Store"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	for goos, dir := range map[string]string{"windows": windows, "darwin": linux} {
		if got, err := readOn(t, goos, dir); err != nil || got.ID() != want.ID() {
			t.Errorf("%s reads %+v, and not %+v: %v", goos, got, want, err)
		}
	}
}

func TestWhatAnotherSystemCannotKeepIsRefusedByName(t *testing.T) {
	for _, c := range []struct{ goos, script, options, deleted, untracked, want string }{
		{goos: "windows", script: "true", options: "-c core.autocrlf=true", want: `"bin/run" has CRLF line endings`},
		{goos: "windows", script: "true", untracked: "start", want: `whether the script "start" may be run`},
		{goos: "windows", script: "touch app/README app/readme", deleted: "README", want: `git has "README"`},
		{goos: "darwin", script: "mkdir app/Bin; touch app/Bin/RUN", deleted: "Bin", want: `git has "Bin/RUN"`},
		{goos: "darwin", script: "touch app/gone", deleted: "gone"},
	} {
		_, dir := foreignCheckouts(t, c.script, c.options)
		if c.deleted != "" {
			_ = os.RemoveAll(filepath.Join(dir, c.deleted))
		}
		if c.untracked != "" {
			_ = os.WriteFile(filepath.Join(dir, c.untracked), []byte("#!/bin/sh\n"), 0o600)
		}
		if _, err := readOn(t, c.goos, dir); (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
