package release

import (
	"archive/tar"
	"archive/zip"
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/ulikunitz/xz"
	"pgregory.net/rapid"
)

func noise(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func ok(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type member struct {
	name string
	kind byte
	mode int64
	link string
	data []byte
}

func regular(name string, data []byte) member {
	return member{name: name, kind: tar.TypeReg, mode: 0o644, data: data}
}

var sample = []member{
	{name: "./", kind: tar.TypeDir, mode: 0o700},
	{name: "./bin/app", kind: tar.TypeReg, mode: 0o750, data: noise(1, 1_300_000)},
	{name: "empty/", kind: tar.TypeDir, mode: 0o1777},
	{name: "locked/", kind: tar.TypeDir, mode: 0o555},
	{name: "locked/данные 数据.txt", kind: tar.TypeReg, mode: 0o400, data: []byte("text")},
	regular("latin\xe9", nil),
	{name: "python", kind: tar.TypeSymlink, mode: 0o777, link: "/usr/bin/python3"},
}

func tarOf(members ...member) []byte {
	var buf bytes.Buffer
	w := tar.NewWriter(&buf)
	for _, m := range members {
		header := tar.Header{Name: m.name, Typeflag: m.kind, Mode: m.mode, Linkname: m.link, Size: int64(len(m.data)), Format: tar.FormatGNU, ModTime: time.Unix(rand.Int64N(1e9), 0)}
		must(0, w.WriteHeader(&header))
		must(w.Write(m.data))
	}
	must(0, w.Close())
	return buf.Bytes()
}

func zipOf(members ...member) []byte {
	var buf bytes.Buffer
	w := zip.NewWriter(&buf)
	for _, m := range members {
		header := &zip.FileHeader{Name: m.name, Method: zip.Deflate}
		if m.mode != 0 {
			header.SetMode((&tar.Header{Typeflag: m.kind, Mode: m.mode}).FileInfo().Mode())
		}
		must(must(w.CreateHeader(header)).Write(append([]byte(m.link), m.data...)))
	}
	must(0, w.Close())
	return buf.Bytes()
}

func containers(members ...member) map[string][]byte {
	plain := tarOf(members...)
	all := map[string][]byte{"tar": plain, "zip": zipOf(members...)}
	for name, open := range map[string]func(io.Writer) io.WriteCloser{
		"gz":  func(w io.Writer) io.WriteCloser { return gzip.NewWriter(w) },
		"zst": func(w io.Writer) io.WriteCloser { return must(zstd.NewWriter(w)) },
		"xz":  func(w io.Writer) io.WriteCloser { return must(xz.NewWriter(w)) },
	} {
		var buf bytes.Buffer
		w := open(&buf)
		must(w.Write(plain))
		must(0, w.Close())
		all[name] = buf.Bytes()
	}
	return all
}

func saved(t testing.TB, data []byte) string {
	path := filepath.Join(t.TempDir(), "artifact")
	ok(t, os.WriteFile(path, data, 0o600))
	return path
}

// unpacked writes an archive's release out, reading its chunks in place.
func unpacked(t *testing.T, archive []byte) (string, *Manifest) {
	t.Helper()
	artifact, err := Open(t.Context(), saved(t, archive))
	ok(t, err)
	defer artifact.Close()
	dir := filepath.Join(t.TempDir(), "out")
	t.Cleanup(func() { ok(t, Remove(dir)) })
	ok(t, Write(t.Context(), dir, artifact.Manifest, artifact))
	return dir, artifact.Manifest
}

func TestTheSameFilesGiveTheSameID(t *testing.T) {
	reversed := slices.Clone(sample)
	slices.Reverse(reversed)
	_, want := unpacked(t, tarOf(reversed...))
	for name, archive := range containers(sample...) {
		dir, m := unpacked(t, archive)
		if again := must(Read(t.Context(), dir, Discard)); m.ID() != want.ID() || again.ID() != want.ID() {
			t.Errorf("%s gives %s, and its files %s; want %s", name, m.ID(), again.ID(), want.ID())
		}
	}
	// Ids are stored and compared across versions, so neither cuts nor encoding may drift.
	if got := want.ID().Short().String(); got != "71dd8e444582d41d" {
		t.Errorf("the sample's id is now %s", got)
	}
}

func TestModesLinksAndNamesSurvive(t *testing.T) {
	large := noise(2, 12<<20)
	dir, m := unpacked(t, tarOf(append(slices.Clone(sample), regular("large", large), member{name: "another", kind: tar.TypeLink, link: "./bin/app"})...))
	for name, want := range map[string]fs.FileMode{
		"bin": fs.ModeDir | 0o755, "bin/app": 0o750, "empty": fs.ModeDir | fs.ModeSticky | 0o777, "large": 0o644,
		"locked": fs.ModeDir | 0o555, "locked/данные 数据.txt": 0o400, "latin\xe9": 0o644, "python": fs.ModeSymlink | 0o777,
	} {
		if got := must(os.Lstat(filepath.Join(dir, name))).Mode(); got != want {
			t.Errorf("%s has mode %v, want %v", name, got, want)
		}
	}
	if !os.SameFile(must(os.Stat(dir+"/another")), must(os.Stat(dir+"/bin/app"))) || !bytes.Equal(must(os.ReadFile(dir+"/large")), large) {
		t.Error("the hard link or the large file is wrong")
	}
	if must(Read(t.Context(), dir, Discard)).ID() != m.ID() {
		t.Error("the directory gives another id")
	}
}

func TestAZipFromWindowsCanBeRun(t *testing.T) {
	_, m := unpacked(t, zipOf(member{name: `bin\app`, data: []byte("x")}))
	if entry, _ := m.Find("bin/app"); entry.Mode != 0o755 {
		t.Errorf("got %+v", m.Entries())
	}
}

func refused(t *testing.T, name, path, reason string) {
	t.Helper()
	if _, err := Read(t.Context(), path, Discard); !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), reason) {
		t.Errorf("%s: got %v, want %q", name, err, reason)
	}
}

