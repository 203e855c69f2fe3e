package datatag

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/platform/disk/files"
	"lodestar/internal/platform/loop/looptest"
	"lodestar/internal/platform/tooltest"
)

// withDisk gives an app a file on a mount of its own, at a path under a new directory of the runtimes'.
func withDisk(t *testing.T, path string) (tags *Dir, point string) {
	dir := t.TempDir()
	point = filepath.Join(dir, path)
	if err := errors.Join(os.MkdirAll(point, 0o700), unix.Mount(t.TempDir(), point, "", unix.MS_BIND, "")); err != nil {
		tooltest.Lacks(t, "the right to mount: "+err.Error())
	}
	t.Cleanup(func() { _ = unix.Unmount(files.FindMount(dir), unix.MNT_DETACH) })
	tags, err := Open(inline{looptest.New(t, 1)}, dir, "moon")
	if err := errors.Join(err, os.WriteFile(point+"/rows", nil, 0o600), os.MkdirAll(dir+"/volumes/db/logs/old", 0o700)); err != nil {
		t.Fatal(err)
	}
	return tags, point
}

func TestNoDiskIsMovedWithWhatIsSetAside(t *testing.T) {
	for path, goesOn := range map[string]bool{"volumes/db/db": true, "volumes/db/db/wal": false, "data/db/wal": false} {
		tags, point := withDisk(t, path)
		if err := tags.setAside("db"); err == nil || files.FindMount(tags.dir) != point {
			t.Fatalf("%s: got %v, and the disk is at %s", path, err, files.FindMount(tags.dir))
		}
		err := errors.Join(os.Remove(point+"/rows"), tags.setAside("db"))
		kept, _ := filepath.Glob(filepath.Join(tags.dir, "aside/db/*/volumes/logs/old"))
		if (err == nil) != goesOn || (kept != nil) != goesOn || files.FindMount(tags.dir) != point {
			t.Errorf("%s, once it is empty: got %v, and %v is aside", path, err, kept)
		}
	}
}

func TestAVolumesDiskBringsItsTagsBack(t *testing.T) {
	tags, _ := withDisk(t, "volumes/db/db")
	tags.Set("db", 3)
	tags.Set("db@replica", 2)
	if err := os.RemoveAll(tags.tags); err != nil {
		t.Fatal(err)
	}
	tags, err := Open(inline{looptest.New(t, 1)}, tags.dir, "moon")
	if all, unread := tags.All(); errors.Join(err, unread) != nil || all["db"] != 3 || all["db@replica"] != 2 {
		t.Errorf("got %v, %v and %v", all, err, unread)
	}
}

func TestAnOutboxIsNotSetAsideWithTheData(t *testing.T) {
	dir := t.TempDir()
	waiting := filepath.Join(dir, "volumes/db", agent.OutboxDir, "dumps/monday")
	tags, err := Open(inline{looptest.New(t, 1)}, dir, "moon")
	if err := errors.Join(err, os.MkdirAll(waiting, 0o700), os.MkdirAll(dir+"/volumes/db/logs/old", 0o700), tags.setAside("db")); err != nil {
		t.Fatal(err)
	}
	aside, _ := filepath.Glob(filepath.Join(dir, "aside/db/*/volumes/*"))
	if _, err := os.Stat(waiting); err != nil || len(aside) != 1 {
		t.Errorf("got %v, and %v is aside", err, aside)
	}
}

func TestEachDiskThatAnAppsDataIsOnIsCounted(t *testing.T) {
	for path, want := range map[string]int{"data": 1, "data/db": 1, "volumes/db/db": 1, "data/other": 0} {
		if tags, _ := withDisk(t, path); len(tags.Contents("db").Disks) != want {
			t.Errorf("with a disk at %s: got %v", path, tags.Contents("db").Disks)
		}
	}
}
