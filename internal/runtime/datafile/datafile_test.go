package datafile_test

import (
	"bytes"
	"compress/gzip"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/runtime/datafile"
)

func TestOnlyRegularFilesWithinTheDirectoryAndTheLimitAreRead(t *testing.T) {
	dir := t.TempDir()
	in := func(name string) string { return filepath.Join(dir, "app", name) }
	noise := make([]byte, 3*message.PartSize)
	rand.Read(noise)
	contents := map[string][]byte{"empty": nil, "noise": noise, "sub/text": bytes.Repeat([]byte("row\n"), 2<<20), "link": bytes.Repeat([]byte("row\n"), 2<<20)}
	if err := errors.Join(os.MkdirAll(in("sub"), 0o700), os.WriteFile(in("empty"), nil, 0o600), os.WriteFile(in("sub/text"), contents["sub/text"], 0o600),
		os.WriteFile(in("../other"), nil, 0o600), os.WriteFile(in("noise"), noise, 0o600), os.WriteFile(in("huge"), nil, 0o600), os.Truncate(in("huge"), message.MaxFile+1),
		os.Symlink("sub/text", in("link")), os.Symlink("../other", in("out")), os.Symlink(dir, in("parent")), syscall.Mkfifo(in("pipe"), 0o600)); err != nil {
		t.Fatal(err)
	}
	files := datafile.Open(dir, t.TempDir())
	for path, want := range contents {
		file, err := files.Snapshot(1, "app", path)
		if got := unpack(t, files, file); err != nil || !bytes.Equal(got, want) || file.Size != int64(len(want)) || file.Sum != digest.Of(want) {
			t.Errorf("%s gave %d bytes: %v", path, len(got), err)
		}
		files.Drop(1, "app")
	}
	for path, want := range map[string]string{
		"../other": "escapes", "out": "escapes", "parent/other": "escapes", "absent": "no such file",
		"sub": "not a regular", "pipe": "not a regular", "huge": "over the limit",
	} {
		if _, err := files.Snapshot(1, "app", path); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %v, not %q", path, err, want)
		}
	}
}

func unpack(t *testing.T, files *datafile.Dir, file message.File) []byte {
	t.Helper()
	var packed bytes.Buffer
	for index := range file.Parts {
		described, data, err := files.Part(1, "app", index)
		if packed.Write(data); err != nil || described != file {
			t.Fatalf("part %d is of %+v: %v", index, described, err)
		}
	}
	unpacker, err := gzip.NewReader(&packed)
	if err != nil {
		t.Fatal(err)
	}
	content, err := io.ReadAll(unpacker)
	if err != nil {
		t.Fatal(err)
	}
	return content
}

func TestASnapshotOutlivesItsFileAndARestartUntilItIsAbandoned(t *testing.T) {
	dir, snapshots := t.TempDir(), t.TempDir()
	path := filepath.Join(dir, "app", "dump")
	if err := errors.Join(os.Mkdir(filepath.Dir(path), 0o700), os.WriteFile(path, []byte("rows"), 0o600)); err != nil {
		t.Fatal(err)
	}
	taken, err := datafile.Open(dir, snapshots).Snapshot(1, "app", "dump")
	if err = errors.Join(err, os.Remove(path)); err != nil {
		t.Fatal(err)
	}
	files := datafile.Open(dir, snapshots)
	if again, err := files.Snapshot(1, "app", "dump"); again != taken || string(unpack(t, files, again)) != "rows" {
		t.Errorf("took %+v, and then found %+v: %v", taken, again, err)
	}
	if err := os.Chtimes(filepath.Join(snapshots, "app", "1"), time.Time{}, time.Now().AddDate(0, -2, 0)); err != nil {
		t.Fatal(err)
	}
	if _, _, err := datafile.Open(dir, snapshots).Part(1, "app", 0); err == nil {
		t.Error("an abandoned snapshot stayed")
	}
}

func TestAnAbsoluteLinkIsFollowedOnlyWithinTheData(t *testing.T) {
	dir := t.TempDir()
	data := filepath.Join(dir, "app")
	err := errors.Join(os.MkdirAll(data+"/days", 0o700), os.Mkdir(data+"2", 0o700), os.WriteFile(data+"/days/1", []byte("21.5"), 0o600), os.WriteFile(data+"2/1", nil, 0o600))
	for link, target := range map[string]string{
		"latest": data + "/days/1", "days/contained": "/lodestar/data/days/1", "folder": data + "/days/", "top": data, "chain": "days/../latest",
		"sibling": data + "2/1", "up": data + "/../app2/1", "loop": data + "/loop",
	} {
		err = errors.Join(err, os.Symlink(target, filepath.Join(data, link)))
	}
	if err != nil {
		t.Fatal(err)
	}
	for _, path := range []string{"latest", "days/contained", "folder/1", "top/top/folder/contained", "chain"} {
		if file, err := datafile.Open(dir, t.TempDir()).Snapshot(1, "app", path); err != nil || file.Sum != digest.Of([]byte("21.5")) {
			t.Errorf("%s gave %+v and %v", path, file, err)
		}
	}
	for path, want := range map[string]string{"sibling": "escapes", "up": "escapes", "top/../app2/1": "escapes", "loop": "too many"} {
		if _, err := datafile.Open(dir, t.TempDir()).Snapshot(1, "app", path); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %v, not %q", path, err, want)
		}
	}
}
