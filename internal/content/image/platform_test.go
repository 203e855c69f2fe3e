package image_test

import (
	"encoding/binary"
	"encoding/json"
	"slices"
	"strings"
	"testing"

	oci "github.com/opencontainers/image-spec/specs-go/v1"

	"lodestar/internal/content/filetree"
	"lodestar/internal/content/image"
	it "lodestar/internal/content/image/imagetest"
)

// layout builds the shapes that tools write.
type layout struct{ it.Files }

func (l layout) document(mediaType string, value any) oci.Descriptor {
	return l.Blob(mediaType, must(json.Marshal(value)))
}

func (l layout) index(entries ...oci.Descriptor) oci.Descriptor {
	return l.document(oci.MediaTypeImageIndex, oci.Index{Manifests: entries})
}

func (l layout) manifest(config oci.Descriptor, layers ...oci.Descriptor) oci.Descriptor {
	return l.document(oci.MediaTypeImageManifest, oci.Manifest{Config: config, Layers: layers})
}

// image has its platform as its command. Only the index gives its variant.
func (l layout) image(platform string, pack func([]byte) []byte) oci.Descriptor {
	architecture, variant, _ := strings.Cut(platform, "/")
	layer := it.Layer(it.File("platform", platform))
	config := oci.Image{Platform: oci.Platform{OS: "linux", Architecture: architecture}, Config: oci.ImageConfig{Cmd: []string{platform}}}
	config.RootFS.DiffIDs = append(config.RootFS.DiffIDs, it.Files{}.Blob("", layer).Digest)
	entry := l.manifest(l.document(oci.MediaTypeImageConfig, config), l.Blob(oci.MediaTypeImageLayerZstd, pack(layer)))
	entry.Platform = &oci.Platform{OS: "linux", Architecture: architecture, Variant: variant}
	return entry
}

func TestTheImageIsFoundAmongWhatToolsSaveBesideIt(t *testing.T) {
	l := layout{it.Layout()}
	plain, newer, partial := l.image("amd64", it.Zstd), l.image("amd64/v3", it.Zstd), l.image("riscv64", it.Zstd)
	delete(l.Files, "blobs/sha256/"+it.Files{}.Blob("", it.Zstd(it.Layer(it.File("platform", "riscv64")))).Digest.Encoded())
	statement := func(mediaType string) oci.Descriptor { return l.Blob(mediaType, []byte("{}")) }
	skippable := func(layer []byte) []byte {
		return slices.Concat(binary.LittleEndian.AppendUint32(nil, 0x184d2a5e), []byte{1, 0, 0, 0, 7}, it.Zstd(layer))
	}
	tagged := plain
	tagged.Annotations = map[string]string{oci.AnnotationRefName: "latest"}
	for name, top := range map[string][]oci.Descriptor{
		"an SBOM":                  {l.manifest(statement(oci.MediaTypeEmptyJSON), statement("application/spdx+json")), plain},
		"a signature":              {l.manifest(statement(oci.MediaTypeImageConfig), statement("application/vnd.dev.cosign.simplesigning.v1+json")), plain},
		"an attestation":           {l.manifest(l.document(oci.MediaTypeImageConfig, oci.Platform{OS: "unknown"})), plain},
		"a newer variant":          {newer, plain},
		"a newer variant's index":  {l.index(newer, plain)},
		"another's variants":       {l.image("arm/v7", it.Zstd), l.image("arm/v6", it.Zstd), l.image("386", it.Zstd), plain},
		"a platform with no layer": {l.index(partial, plain)},
		"a second tag":             {l.index(plain), tagged},
		"a skippable frame":        {l.image("amd64", skippable)},
	} {
		l.Files[oci.ImageIndexFile] = must(json.Marshal(oci.Index{Manifests: top}))
		files := must(filetree.Dir(l.Write(t.TempDir())))
		if _, err := image.Check(files, nil, new(image.Learnt)); err != nil {
			t.Errorf("%s: %v", name, err)
		} else if got := must(image.Only(must(image.Read(files)), "amd64")).Config.Config.Cmd[0]; got != "amd64" {
			t.Errorf("%s: got the image for %s", name, got)
		}
	}
	l.Files[oci.ImageIndexFile] = must(json.Marshal(oci.Index{Manifests: []oci.Descriptor{l.index(partial)}}))
	if _, err := read(t, l.Files); err == nil || !strings.Contains(err.Error(), "lacks blobs/") {
		t.Errorf("with no whole image: %v", err)
	}
}

func TestTheIndexSaysWhichProcessorABuildIsFor(t *testing.T) {
	files := it.Layout(it.Image{Architecture: "amd64", Config: oci.ImageConfig{User: "arm"}}, it.Image{Architecture: "amd64", Config: oci.ImageConfig{User: "amd"}})
	var index oci.Index
	must(0, json.Unmarshal(files[oci.ImageIndexFile], &index))
	for i, architecture := range []string{"arm64", "x86_64"} {
		index.Manifests[i].Platform = &oci.Platform{OS: "linux", Architecture: architecture}
	}
	files[oci.ImageIndexFile] = must(json.Marshal(index))
	images := must(image.Read(must(filetree.Dir(files.Write(t.TempDir())))))
	for _, architecture := range []string{"arm64", "amd64"} {
		if chosen, err := image.Only(images, architecture); err != nil || chosen.Config.Config.User+"64" != architecture {
			t.Errorf("for %s: %v", architecture, err)
		}
	}
}
