package datatag

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/platform/loop/looptest"
	"lodestar/internal/platform/tooltest"
)

// inline does its blocking work at once.
type inline struct{ looptest.Loop }

func (inline) Go(work, done func()) {
	work()
	done()
}

func TestDataBringsItsTagsBackToItsOwnClusterOnly(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir := t.TempDir()
	data := filepath.Join(dir, "data", "db")
	fill := func() { check(errors.Join(os.MkdirAll(data, 0o700), os.WriteFile(data+"/rows", nil, 0o600))) }
	reinstall := func(cluster string) *Dir {
		check(os.RemoveAll(filepath.Join(dir, "since")))
		tags, err := Open(inline{looptest.New(t, 1)}, dir, cluster)
		check(err)
		return tags
	}
	expect := func(what string, tags *Dir, since, replica uint64) {
		t.Helper()
		all, err := tags.All()
		maps.DeleteFunc(all, func(_ string, n uint64) bool { return n == 0 })
		if err != nil || all["db"] != since || all["db@replica"] != replica || since == 0 && len(all) > 0 {
			t.Errorf("%s has the tags %v: %v", what, all, err)
		}
	}
	fill()
	tags := reinstall("moon")
	tags.Set("db", 3)
	tags.Set("db@replica", 2)
	backup, err := readCopy(data)
	check(err)
	putBack := func() {
		fill()
		check(unix.Setxattr(data, attribute, []byte(backup), 0))
	}
	expect("another cluster's disk", reinstall("mars"), 0, 0)
	tags = reinstall("moon")
	expect("a disk that was kept", tags, 3, 2)

	check(os.Remove(data + "/rows"))
	tags.Set("db@replica", 0)
	tags.Set("db", 0)
	putBack()
	expect("a backup that was put back after a purge", tags, 0, 0)
	check(os.Remove(data + "/rows"))
	expect("a disk that was emptied", reinstall("moon"), 0, 0)
	check(os.Rename(data, dir+"/old"))
	putBack()
	expect("a backup in a new directory", reinstall("moon"), 0, 0)

	tags = reinstall("moon")
	tags.Set("db", 5)
	check(os.Rename(data, dir+"/safe"))
	tags.Set("db", 0)
	check(os.Rename(dir+"/safe", data))
	expect("data that was kept out of a purge's way", tags, 0, 0)
}

func TestDataOnADiskWithoutAttributesIsFoundWithoutItsTags(t *testing.T) {
	dir := t.TempDir()
	data := filepath.Join(dir, "data", "db")
	if err := errors.Join(os.MkdirAll(data, 0o700), unix.Mount("plain", data, "ramfs", 0, "")); err != nil {
		tooltest.Lacks(t, "the right to mount: "+err.Error())
	}
	defer func() { _ = unix.Unmount(data, unix.MNT_DETACH) }()
	tags, err := Open(inline{looptest.New(t, 1)}, dir, "moon")
	if err != nil {
		t.Fatal(err)
	}
	tags.Set("db", 3)
	if err := errors.Join(os.WriteFile(data+"/rows", nil, 0o600), os.Remove(filepath.Join(dir, "since", "db"))); err != nil {
		t.Fatal(err)
	}
	all, err := tags.All()
	if err != nil {
		t.Fatal(err)
	}
	if since, listed := all["db"]; since != 0 || !listed || !tags.Contents("db").Folders[agent.DataFolder].Files {
		t.Errorf("the data counts as none: %v, %+v", all, tags.Contents("db"))
	}
}

// deferred keeps its blocking work for the test to do.
type deferred struct {
	looptest.Loop
	work *[]func()
}

func (d deferred) Go(work, _ func()) { *d.work = append(*d.work, work) }

func TestACopyThatIsWrittenAsAPurgeEndsIsRemoved(t *testing.T) {
	dir := t.TempDir()
	data := filepath.Join(dir, "data", "db") // it outlasts the purge, as a mount point does
	tags, err := Open(inline{looptest.New(t, 1)}, dir, "moon")
	if err := errors.Join(err, os.MkdirAll(data, 0o700)); err != nil {
		t.Fatal(err)
	}
	tags.Set("db", 3)
	late, err := readCopy(data)
	var work []func()
	tags.loop = deferred{looptest.New(t, 1), &work}
	tags.Set("db", 0)
	// A renewal had read the links before that, and only now writes.
	if err := errors.Join(err, unix.Setxattr(data, attribute, []byte(late), 0)); err != nil {
		t.Fatal(err)
	}
	for _, do := range work {
		do()
	}
	if text, err := readCopy(data); !errors.Is(err, unix.ENODATA) {
		t.Errorf("whatever is put there next has the tags %q: %v", text, err)
	}
}

func TestEachVolumeIsAFolderAndTheRuntimesOwnFilesAreNone(t *testing.T) {
	dir := t.TempDir()
	tags, err := Open(inline{looptest.New(t, 1)}, dir, "moon")
	for _, folder := range []string{"data/db", "volumes/db/var%2Flib%2Fdb/base", "volumes/db/tmp", "volumes/db/%draft-db-1/base"} {
		err = errors.Join(err, os.MkdirAll(filepath.Join(dir, folder), 0o700))
	}
	if err := errors.Join(err, os.WriteFile(dir+"/volumes/db/%root", nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	folders, withFiles := tags.Contents("db").Folders, 0
	for _, folder := range folders {
		if folder.Files {
			withFiles++
		}
	}
	if len(folders) != 3 || withFiles != 1 || folders[agent.DataFolder].Files {
		t.Errorf("the folders are %+v", folders)
	}
}