func TestBadArtifactsAreRefused(t *testing.T) {
	var huge bytes.Buffer
	ok(t, tar.NewWriter(&huge).WriteHeader(&tar.Header{Name: "huge", Size: MaxSize + 1}))
	flipped := containers(regular("a", noise(1, 5000)))["gz"]
	flipped[2000] ^= 1
	for name, c := range map[string]struct {
		archive []byte
		reason  string
	}{
		"parent":         {tarOf(regular("a/../../x", nil)), "escapes"},
		"absolute":       {tarOf(regular("/x", nil)), "escapes"},
		"zip parent":     {zipOf(member{name: `..\x`}), "escapes"},
		"hard link out":  {tarOf(member{name: "a", kind: tar.TypeLink, link: "../x"}), "escapes"},
		"through a link": {tarOf(member{name: "a", kind: tar.TypeSymlink, link: ".."}, regular("a/x", nil)), "not a directory"},
		"dangling":       {tarOf(member{name: "a", kind: tar.TypeLink, link: "b"}), "not an earlier file"},
		"pipe":           {tarOf(member{name: "a", kind: tar.TypeFifo}), "pipe"},
		"long name":      {tarOf(regular(strings.Repeat("n", 256), nil)), "no file can have"},
		"too large":      {huge.Bytes(), "limit of 300 GB, from "},
		"two archives":   {append(tarOf(regular("a", nil)), tarOf(regular("b", nil))...), "more data follows"},
		"no entries":     {tarOf(), "no files"},
		"empty file":     {nil, "not a directory, tar or zip"},
		"lone file":      {noise(1, 4000), "not a directory, tar or zip"},
		"lone zstd":      {must(zstd.NewWriter(nil)).EncodeAll([]byte("text"), nil), "not a directory, tar or zip"},
		"flipped bit":    {flipped, "damaged"},
	} {
		refused(t, name, saved(t, c.archive), c.reason)
	}
	dir := t.TempDir()
	refused(t, "absent", dir+"/absent", "does not exist")
	ok(t, syscall.Mkfifo(dir+"/pipe", 0o600))
	refused(t, "pipe in a directory", dir, "pipe")
}

