package cli

import (
	"cmp"
	"fmt"
	"maps"
	"runtime"
	"slices"

	"lodestar/internal/filetree"
	"lodestar/internal/image"
	"lodestar/internal/kube"
	"lodestar/internal/release"
	"lodestar/internal/spec"
)

// inspect finds now what a cluster would otherwise report hours later: that an
// artifact is unfit for its runtime.
func inspect(term *terminal, app spec.App, artifact *release.Artifact) error {
	switch app.Runtime {
	case spec.Container:
		return inspectImage(app, filetree.Release(artifact.Manifest, artifact))
	case spec.Kubernetes:
		return inspectManifests(term, filetree.Release(artifact.Manifest, artifact))
	}
	return nil
}

func inspectImage(app spec.App, files filetree.Tree) error {
	images, err := image.Read(files)
	if err != nil {
		return err
	}
	for _, found := range images {
		if system := cmp.Or(found.Config.OS, "linux"); system != "linux" && len(images) == 1 {
			return fmt.Errorf("the image is for %s, and only Linux images run", system)
		} else if system != "linux" {
			continue
		}
		_, choiceErr := image.Only(images, found.Config.Architecture)
		_, commandErr := image.Command(found.Config.Config, app.Command)
		if err := cmp.Or(choiceErr, commandErr); err != nil {
			return err
		}
	}
	return verifyImages(images)
}

func inspectManifests(term *terminal, files filetree.Tree) error {
	opened, err := kube.Open(files)
	if err != nil {
		return err
	}
	objects, err := opened.Objects()
	absent := map[string]bool{}
	for _, object := range objects {
		kube.EachImage(object, func(holder kube.Object) {
			found, findErr := opened.Find(holder.Text("image"), runtime.GOARCH)
			if err = cmp.Or(err, findErr); found == nil {
				absent[holder.Text("image")] = true
			}
		})
	}
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(absent)) {
		fmt.Fprintf(term.err, "The release has no image %q, so the cluster must find it by itself.\n", name)
	}
	return verifyImages(opened.Images)
}

func verifyImages(images []*image.Image) error {
	for _, found := range images {
		if err := found.Verify(); err != nil {
			return err
		}
	}
	return nil
}
