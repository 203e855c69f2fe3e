// Package imagetest builds small images.
package imagetest

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"debug/elf"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/opencontainers/go-digest"
	"github.com/opencontainers/image-spec/specs-go"
	oci "github.com/opencontainers/image-spec/specs-go/v1"

	"lodestar/internal/platform/tooltest"
)

// Entry is one entry of a layer.
type Entry struct {
	tar.Header
	Content string
}

// File is a file that anyone may read and run.
func File(name, content string) Entry {
	return Entry{tar.Header{Name: name, Typeflag: tar.TypeReg, Mode: 0o755, Size: int64(len(content))}, content}
}

// Dir is a directory.
func Dir(name string, mode int64) Entry {
	return Entry{Header: tar.Header{Name: name, Typeflag: tar.TypeDir, Mode: mode}}
}

// Symlink is a symbolic link.
func Symlink(name, target string) Entry {
	return Entry{Header: tar.Header{Name: name, Typeflag: tar.TypeSymlink, Linkname: target}}
}

// Link is a hard link.
func Link(name, target string) Entry {
	return Entry{Header: tar.Header{Name: name, Typeflag: tar.TypeLink, Linkname: target}}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// Layer is a tar of some entries.
func Layer(entries ...Entry) []byte {
	var buffer bytes.Buffer
	archive := tar.NewWriter(&buffer)
	for _, entry := range entries {
		must(0, archive.WriteHeader(&entry.Header))
		must(archive.Write([]byte(entry.Content)))
	}
	must(0, archive.Close())
	return buffer.Bytes()
}

// Shell is a layer with a shell and its tools. It ends a test that cannot run containers.
func Shell(t testing.TB) []byte {
	t.Helper()
	tooltest.Root(t)
	tooltest.Path(t, "runc")
	path := tooltest.Path(t, "busybox")
	program := must(os.ReadFile(path))
	if must(elf.NewFile(bytes.NewReader(program))).Section(".interp") != nil {
		tooltest.Lacks(t, "a static busybox")
	}
	entries := []Entry{File("bin/busybox", string(program)), Dir("tmp", 0o1777)}
	for _, tool := range []string{"sh", "cat", "id", "sleep", "httpd", "ls", "test", "dd", "unshare", "pidof"} {
		entries = append(entries, Symlink("bin/"+tool, "busybox"))
	}
	return Layer(entries...)
}

// Image is an image to build.
type Image struct {
	Name string
	// Architecture is this machine's if it is empty.
	Architecture string
	Config       oci.ImageConfig
	Layers       [][]byte
}

// Files is an archive's content.
type Files map[string][]byte

func (i Image) config() []byte {
	config := oci.Image{Platform: oci.Platform{OS: "linux", Architecture: i.Architecture}, Config: i.Config, RootFS: oci.RootFS{Type: "layers"}}
	if i.Architecture == "" {
		config.Architecture = runtime.GOARCH
	}
	for _, layer := range i.Layers {
		config.RootFS.DiffIDs = append(config.RootFS.DiffIDs, digest.FromBytes(layer))
	}
	return must(json.Marshal(config))
}

// Blob adds one to an OCI layout.
func (f Files) Blob(mediaType string, data []byte) oci.Descriptor {
	sum := digest.FromBytes(data)
	f["blobs/sha256/"+sum.Encoded()] = data
	return oci.Descriptor{MediaType: mediaType, Digest: sum, Size: int64(len(data))}
}

// Gzip compresses a layer.
func Gzip(layer []byte) []byte {
	var packed bytes.Buffer
	writer := must(gzip.NewWriterLevel(&packed, gzip.BestSpeed))
	must(writer.Write(layer))
	must(0, writer.Close())
	return packed.Bytes()
}

// Zstd compresses a layer.
func Zstd(layer []byte) []byte { return must(zstd.NewWriter(nil)).EncodeAll(layer, nil) }

// Layout is an OCI layout of some images, with compressed layers.
func Layout(images ...Image) Files {
	files, version := Files{oci.ImageLayoutFile: []byte(`{"imageLayoutVersion":"1.0.0"}`)}, specs.Versioned{SchemaVersion: 2}
	index := oci.Index{Versioned: version}
	for _, i := range images {
		manifest := oci.Manifest{Versioned: version, MediaType: oci.MediaTypeImageManifest, Config: files.Blob(oci.MediaTypeImageConfig, i.config())}
		for _, layer := range i.Layers {
			manifest.Layers = append(manifest.Layers, files.Blob(oci.MediaTypeImageLayerZstd, Zstd(layer)))
		}
		entry := files.Blob(manifest.MediaType, must(json.Marshal(manifest)))
		entry.Annotations = map[string]string{oci.AnnotationRefName: i.Name}
		index.Manifests = append(index.Manifests, entry)
	}
	files[oci.ImageIndexFile] = must(json.Marshal(index))
	return files
}

// Docker is the image as docker save wrote it before version 25.
func (i Image) Docker() Files {
	files, layers := Files{"config.json": i.config()}, []string{}
	for n, layer := range i.Layers {
		layers = append(layers, fmt.Sprintf("%d/layer.tar", n))
		files[layers[n]] = layer
	}
	files["manifest.json"] = must(json.Marshal([]any{map[string]any{"Config": "config.json", "RepoTags": []string{i.Name}, "Layers": layers}}))
	return files
}

// Tar is the files as one archive.
func (f Files) Tar() []byte {
	var entries []Entry
	for _, name := range slices.Sorted(maps.Keys(f)) {
		entries = append(entries, File(name, string(f[name])))
	}
	return Layer(entries...)
}

// Write puts the files in dir, and returns it.
func (f Files) Write(dir string) string {
	for name, data := range f {
		must(0, os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o755))
		must(0, os.WriteFile(filepath.Join(dir, name), data, 0o644))
	}
	return dir
}
