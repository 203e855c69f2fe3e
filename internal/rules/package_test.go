package rules

import (
	"io/fs"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
	"testing"

	"lodestar/internal/platform/tooltest"
)

// packagedManual builds the Debian package around an empty program, and unpacks its documents.
func packagedManual(t *testing.T) fs.FS {
	t.Helper()
	tooltest.Path(t, "dpkg-deb")
	dir := t.TempDir()
	build := exec.CommandContext(t.Context(), "bash", "-ec", `
		go() { :; }; git() { echo 1; }; export -f go git
		install -D /dev/null "$0/bin/lodestar-linux-amd64"
		VERSION=1 ../../packaging/build "$0" amd64
		dpkg-deb --extract "$0"/*.deb "$0/root"`, dir)
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return os.DirFS(filepath.Join(dir, "root/usr/share/doc/lodestar"))
}

func TestThePackagedPagesLinkToEachOther(t *testing.T) {
	t.Parallel()
	manual := packagedManual(t)
	for _, page := range matching(t, "README.md", "CHANGELOG.md", "docs/*.md") {
		text, err := fs.ReadFile(manual, path.Base(page))
		if err != nil {
			t.Fatal(err)
		}
		for _, link := range localLink.FindAllStringSubmatch(string(text), -1) {
			file, _, _ := strings.Cut(link[1], "#")
			if _, err := fs.Stat(manual, path.Clean(file)); err != nil {
				t.Errorf("%s links to %s, which the package lacks", page, file)
			}
		}
	}
}
