package kube

import (
	"cmp"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"lodestar/internal/content/filetree"
	"lodestar/internal/content/image"
	"lodestar/internal/content/release"
)

// Check finds what is wrong with a release before any cluster has it. The notes
// are about what may be meant, and may be a mistake.
func Check(m *release.Manifest, chunks release.Source, layers image.Memory) (notes []string, err error) {
	files := filetree.Release(m, chunks)
	if err := checkLinks(m, files); err != nil {
		return nil, err
	}
	opened, err := Open(files)
	if err != nil {
		return nil, err
	}
	objects, err := opened.Objects()
	if err != nil {
		return nil, err
	}
	absent, used := map[string]bool{}, map[string]bool{}
	for _, object := range objects {
		if object.IsTest() {
			continue
		}
		for _, mention := range Mentions(object) {
			served, findErr := opened.Served(mention.Name)
			err = cmp.Or(err, findErr)
			if served == nil && mention.Place != InText {
				absent[mention.Name] = true
			}
			for _, found := range opened.Builds(mention.Name) {
				for _, alias := range found.Names {
					used[alias] = true
				}
			}
		}
		if err := cmp.Or(err, checkText(object), checkLists(object)); err != nil {
			return nil, fmt.Errorf("%v: %w", object.Ref(), err)
		}
	}
	for _, found := range opened.Images {
		if len(found.Names) > 0 && !slices.ContainsFunc(found.Names, func(name string) bool { return used[name] }) {
			used[found.Names[0]] = true // it may be there for several processors
			notes = append(notes, fmt.Sprintf("No image field names %q, and no other value outside a Secret is that whole name with its tag. Nothing is rewritten to it, so the cluster must find that image by itself.", found.Names[0]))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(absent)) {
		// Running it by its name alone would undo what the digest is there for.
		if len(opened.named(name)) > 0 {
			return nil, fmt.Errorf("the release's image of that name does not have the digest in %s; "+
				"docker save may lose it, so use skopeo copy --all --preserve-digests to an OCI archive, or leave the digest out", name)
		}
		notes = append(notes, fmt.Sprintf("The release has no image %q, so the cluster must find it by itself.", name))
	}
	for _, name := range files.Names() {
		if hidden(name) && isManifest(name) && !strings.HasPrefix(path.Base(name), "._") { // macOS puts one beside each file
			notes = append(notes, fmt.Sprintf("Hidden files are not applied, such as %q.", name))
			break
		}
	}
	for _, found := range opened.Images {
		if err := found.Verify(layers); err != nil {
			return nil, err
		}
	}
	return notes, nil
}

// checkLinks refuses a link to what no cluster would read. The objects behind it
// would be missing from the release, and so be pruned.
func checkLinks(m *release.Manifest, files filetree.Tree) error {
	for _, entry := range m.Entries() {
		if entry.Kind != release.Symlink || hidden(entry.Path) {
			continue
		}
		target := path.Join(path.Dir(entry.Path), entry.Link)
		_, isFile := files[entry.Path]
		isRead := !hidden(target) && len(files.Under(target)) > 0
		if path.IsAbs(entry.Link) || !isFile && !isRead {
			return fmt.Errorf("%s is a link to %s, which is not in the release; put a copy in its place", entry.Path, entry.Link)
		}
	}
	return nil
}

// checkText finds the numbers and truth values that YAML makes of unquoted text,
// where an API server takes only text.
func checkText(object Object) error {
	fields := []string{"metadata.labels", "metadata.annotations"}
	if kind := object.Ref().Type(); kind == "ConfigMap" || kind == "Secret" {
		fields = append(fields, "data", "stringData")
	}
	for _, field := range fields {
		values := object.Map(strings.Split(field, ".")...)
		for _, key := range slices.Sorted(maps.Keys(values)) {
			if _, isText := values[key].(string); !isText && values[key] != nil {
				return fmt.Errorf("%s.%s must be text; put it in quotes", field, key)
			}
		}
	}
	return nil
}
