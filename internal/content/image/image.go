// Package image reads OCI layouts and docker archives, and unpacks their layers.
// It also serves them to a kubelet. It runs nothing, and asks no registry.
package image

import (
	"cmp"
	_ "crypto/sha256" // for digest
	_ "crypto/sha512"
	"encoding/json"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/opencontainers/go-digest"
	"github.com/opencontainers/image-spec/specs-go"
	oci "github.com/opencontainers/image-spec/specs-go/v1"

	"lodestar/internal/content/filetree"
)

const (
	dockerIndexFile  = "manifest.json"
	dockerListType   = "application/vnd.docker.distribution.manifest.list.v2+json"
	dockerImageType  = "application/vnd.docker.distribution.manifest.v2+json"
	dockerConfigType = "application/vnd.docker.container.image.v1+json"
	containerdName   = "io.containerd.image.name"
	mostDescriptions = 1000
)

// LargestDocument bounds an index, a manifest or a configuration.
const LargestDocument = 4 << 20

// Image is an image for one platform.
type Image struct {
	// Names are the references that the archive gives it.
	Names []string
	// Digests are its manifest's, and then those of the indexes above it. If it
	// is Inflated, those that it had before follow.
	Digests  []digest.Digest
	Inflated bool
	// Manifest is of MediaType. A docker archive has none, so it is given one.
	Manifest  []byte
	MediaType string
	Config    oci.Image
	Layers    []oci.Descriptor
	// Blobs are its configuration and layers.
	Blobs map[digest.Digest]filetree.File
	// FileCapabilities has the numbers of the capabilities that programs ask for, by path. Verify fills it in.
	FileCapabilities map[string][]int
	// Pointers has release.PointerIn of some files that are such, by path. Verify fills it in.
	Pointers map[string]string
	// Accounts are those of the last layer that has any. Verify fills them in.
	Accounts Accounts

	config oci.Descriptor
	// paths are where the archive has its Blobs.
	paths []string
}

// IsArchive reports whether a tree is an OCI layout or a docker archive.
func IsArchive(files filetree.Tree) bool {
	if _, ok := files[oci.ImageLayoutFile]; ok {
		return true
	}
	var entries []dockerEntry
	_, err := readJSON(files, dockerIndexFile, "", &entries)
	return err == nil && len(entries) > 0 && entries[0].Config != ""
}

// Read lists an archive's images, for all platforms.
func Read(files filetree.Tree) ([]*Image, error) {
	if !IsArchive(files) {
		return nil, errors.New("it is not an image: give the archive from docker save or podman save, or an OCI layout")
	}
	r, read := &reader{files: files}, (*reader).readDocker
	if _, ok := files[oci.ImageLayoutFile]; ok {
		read = (*reader).readLayout
	}
	if err := read(r); err != nil {
		return nil, err
	}
	if len(r.images) == 0 {
		return nil, cmp.Or(r.partial, errors.New("the archive holds no image"))
	}
	return r.images, nil
}

type reader struct {
	files  filetree.Tree
	images []*Image
	// partial is why an image was left out: the archive has only a part of it.
	partial   error
	described int
}

