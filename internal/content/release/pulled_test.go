package release_test

import (
	"fmt"
	"io/fs"
	"os/exec"
	"path/filepath"
	"testing"
)

// pulled clones a repository under one umask, and pulls its second commit under another.
// The scripts run in the clone, before and after the pull.
func pulled(t *testing.T, clone, pull fs.FileMode, before, after string) string {
	t.Helper()
	dir := t.TempDir()
	script := exec.Command("sh", "-ec", fmt.Sprintf(`
		commit() { git -C origin add . && git -C origin -c user.name=a -c user.email=a@b commit -qm change; }
		umask 022; git init -q origin; mkdir origin/app; echo 1 | tee origin/app/page origin/app/key origin/app/run; chmod +x origin/app/run; commit
		(umask %03o; git clone -q --no-local origin clone; cd clone; %s)
		mkdir origin/app/new; echo 2 | tee origin/app/page origin/app/run origin/app/new/file; commit
		(umask %03o; cd clone; git pull -q; %s)
		touch clone/app/page; git -C clone status`, clone, before, pull, after))
	script.Dir = dir
	if printed, err := script.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, printed)
	}
	return filepath.Join(dir, "clone")
}

func TestACommitIsOneReleaseWhateverUmaskPulledIt(t *testing.T) {
	t.Parallel()
	usual, some := pulled(t, 0o022, 0o022, "", ""), []fs.FileMode{0o022, 0o007, 0o027, 0o077}
	for _, clone := range some {
		for _, pull := range some {
			dir := pulled(t, clone, pull, "", "")
			for _, artifact := range []string{".", "app"} {
				if got := manifestAt(t, filepath.Join(dir, artifact)); got.ID() != manifestAt(t, filepath.Join(usual, artifact)).ID() {
					t.Errorf("cloned under %03o and pulled under %03o, %s has %+v", clone, pull, artifact, got.Entries())
				}
			}
		}
	}
}

func TestAPullOpensNoPrivateFile(t *testing.T) {
	t.Parallel()
	// The key is dated back, so that its chmod does not fall in the tick in which it was written.
	const chosen = "touch -d yesterday app/key; chmod 600 app/key"
	for name, c := range map[string]struct {
		pull          fs.FileMode
		before, after string
		private       []string
	}{
		"chosen before a strict pull":      {0o077, chosen, "", []string{"app/key"}},
		"chosen at once after a pull":      {0o027, "", "chmod 600 app/run", []string{"app/run"}},
		"written by another than git":      {0o022, "", "umask 077; cp app/key new; mv new app/key; echo 1 >app/key", []string{"app/key"}},
		"untracked and rotated":            {0o027, "echo 1 >app/tls; chmod 640 app/tls; echo 2 >app/tls", "", []string{"app/tls"}},
		"edited after its chmod":           {0o027, "chmod 640 app/key; echo 2 >app/key", "", []string{"app/key"}},
		"a directory of keys":              {0o027, "", "mkdir app/keys; echo 1 >app/keys/a", []string{"app/keys"}},
		"decrypted in place":               {0o077, "", "echo secret >app/run", []string{"app/run"}},
		"untracked, in a pulled directory": {0o077, "", "echo secret >app/new/.pgpass", []string{"app/new", "app/new/.pgpass"}},
	} {
		read := manifestAt(t, pulled(t, 0o022, c.pull, c.before, c.after))
		for _, path := range c.private {
			if entry, found := read.Find(path); !found || entry.Mode&0o007 != 0 {
				t.Errorf("%s: %s is shipped as %04o", name, path, entry.Mode)
			}
		}
		if entry, _ := read.Find("app/new/file"); entry.Mode != 0o644 {
			t.Errorf("%s: a pulled file is shipped as %04o", name, entry.Mode)
		}
	}
}

func TestACopyOfAPulledCheckoutIsTheSameRelease(t *testing.T) {
	t.Parallel()
	// The key is dated back, so that it was not written in the tick of the pull.
	const chosen = "touch -d yesterday app/key; chmod 640 app/key"
	usual := manifestAt(t, pulled(t, 0o022, 0o022, chosen, ""))
	for _, pull := range []fs.FileMode{0o007, 0o027, 0o077} {
		dir := pulled(t, 0o022, pull, chosen, "")
		if err := exec.Command("cp", "-a", dir, dir+"-copy").Run(); err != nil {
			t.Fatal(err)
		}
		if got := manifestAt(t, dir+"-copy"); got.ID() != usual.ID() {
			t.Errorf("pulled under %03o, the copy has %+v", pull, got.Entries())
		}
	}
}
