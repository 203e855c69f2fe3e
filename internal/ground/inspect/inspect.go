// Package inspect finds at submission what a cluster would otherwise report
// hours later: that a release is unfit for its spec. The ground calls it on every
// deploy, and the command line before an upload.
package inspect

import (
	"cmp"
	"fmt"
	"slices"

	"lodestar/internal/content/filetree"
	"lodestar/internal/content/image"
	"lodestar/internal/content/release"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/runtime/kube"
)

// Release returns the first fault, and notes on what may be one. It reads no image's layer that layers recalls.
func Release(app spec.App, manifest *release.Manifest, chunks release.Source, layers image.Memory) (notes []string, err error) {
	// The files are anyone's, and a fault in a parser must not end a replica.
	defer func() {
		if fault := recover(); fault != nil {
			err = fmt.Errorf("it cannot be read: %v", fault)
		}
	}()
	switch app.Runtime {
	case spec.Process:
		return append(noteBytecode(manifest, chunks), noteSetID(manifest)...), checkCommands(app, manifest, chunks)
	case spec.Container:
		images, err := image.Check(filetree.Release(manifest, chunks), slices.Concat(app.Command, app.Args), layers)
		notes, unmeant := checkImagePointers(images)
		return append(noteImages(app, images), notes...), cmp.Or(err, checkHome(app, images), unmeant)
	case spec.Kubernetes:
		notes, err := kube.Check(manifest, chunks, layers)
		return append(notes, noteReference(app)...), err
	}
	return nil, nil
}
