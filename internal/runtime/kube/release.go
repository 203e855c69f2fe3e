package kube

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"regexp"
	"runtime"
	"slices"
	"strings"

	"github.com/distribution/reference"

	"lodestar/internal/content/filetree"
	"lodestar/internal/content/image"
)

// Limits on a release's manifests. The inventory of two releases fits a ConfigMap.
const (
	MaxObjects       = 1000
	MaxManifestBytes = 32 << 20
)

// Release is what a kubernetes app's artifact holds.
type Release struct {
	// Manifests are the files that are not images.
	Manifests filetree.Tree
	Images    []*image.Image
	// Archives hold the images, by the paths of their tars or directories.
	Archives map[string]filetree.Tree
}

// Open finds a release's manifests, and reads its images: each is a tar, or a
// directory that holds what such a tar would.
func Open(files filetree.Tree) (Release, error) {
	r, names := Release{Manifests: filetree.Tree{}, Archives: map[string]filetree.Tree{}}, files.Names()
	var imageDirs []string
	inImage := func(name string) bool {
		return slices.ContainsFunc(imageDirs, func(dir string) bool { return dir == "." || strings.HasPrefix(name, dir+"/") })
	}
	for _, name := range names {
		dir, base := path.Dir(name), path.Base(name)
		if (base == "oci-layout" || base == "manifest.json") && !inImage(name) && image.IsArchive(files.Under(dir)) {
			imageDirs = append(imageDirs, dir)
			if err := r.addImages(dir, files.Under(dir)); err != nil {
				return r, fmt.Errorf("%s: %w", dir, err)
			}
		}
	}
	for _, name := range names {
		if inImage(name) || hidden(name) {
			continue
		}
		if err := r.addFile(name, files[name]); err != nil {
			return r, fmt.Errorf("%s: %w", name, err)
		}
	}
	return r, nil
}

func hidden(name string) bool { return strings.Contains("/"+name, "/.") }

func isManifest(name string) bool {
	return slices.Contains([]string{".yaml", ".yml", ".json"}, strings.ToLower(path.Ext(name)))
}

var compressedTar = regexp.MustCompile(`\.(tgz|tar\.(gz|zst|xz|bz2))$`)

func (r *Release) addFile(name string, file filetree.File) error {
	switch lower := strings.ToLower(name); {
	case slices.Contains([]string{"kustomization.yaml", "kustomization.yml", "chart.yaml"}, path.Base(lower)):
		return errors.New("a release holds plain manifests; render them first, with kubectl kustomize or helm template")
	case isManifest(name):
		r.Manifests[name] = file
	case compressedTar.MatchString(lower):
		return errors.New("an image is served in place, so decompress it to a .tar; that adds nothing to what a link carries")
	case path.Ext(lower) == ".tar":
		archive, err := filetree.Tar(file)
		if err != nil {
			return fmt.Errorf("it cannot be read as a plain tar: %w", err)
		}
		return r.addImages(name, archive)
	}
	return nil
}

func (r *Release) addImages(name string, archive filetree.Tree) error {
	r.Archives[name] = archive
	if strings.EqualFold(path.Ext(name), ".tar") {
		name = name[:len(name)-len(".tar")]
	}
	images, err := image.Read(archive)
	for _, found := range images {
		// An OCI layout may give only a tag, or no name at all.
		names := slices.Clone(found.Names)
		for _, given := range found.Names {
			if !strings.ContainsAny(given, ":/") {
				names = append(names, path.Base(name)+":"+given)
			}
		}
		found.Names = names
		if len(names) == 0 {
			found.Names = []string{path.Base(name)}
		}
	}
	r.Images = append(r.Images, images...)
	return err
}

// Builds are the release's images that a reference names, for whichever processors.
func (r Release) Builds(name string) []*image.Image {
	if _, sum, pinned := strings.Cut(name, "@"); pinned {
		return r.matching(func(i *image.Image) bool { return i.Has(sum) })
	}
	return r.named(name)
}