// readJSON checks the file against sum, unless that is empty.
func readJSON(files filetree.Tree, name string, sum digest.Digest, into any) ([]byte, error) {
	file, ok := files[name]
	if !ok {
		return nil, fmt.Errorf("%w %s", errLacks, name)
	}
	data, err := file.ReadAll(LargestDocument)
	if err == nil && sum != "" && sum.Algorithm().FromBytes(data) != sum {
		err = errMismatch
	}
	if err == nil {
		err = json.Unmarshal(data, into)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return data, nil
}

var (
	errMismatch = errors.New("it does not match its digest")
	errLacks    = errors.New("the archive lacks")
)

// IsIndex reports whether a media type is that of a list of manifests.
func IsIndex(mediaType string) bool {
	return mediaType == oci.MediaTypeImageIndex || mediaType == dockerListType
}

// IsManifest reports whether a media type is that of one image's manifest.
func IsManifest(mediaType string) bool {
	return mediaType == oci.MediaTypeImageManifest || mediaType == dockerImageType
}

// BlobPath is where a layout has a blob.
func BlobPath(sum digest.Digest) (string, error) {
	if err := sum.Validate(); err != nil {
		return "", fmt.Errorf("the digest %q: %w", sum, err)
	}
	return validBlobPath(sum), nil
}

func validBlobPath(sum digest.Digest) string {
	return oci.ImageBlobsDir + "/" + strings.Replace(sum.String(), ":", "/", 1)
}

func (r *reader) readLayout() error {
	var index oci.Index
	if _, err := readJSON(r.files, oci.ImageIndexFile, "", &index); err != nil {
		return err
	}
	for _, entry := range index.Manifests {
		names := []string{entry.Annotations[containerdName], entry.Annotations[oci.AnnotationRefName]}
		before := len(r.images)
		if err := r.descend(entry, slices.DeleteFunc(names, func(name string) bool { return name == "" }), nil); err != nil {
			return err
		}
		for _, found := range r.images[before:] {
			for sum := range strings.FieldsSeq(entry.Annotations[formerDigests]) {
				found.Digests, found.Inflated = append(found.Digests, digest.Digest(sum)), true
			}
		}
	}
	return nil
}

func (r *reader) count() error {
	r.described++
	if r.described > mostDescriptions {
		return fmt.Errorf("the archive describes more than %d images", mostDescriptions)
	}
	return nil
}

func (r *reader) descend(entry oci.Descriptor, names []string, above []digest.Digest) error {
	name, err := BlobPath(entry.Digest)
	if err := cmp.Or(err, r.count()); err != nil {
		return err
	}
	// docker save lists platforms that it leaves out, and attestations.
	if _, ok := r.files[name]; !ok && above != nil || entry.Platform != nil && entry.Platform.OS == "unknown" {
		return nil
	}
	digests := append([]digest.Digest{entry.Digest}, above...)
	switch {
	case IsIndex(entry.MediaType):
		var index oci.Index
		_, err = readJSON(r.files, name, entry.Digest, &index)
		for i := 0; err == nil && i < len(index.Manifests); i++ {
			err = r.descend(index.Manifests[i], names, digests)
		}
	case IsManifest(entry.MediaType):
		var manifest oci.Manifest
		found := &Image{Names: names, Digests: digests, MediaType: entry.MediaType}
		if found.Manifest, err = readJSON(r.files, name, entry.Digest, &manifest); err == nil {
			err = r.addListed(found, manifest, entry.Platform)
		}
	}
	return err
}

// addListed passes over what a layout holds beside its images: signatures,
// attestations and other artifacts, and platforms that were saved without layers.
func (r *reader) addListed(found *Image, manifest oci.Manifest, platform *oci.Platform) error {
	if !slices.Contains([]string{oci.MediaTypeImageConfig, dockerConfigType}, manifest.Config.MediaType) ||
		slices.ContainsFunc(manifest.Layers, func(layer oci.Descriptor) bool { return !holdsFiles(layer) }) {
		return nil
	}
	err := r.add(found, manifest, BlobPath)
	// Tools that copy one platform keep the others' manifests, and layers that they share.
	if errors.Is(err, errLacks) && platform != nil && len(found.Digests) > 1 {
		r.partial = cmp.Or(r.partial, err)
		return nil
	}
	if platform == nil {
		return err
	}
	// A cross-compiled build names its builder's processor, and runtimes go by the index.
	if listed := cmp.Or(otherSpellings[platform.Architecture], platform.Architecture); listed != "" && listed != found.Config.Architecture {
		found.Config.Architecture, found.Config.Variant = listed, ""
	}
	found.Config.Variant = cmp.Or(found.Config.Variant, platform.Variant) // it is often given only in the index
	return err
}

// otherSpellings are the names that uname and Debian have for processors, which runtimes accept in an index.
var otherSpellings = map[string]string{
	"x86_64": "amd64", "x86-64": "amd64", "aarch64": "arm64", "i386": "386", "i686": "386",
	"armhf": "arm", "armel": "arm", "armv7l": "arm", "armv6l": "arm", "ppc64el": "ppc64le",
}

func holdsFiles(layer oci.Descriptor) bool {
	return layer.MediaType == "" || strings.HasPrefix(layer.MediaType, "application/vnd.oci.image.layer.") ||
		strings.HasPrefix(layer.MediaType, "application/vnd.docker.image.rootfs.")
}

// add finds an image's blobs, which locate names.
func (r *reader) add(found *Image, manifest oci.Manifest, locate func(digest.Digest) (string, error)) error {
	found.config, found.Layers, found.Blobs = manifest.Config, manifest.Layers, map[digest.Digest]filetree.File{}
	for i, blob := range append([]oci.Descriptor{manifest.Config}, manifest.Layers...) {
		name, err := locate(blob.Digest)
		if err == nil && i == 0 {
			_, err = readJSON(r.files, name, blob.Digest, &found.Config)
		}
		file, ok := r.files[name]
		switch {
		case err != nil:
			return err
		case !ok:
			return fmt.Errorf("%w %s", errLacks, name)
		case file.Size != blob.Size:
			return fmt.Errorf("%s has %d bytes, not %d", name, file.Size, blob.Size)
		}
		found.Blobs[blob.Digest], found.paths = file, append(found.paths, name)
	}
	contents := found.Config.RootFS.DiffIDs
	if len(contents) != len(found.Layers) || slices.ContainsFunc(contents, func(sum digest.Digest) bool { return sum.Validate() != nil }) {
		return fmt.Errorf("the image's configuration does not give a digest for each of its %d layers", len(found.Layers))
	}
	if found.Config.OS != "unknown" {
		r.images = append(r.images, found)
	}
	return nil
}

type dockerEntry struct {
	Config           string
	RepoTags, Layers []string
}

func (r *reader) readDocker() error {
	var entries []dockerEntry
	_, err := readJSON(r.files, dockerIndexFile, "", &entries)
	for i := 0; err == nil && i < len(entries); i++ {
		if err = r.count(); err == nil {
			err = r.addDocker(entries[i])
		}
	}
	return err
}

func (r *reader) addDocker(entry dockerEntry) error {
	var config oci.Image
	data, err := readJSON(r.files, path.Clean(entry.Config), "", &config)
	if err != nil {
		return err
	}
	manifest := newManifest(digest.FromBytes(data), int64(len(data)))
	paths := map[digest.Digest]string{manifest.Config.Digest: path.Clean(entry.Config)}
	if len(entry.Layers) != len(config.RootFS.DiffIDs) {
		return fmt.Errorf("%s lists %d layers, and %s %d", dockerIndexFile, len(entry.Layers), entry.Config, len(config.RootFS.DiffIDs))
	}
	for i, name := range entry.Layers {
		name = path.Clean(name)
		file, ok := r.files[name]
		if !ok {
			return fmt.Errorf("%w %s", errLacks, name)
		}
		layer, err := describeLayer(file, config.RootFS.DiffIDs[i])
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		manifest.Layers, paths[layer.Digest] = append(manifest.Layers, layer), name
	}
	if data, err = json.Marshal(manifest); err != nil {
		return err
	}
	found := &Image{Names: entry.RepoTags, Digests: []digest.Digest{digest.FromBytes(data)}, Manifest: data, MediaType: manifest.MediaType}
	return r.add(found, manifest, func(sum digest.Digest) (string, error) { return paths[sum], nil })
}

// newManifest has a configuration, and no layers yet.
func newManifest(config digest.Digest, size int64) oci.Manifest {
	return oci.Manifest{
		Versioned: specs.Versioned{SchemaVersion: 2}, MediaType: oci.MediaTypeImageManifest,
		Config: oci.Descriptor{MediaType: oci.MediaTypeImageConfig, Digest: config, Size: size},
	}
}

// Command is what runs. As in Kubernetes, a given command replaces both the
// image's entrypoint and its arguments.
func Command(config oci.ImageConfig, given []string) ([]string, error) {
	if len(given) > 0 {
		return given, nil
	}
	if own := slices.Concat(config.Entrypoint, config.Cmd); len(own) > 0 {
		return own, nil
	}
	return nil, errors.New("the image has no entrypoint or command; give spec.command")
}

// Has reports whether sum is one of the image's Digests.
func (i *Image) Has(sum string) bool { return slices.Contains(i.Digests, digest.Digest(sum)) }
