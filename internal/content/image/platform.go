package image

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"lodestar/internal/content/filetree"
)

// For keeps the images that run on Linux on an architecture.
func For(images []*Image, architecture string) []*Image {
	return slices.DeleteFunc(slices.Clone(images), func(i *Image) bool {
		return !i.forLinux() || cmp.Or(i.Config.Architecture, architecture) != architecture
	})
}

func (i *Image) forLinux() bool { return cmp.Or(i.Config.OS, "linux") == "linux" }

// Only returns the one image that runs on an architecture. Of its variants, such
// as amd64 and amd64/v3, that is the oldest, which every such processor can run.
func Only(images []*Image, architecture string) (*Image, error) {
	fitting := For(images, architecture)
	if len(fitting) == 0 && architecture == "amd64" {
		fitting = For(images, "386")
	}
	if len(fitting) == 0 {
		return nil, fmt.Errorf("the image is for %s/%s, and this machine is linux/%s", images[0].Config.OS, images[0].Config.Architecture, architecture)
	}
	chosen := slices.MinFunc(fitting, func(x, y *Image) int { return strings.Compare(x.Config.Variant, y.Config.Variant) })
	for _, other := range fitting {
		if !chosen.isBuildOf(other) {
			return nil, fmt.Errorf("the archive holds %d images; save only the one to run", len(fitting))
		}
	}
	return chosen, nil
}

// isBuildOf reports whether two images are one, or are variants of one.
func (i *Image) isBuildOf(other *Image) bool {
	return i.Digests[0] == other.Digests[0] || i.top() == other.top() ||
		i.Config.Variant != other.Config.Variant && slices.Equal(i.Names, other.Names)
}

func (i *Image) top() string { return i.Digests[len(i.Digests)-1].String() }

// CheckChoice fails unless some machine has an image to run, and none has two to choose from.
func CheckChoice(images []*Image) error {
	if !slices.ContainsFunc(images, (*Image).forLinux) {
		return fmt.Errorf("the image is for %s, and only Linux images run", images[0].Config.OS)
	}
	for _, found := range images {
		if _, err := Only(images, found.Config.Architecture); err != nil && found.forLinux() {
			return err
		}
	}
	return nil
}

// Check finds what would keep an archive from running as a container, on any machine.
func Check(files filetree.Tree, command []string, memory Memory) ([]*Image, error) {
	images, err := Read(files)
	if err != nil {
		return nil, err
	}
	if err := CheckChoice(images); err != nil {
		return nil, err
	}
	for _, found := range images {
		if !found.forLinux() {
			continue
		}
		if _, err := Command(found.Config.Config, command); err != nil {
			return nil, err
		}
		if err := found.Verify(memory); err != nil {
			return nil, err
		}
	}
	return images, nil
}
