package kube

import (
	"errors"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"

	"lodestar/internal/filetree"
	"lodestar/internal/image"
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
}

// Open finds a release's manifests, and reads its images: each is a tar, or a
// directory that holds what such a tar would.
func Open(files filetree.Tree) (Release, error) {
	r, names := Release{Manifests: filetree.Tree{}}, files.Names()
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
		if inImage(name) || strings.Contains("/"+name, "/.") {
			continue
		}
		if err := r.addFile(name, files[name]); err != nil {
			return r, fmt.Errorf("%s: %w", name, err)
		}
	}
	return r, nil
}

var compressedTar = regexp.MustCompile(`\.(tgz|tar\.(gz|zst|xz|bz2))$`)

func (r *Release) addFile(name string, file filetree.File) error {
	switch lower := strings.ToLower(name); {
	case slices.Contains([]string{"kustomization.yaml", "kustomization.yml", "chart.yaml"}, path.Base(lower)):
		return errors.New("a release holds plain manifests; render them first, with kubectl kustomize or helm template")
	case slices.Contains([]string{".yaml", ".yml", ".json"}, path.Ext(lower)):
		r.Manifests[name] = file
	case compressedTar.MatchString(lower):
		return errors.New("an image is served in place, so decompress it to a .tar; that adds nothing to what a link carries")
	case path.Ext(lower) == ".tar":
		archive, err := filetree.Tar(file)
		if err != nil {
			return fmt.Errorf("it cannot be read as a plain tar: %w", err)
		}
		return r.addImages(name[:len(name)-len(".tar")], archive)
	}
	return nil
}

func (r *Release) addImages(name string, archive filetree.Tree) error {
	images, err := image.Read(archive)
	for _, found := range images {
		// An OCI layout may give only a tag, or no name at all.
		names := slices.Clone(found.Names)
		for _, given := range found.Names {
			if !strings.ContainsAny(given, ":/") {
				names = append(names, path.Base(name)+":"+given)
			}
		}
		if found.Names = names; len(names) == 0 {
			found.Names = []string{path.Base(name)}
		}
	}
	r.Images = append(r.Images, images...)
	return err
}

// Find returns the release's image that a reference names, or nil. It prefers
// one for an architecture.
func (r Release) Find(reference, architecture string) (*image.Image, error) {
	_, sum, pinned := strings.Cut(reference, "@")
	exact := func(name string) bool { return withTag(name) == withTag(reference) }
	// Tools save a short name with their default registry before it.
	short := func(name string) bool { return strings.HasSuffix(withTag(name), "/"+withTag(reference)) }
	for _, matches := range []func(string) bool{exact, short} {
		found := slices.DeleteFunc(slices.Clone(r.Images), func(i *image.Image) bool {
			if pinned {
				return !i.Has(sum)
			}
			return !slices.ContainsFunc(i.Names, matches)
		})
		if len(found) == 0 {
			continue
		}
		if len(image.For(found, architecture)) == 0 {
			return found[0], nil
		}
		only, err := image.Only(found, architecture)
		if err != nil {
			return nil, fmt.Errorf("more than one of the release's images is named %s", reference)
		}
		return only, nil
	}
	return nil, nil
}

func withTag(name string) string {
	if strings.Contains(path.Base(name), ":") {
		return name
	}
	return name + ":latest"
}

// Objects reads the manifests afresh, in the order of their files' names.
func (r Release) Objects() (objects []Object, err error) {
	var size int64
	for _, name := range r.Manifests.Names() {
		if size += r.Manifests[name].Size; size > MaxManifestBytes {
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
