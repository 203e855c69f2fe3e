package patchtest

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/ulikunitz/xz"

	"lodestar/internal/platform/tooltest"
)

// XZ compresses with the Go library.
func XZ(t testing.TB, data []byte) []byte {
	var out bytes.Buffer
	w, err := xz.WriterConfig{DictCap: 1 << 20}.NewWriter(&out)
	Must(t, err)
	_, err = w.Write(data)
	Must(t, err, w.Close())
	return out.Bytes()
}

// Zstd compresses with the Go library.
func Zstd(t testing.TB, data []byte, options ...zstd.EOption) []byte {
	w, err := zstd.NewWriter(nil, append(options, zstd.WithEncoderConcurrency(1))...)
	Must(t, err)
	return w.EncodeAll(data, nil)
}

// Pipe returns what a program makes of some input.
func Pipe(t testing.TB, input []byte, program string, args ...string) []byte {
	t.Helper()
	var complaints bytes.Buffer
	cmd := exec.CommandContext(t.Context(), tooltest.Path(t, program), args...)
	cmd.Stdin, cmd.Stderr = bytes.NewReader(input), &complaints
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%s: %v: %s", program, err, &complaints)
	}
	return out
}

// image has a program make an image of some files.
func image(t testing.TB, files Files, program string, args func(tree, image string) []string) []byte {
	tree, path := t.TempDir(), filepath.Join(t.TempDir(), "image")
	for name, data := range files {
		Must(t, os.MkdirAll(filepath.Dir(filepath.Join(tree, name)), 0o755), os.WriteFile(filepath.Join(tree, name), data, 0o644))
	}
	Pipe(t, nil, program, args(tree, path)...)
	data, err := os.ReadFile(path)
	Must(t, err)
	return data
}

// Squashfs is made by mksquashfs.
func Squashfs(t testing.TB, files Files, options ...string) []byte {
	return image(t, files, "mksquashfs", func(tree, image string) []string {
		return append([]string{tree, image, "-quiet", "-processors", "1", "-mem", "64M", "-all-time", "0", "-mkfs-time", "0"}, options...)
	})
}

// Ext is a file system of some size, such as 2M, made by mke2fs.
func Ext(t testing.TB, files Files, size string, options ...string) []byte {
	return image(t, files, "mke2fs", func(tree, image string) []string { return append(options, "-q", "-d", tree, image, size) })
}

// Deb is an ar archive of a Debian package's members.
func Deb(members Files) []byte {
	out := []byte("!<arch>\n")
	add := func(name string, data []byte) {
		out = append(fmt.Appendf(out, "%-16s%-12d%-6d%-6d%-8d%-10d`\n", name, 0, 0, 0, 100644, len(data)), data...)
		out = append(out, "\n"[:len(data)&1]...)
	}
	add("debian-binary", []byte("2.0\n"))
	for _, name := range slices.Sorted(maps.Keys(members)) {
		add(name, members[name])
	}
	return out
}

// Cpio is an archive in the "new ASCII" format.
func Cpio(files Files) (out []byte) {
	for _, name := range append(slices.Sorted(maps.Keys(files)), "TRAILER!!!") {
		out = fmt.Appendf(out, "070701%08x%08x%032x%08x%032x%08x%08x%s\x00", len(out), 0o100644, 0, len(files[name]), 0, len(name)+1, 0, name)
		out = append(append(out, make([]byte, -len(out)&3)...), files[name]...)
		out = append(out, make([]byte, -len(out)&3)...)
	}
	return out
}

// RPM is a package with empty headers.
func RPM(payload []byte) []byte {
	header := append([]byte("\x8e\xad\xe8\x01"), make([]byte, 12)...)
	return slices.Concat([]byte("\xed\xab\xee\xdb"), make([]byte, 92), header, header, payload)
}