// Find returns one of those, or nil. It prefers one for an architecture.
func (r Release) Find(name, architecture string) (*image.Image, error) {
	found := r.Builds(name)
	if len(found) == 0 {
		return nil, nil
	} else if len(image.For(found, architecture)) == 0 {
		return found[0], nil
	}
	only, err := image.Only(found, architecture)
	return only, ambiguous(name, err)
}

// Served is what a pod is to pull for a reference, or nil. With builds for several processors, that is an index.
func (r Release) Served(name string) (*image.Image, error) {
	found := r.Builds(name)
	architectures := image.Architectures(found)
	if len(architectures) < 2 {
		return r.Find(name, cmp.Or(append(architectures, runtime.GOARCH)...))
	}
	index, err := image.Index(found)
	return index, ambiguous(name, err)
}

func ambiguous(name string, choice error) error {
	if choice != nil {
		return fmt.Errorf("more than one of the release's images is named %s", name)
	}
	return nil
}

// AllServed is the release's images, and each index that its manifests need.
func (r Release) AllServed() []*image.Image {
	all := slices.Clone(r.Images)
	if len(image.Architectures(all)) < 2 {
		return all
	}
	objects, _ := r.Objects() // a start says what is wrong with them
	for _, object := range objects {
		for _, mention := range Mentions(object) {
			served, _ := r.Served(mention.Name) // likewise
			if served != nil && !slices.ContainsFunc(all, func(i *image.Image) bool { return i.Digests[0] == served.Digests[0] }) {
				all = append(all, served)
			}
		}
	}
	return all
}

// named returns the images with a reference's name and tag, whatever its digest.
// A digest with no tag goes with any tag.
func (r Release) named(name string) []*image.Image {
	name, _, pinned := strings.Cut(name, "@")
	anyTag := pinned && !strings.Contains(path.Base(name), ":")
	familiar := func(name string) string {
		parsed, err := reference.ParseNormalizedNamed(name)
		switch {
		case err != nil:
			return name
		case anyTag:
			return reference.FamiliarName(parsed)
		}
		return reference.FamiliarString(reference.TagNameOnly(parsed))
	}
	wanted := familiar(name)
	exact := func(saved string) bool { return familiar(saved) == wanted }
	// Tools save a short name with their default registry before it. Another owner's is another image.
	short := func(saved string) bool {
		parsed, err := reference.ParseNormalizedNamed(saved)
		if err != nil {
			return false
		}
		return familiar("docker.io"+strings.TrimPrefix(parsed.String(), reference.Domain(parsed))) == wanted && !hasRegistry(wanted)
	}
	for _, matches := range []func(string) bool{exact, short} {
		if found := r.matching(func(i *image.Image) bool { return slices.ContainsFunc(i.Names, matches) }); len(found) > 0 {
			return found
		}
	}
	return nil
}

func hasRegistry(name string) bool {
	parsed, err := reference.ParseNormalizedNamed(name)
	return err == nil && reference.Domain(parsed) != "docker.io"
}

func (r Release) matching(matches func(*image.Image) bool) []*image.Image {
	return slices.DeleteFunc(slices.Clone(r.Images), func(i *image.Image) bool { return !matches(i) })
}

// Objects reads the manifests afresh, in the order of their files' names.
func (r Release) Objects() (objects []Object, err error) {
	var size int64
	for _, name := range r.Manifests.Names() {
		size += r.Manifests[name].Size
		if size > MaxManifestBytes {
			return nil, fmt.Errorf("the manifests take more than %d MiB", MaxManifestBytes>>20)
		}
		text, err := r.Manifests[name].ReadAll(MaxManifestBytes)
		if err == nil {
			objects, err = appendObjects(objects, text)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
	}
	if len(objects) == 0 {
		return nil, errors.New("it holds no manifests; they are the .yaml, .yml and .json files beside the images")
	}
	return objects, nil
}
