package plan

import (
	"cmp"
	"fmt"
	"runtime"
	"strings"

	"lodestar/internal/content/image"
	"lodestar/internal/runtime/kube"
)

// Pinned is how one of an app's images is named after the registry's address.
func Pinned(app string, own *image.Image) string { return fmt.Sprintf("%s@%s", app, own.Digests[0]) }

// source splits a name into its registry, and what Pinned would give if the image is an app's.
func source(mention kube.Mention) (registry, pinned string) {
	registry, pinned, _ = strings.Cut(mention.Name, "/")
	return registry, strings.Replace(pinned, ":"+mention.Tag()+"@", "@", 1)
}

// pullFrom changes the registry in a name.
func pullFrom(mention kube.Mention, registry string) {
	_, rest, _ := strings.Cut(mention.Name, "/")
	mention.Rename(registry + "/" + rest)
}

// serveImages points a manifest at this machine for the images that its release has. Unless it adapts, that is
// as release 3.1 did it: only in fields, and with the build for this machine. A Job that differs would run again.
func (d Desired) serveImages(object kube.Object, opened kube.Release, adapts bool) (failure error) {
	for _, mention := range kube.Mentions(object) {
		var found *image.Image
		var err error
		if adapts {
			found, err = opened.Served(mention.Name)
		} else if mention.Place == kube.InField {
			found, err = opened.Find(mention.Name, runtime.GOARCH)
		}
		failure = cmp.Or(failure, err)
		if found == nil {
			continue
		}
		name := d.App
		if mention.Place == kube.InText && mention.Tag() != "" { // an operator may read a version from it
			name += ":" + mention.Tag()
		}
		mention.Rename(d.Registry + "/" + Pinned(name, found))
		mention.MustPull() // no node has it under that name
	}
	return failure
}

// pullFromHere points an object at this machine for the app's images that it has, and reports whether that is a change.
func (d Desired) pullFromHere(object kube.Object) (moved bool) {
	for _, mention := range kube.Mentions(object) {
		if registry, pinned := source(mention); d.Images[pinned] && registry != d.Registry {
			pullFrom(mention, d.Registry)
			moved = true
		}
	}
	return moved
}

// eachMovedImage visits the images of a pod's manifest that a live pod has from another machine.
func eachMovedImage(pod, live kube.Object, visit func(mention kube.Mention, registry string)) {
	olds := kube.Mentions(live)
	for _, mention := range kube.Mentions(pod) {
		registry, pinned := source(mention)
		for _, old := range olds {
			oldRegistry, oldPinned := source(old)
			isSame := old.Path == mention.Path && oldPinned == pinned && strings.Contains(pinned, "@")
			if isSame && oldRegistry != registry {
				visit(mention, oldRegistry)
			}
		}
	}
}

// tryMove is the server's answer to a manifest, if its object has an image from another machine. Otherwise it is nil.
func (r *reader) tryMove(manifest, live kube.Object) (err error) {
	eachMovedImage(manifest, live, func(kube.Mention, string) { _, err = r.try(kube.Apply(manifest), "move") })
	return err
}
