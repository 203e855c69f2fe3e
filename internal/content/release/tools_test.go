package release

import (
	"archive/tar"
	"archive/zip"
	"bytes"
	"hash/crc32"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"lodestar/internal/platform/tooltest"
)

// madeBy runs a shell command in a directory of files, and returns both its output and their release.
func madeBy(t *testing.T, command string) ([]byte, *Manifest) {
	t.Helper()
	dir := t.TempDir()
	ok(t, os.Mkdir(filepath.Join(dir, "d"), 0o755))
	ok(t, os.WriteFile(filepath.Join(dir, "d", "code"), append(bytes.Repeat([]byte("\xe8\x10\x00\x00\x00\x90"), 500), noise(1, 5000)...), 0o755))
	ok(t, os.WriteFile(filepath.Join(dir, "empty"), nil, 0o644))
	cmd := exec.CommandContext(t.Context(), "sh", "-c", command)
	cmd.Dir, cmd.Stderr = dir, t.Output()
	return must(cmd.Output()), must(Read(t.Context(), dir, Discard))
}

func readsAs(t *testing.T, name string, archive []byte, want *Manifest) {
	t.Helper()
	if got, err := Read(t.Context(), saved(t, archive), Discard); err != nil || got.ID() != want.ID() {
		t.Errorf("%s is not read as its files: %v", name, err)
	}
}

func TestWhatRealToolsWriteIsRead(t *testing.T) {
	need(t, "tar", "gzip", "bzip2", "xz", "zstd", "python3")
	commands := []string{
		"tar c --label=mine .", "tar c --listed-incremental=../snapshot .", "tar c --format=v7 .", "tar c --format=pax .",
		"tar c . | xz --x86 --lzma2", "tar c . | xz --delta --lzma2", "tar c . | xz --check=sha256 --block-size=4096", "tar c . | zstd --long=31",
		"tar c . | split -b 3000 --filter=gzip", "tar c . | split -b 3000 --filter=bzip2", "tar c . | split -b 3000 --filter=xz", "tar c . | split -b 3000 --filter=zstd",
	}
	for _, method := range []string{"BZIP2", "LZMA"} {
		commands = append(commands, `python3 -c 'import sys, zipfile as z
with z.ZipFile(sys.stdout.buffer, "w", z.ZIP_`+method+`) as a: [a.write(n) for n in ("d", "d/code", "empty")]'`)
	}
	for _, command := range commands {
		archive, want := madeBy(t, command)
		readsAs(t, command, archive, want)
	}
}

func TestZerosMayFollowACompressedStreamAndNothingElse(t *testing.T) {
	need(t, "tar", "gzip", "bzip2", "xz", "zstd")
	for _, tool := range []string{"gzip", "bzip2", "xz", "zstd"} {
		archive, want := madeBy(t, "tar c . | "+tool)
		readsAs(t, tool, append(archive, make([]byte, 10240-len(archive))...), want)
		refused(t, tool, saved(t, append(archive, strings.Repeat("signed", 5000)...)), "more data follows")
	}
	// The stream ends one byte short of a block.
	for size := 0; ; size++ {
		if archive := containers(regular("a", noise(1, size)))["gz"]; len(archive)%tarBlock == tarBlock-1 {
			readsAs(t, "one zero", append(archive, 0), must(Read(t.Context(), saved(t, archive), Discard)))
			return
		}
	}
}

func TestWhatCannotBeReadIsNamedAndOnlyDamageIsCalledSo(t *testing.T) {
	need(t, "tar", "xz", "bzip2")
	rawZip := func(method uint16, data []byte, plain string) []byte {
		var buf bytes.Buffer
		w := zip.NewWriter(&buf)
		header := &zip.FileHeader{Name: "a", Method: method, CompressedSize64: uint64(len(data)), UncompressedSize64: uint64(len(plain)), CRC32: crc32.ChecksumIEEE([]byte(plain))}
		must(must(w.CreateRaw(header)).Write(data))
		ok(t, w.Close())
		return buf.Bytes()
	}
	arm, _ := madeBy(t, "tar c . | xz --arm64 --lzma2")
	text, _ := madeBy(t, "printf text | bzip2")
	for want, archive := range map[string][]byte{
		"xz filter": arm, "Deflate64": rawZip(9, nil, "text"), "window": []byte("\x28\xb5\x2f\xfd\x00\xc0\x01\x00\x00"), "damaged": rawZip(12, text, "next"),
	} {
		refused(t, want, saved(t, archive), want)
	}
}

func TestZerosTakeNoRoom(t *testing.T) {
	const size = 3 * spanChunks * MaxChunk
	image := make([]byte, size)
	copy(image[size/2-100:], noise(1, 5000))
	dir, m := unpacked(t, tarOf(regular("image", image), regular("small", make([]byte, 10))))
	var stat syscall.Stat_t
	ok(t, syscall.Stat(filepath.Join(dir, "image"), &stat))
	if _, err := Verify(t.Context(), dir, m, Chunk.Is); err != nil || stat.Blocks*512 > 1<<20 {
		t.Errorf("it takes %d blocks: %v", stat.Blocks, err)
	}
}

func TestInstalledModesLetAnAppIn(t *testing.T) {
	for _, c := range []struct {
		kind         byte
		packed, want int64
	}{
		{tar.TypeDir, 0o644, 0o755}, {tar.TypeDir, 0o600, 0o700}, {tar.TypeDir, 0, 0o500}, {tar.TypeDir, 0o2711, 0o711},
		{tar.TypeReg, 0, 0o400}, {tar.TypeReg, 0o4755, 0o755}, {tar.TypeReg, 0o644, 0o644},
	} {
		m := must(must(Read(t.Context(), saved(t, tarOf(member{name: "a", kind: c.kind, mode: c.packed})), Discard)).AsInstalled())
		if got := m.Entries()[0].Mode; int64(got) != c.want {
			t.Errorf("%c %o is installed as %o", c.kind, c.packed, got)
		}
	}
}

func need(t *testing.T, tools ...string) {
	for _, tool := range tools {
		tooltest.Path(t, tool)
	}
}
