// Package patchtest makes the files that the patch packages' tests work on.
package patchtest

import (
	"archive/tar"
	"archive/zip"
	"bytes"
	"compress/gzip"
	"compress/zlib"
	"debug/elf"
	"embed"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// Files maps paths to contents.
type Files map[string][]byte

// Random returns incompressible bytes.
func Random(seed uint64, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)}).Read(data) // it never fails
	return data
}

// Text returns lines of made-up words, which compress about as source code does.
func Text(seed uint64, size int) []byte {
	random := rand.New(rand.NewPCG(seed, 0))
	words := rand.NewZipf(random, 1.2, 2, 5000)
	var text []byte
	for len(text) < size {
		text = fmt.Appendf(text, "%x%c", (words.Uint64()+1)*2654435761%99991, " (, \n"[random.IntN(5)])
	}
	return text[:size]
}

// Edit returns data with a few bytes replaced by a few others, at some random places.
func Edit(seed uint64, data []byte, places int) []byte {
	random := rand.New(rand.NewPCG(seed, 1))
	data = slices.Clone(data)
	for range places {
		at := random.IntN(len(data) + 1)
		data = slices.Replace(data, at, min(at+random.IntN(20), len(data)), Text(random.Uint64(), random.IntN(20))...)
	}
	return data
}

// Must stops the test at an error.
func Must(t testing.TB, errs ...error) {
	t.Helper()
	for _, err := range errs {
		if err != nil {
			t.Fatal(err)
		}
	}
}

// Gzip compresses as Go does.
func Gzip(t testing.TB, data []byte, level int) []byte {
	var out bytes.Buffer
	w, err := gzip.NewWriterLevel(&out, level)
	Must(t, err)
	_, err = w.Write(data)
	Must(t, err, w.Close())
	return out.Bytes()
}

// Tar archives files.
func Tar(t testing.TB, files Files) []byte {
	var out bytes.Buffer
	w := tar.NewWriter(&out)
	for _, name := range slices.Sorted(maps.Keys(files)) {
		Must(t, w.WriteHeader(&tar.Header{Name: name, Size: int64(len(files[name])), Mode: 0o644}))
		_, err := w.Write(files[name])
		Must(t, err)
	}
	Must(t, w.Close())
	return out.Bytes()
}

// Zip archives files. It compresses all but those named *.jar.
func Zip(t testing.TB, files Files) []byte {
	var out bytes.Buffer
	w := zip.NewWriter(&out)
	for _, name := range slices.Sorted(maps.Keys(files)) {
		header := &zip.FileHeader{Name: name, Method: zip.Deflate}
		if strings.HasSuffix(name, ".jar") {
			header.Method = zip.Store
		}
		entry, err := w.CreateHeader(header)
		Must(t, err)
		_, err = entry.Write(files[name])
		Must(t, err)
	}
	Must(t, w.Close())
	return out.Bytes()
}

// GoProgram builds a small program for Linux, with compressed DWARF. A larger
// version adds code, types and data that move most of what follows them.
func GoProgram(t testing.TB, arch string, version int) []byte {
	source := "package main\n\nvar sink any\n\nfunc main() {\n"
	for i := range version {
		source += fmt.Sprintf("\tsink = &struct{ field%d [%d]*int }{}\n\tprintln(\"line %d\", sink, 1.5, make(chan int, %d))\n", i, i+1, i, i)
	}
	dir := t.TempDir()
	Must(t, os.WriteFile(filepath.Join(dir, "main.go"), []byte(source+"}\n"), 0o644))
	build := exec.CommandContext(t.Context(), "go", "build", "-trimpath", "-o", "program", "main.go")
	build.Dir, build.Env = dir, append(os.Environ(), "GOOS=linux", "GOARCH="+arch, "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	program, err := os.ReadFile(filepath.Join(dir, "program"))
	Must(t, err)
	return program
}

//go:embed testdata/*.so
var libraries embed.FS

// Library returns version 1 or 2 of a small C library for x86-64, with compressed DWARF.
func Library(t testing.TB, version int) []byte { return Program(t, "library", version) }

// Embed returns an ELF file with text, as a zlib stream, in place of its constants.
func Embed(t testing.TB, file, text []byte) []byte {
	var stream bytes.Buffer
	w := zlib.NewWriter(&stream)
	_, err1 := w.Write(text)
	f, err2 := elf.NewFile(bytes.NewReader(file))
	Must(t, err1, err2, w.Close())
	const entrySize, offsetAt, sizeAt = 64, 24, 32
	index := slices.IndexFunc(f.Sections, func(s *elf.Section) bool { return s.Name == ".rodata" })
	out := slices.Concat(file, stream.Bytes())
	entry := out[binary.LittleEndian.Uint64(file[40:])+uint64(index*entrySize):]
	binary.LittleEndian.PutUint64(entry[offsetAt:], uint64(len(file)))
	binary.LittleEndian.PutUint64(entry[sizeAt:], uint64(stream.Len()))
	return out
}