func TestTruncationIsRefusedWhereverItFalls(t *testing.T) {
	for name, archive := range containers(regular("a", noise(1, 1024)), regular("b", noise(2, 3000)), regular("c", nil)) {
		ends := []int{len(archive) - 1}
		for end := 512; end < len(archive)-512; end += 128 {
			ends = append(ends, end)
		}
		for _, end := range ends {
			refused(t, name, saved(t, archive[:end]), "truncated")
		}
	}
}

func TestVerifyFindsEveryDifference(t *testing.T) {
	for name, harm := range map[string]func(dir string) error{
		"byte": func(dir string) error {
			data := must(os.ReadFile(dir + "/bin/app"))
			data[1_000_000] ^= 1
			return os.WriteFile(dir+"/bin/app", data, 0)
		},
		"length": func(dir string) error { return os.Truncate(dir+"/latin\xe9", 1) },
		"mode":   func(dir string) error { return os.Chmod(dir+"/bin/app", 0o644) },
		"absent": func(dir string) error { return os.Remove(dir + "/empty") },
		"link": func(dir string) error {
			return errors.Join(os.Remove(dir+"/python"), os.Symlink("other", dir+"/python"))
		},
	} {
		dir, m := unpacked(t, tarOf(sample...))
		ok(t, os.MkdirAll(dir+"/bin/cache/deep", 0o700))
		if extra, err := Verify(t.Context(), dir, m, Chunk.Is); err != nil || !slices.Equal(extra, []string{"bin/cache"}) {
			t.Fatalf("before the harm: %v, %v", extra, err)
		}
		ok(t, harm(dir))
		if _, err := Verify(t.Context(), dir, m, Chunk.Is); err == nil {
			t.Errorf("a changed %s passed", name)
		}
	}
}

func TestAnArtifactThatChangesIsNotServed(t *testing.T) {
	dir := filepath.Dir(saved(t, noise(1, 100)))
	artifact := must(Open(t.Context(), dir))
	defer artifact.Close()
	ok(t, os.WriteFile(dir+"/artifact", noise(2, 100), 0o600))
	if _, err := artifact.Append(nil, artifact.Chunks()[0]); !errors.Is(err, ErrInvalid) {
		t.Fatal(err)
	}
}

func TestStreamedFilesAreCutLikeWholeOnes(t *testing.T) {
	path := saved(t, nil)
	rapid.Check(t, func(r *rapid.T) {
		sizes := rapid.SliceOfN(rapid.OneOf(rapid.IntRange(0, 1_200_000), rapid.SampledFrom([]int{MinChunk, MaxChunk, 3 * MaxChunk, 4 * MaxChunk})), 1, 3).Draw(r, "sizes")
		var members []member
		for i, size := range sizes {
			data := noise(byte(size), size)
			if rapid.Bool().Draw(r, "zeros") {
				clear(data)
			}
			members = append(members, regular(string(rune('a'+i)), data))
		}
		ok(t, os.WriteFile(path, tarOf(members...), 0o600))
		for i, entry := range must(Read(t.Context(), path, Discard)).Entries() {
			if !slices.Equal(entry.Chunks, must(Split(members[i].data, Discard))) {
				r.Fatalf("file %d is cut differently", i)
			}
		}
	})
}

func FuzzDecode(f *testing.F) {
	f.Add(must(Read(f.Context(), saved(f, tarOf(sample...)), Discard)).Encode())
	f.Add([]byte("LSM\x01\xff\xff\x7f"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if m, err := Decode(data); err == nil && !bytes.Equal(m.Encode(), data) {
			t.Fatal("one manifest has two encodings")
		}
	})
}

func FuzzRead(f *testing.F) {
	for _, archive := range containers(sample[2:]...) {
		f.Add(archive)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if m, err := Read(t.Context(), saved(t, data), Discard); err == nil {
			must(Decode(m.Encode()))
		}
	})
}

func BenchmarkCut(b *testing.B) {
	data := noise(1, 16<<20)
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		for rest := data; len(rest) > 0; {
			rest = rest[Cut(rest):]
		}
	}
}
