package spec

import (
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"
)

// A hotfix runs older code under the settings of newer code. If those say that the data is somewhere else, the older code
// starts on an empty store, and the newer code then loses either what that wrote or what was there before.

// Image is what a release's image says of where its data is. Any other release has the zero value.
type Image struct {
	Volumes []string
	Env     map[string]string
}

// Images are those that meet in a hotfix.
type Images struct {
	// Old runs now, First runs the hotfix, and Next its second generation.
	Old, First, Next Image
	// FirstIsNext is set if those are one release, so that the hotfix moves nothing that the deploy would not.
	FirstIsNext bool
}

// CheckStores says why a stateful app's hotfix might keep its data elsewhere than the old release did.
func CheckStores(a, old App, images Images) error {
	spliced, _ := a.Onto(old)
	// An earlier image's volumes stay mounted.
	had, next := storesOf(old, images.Old), storesOf(a, images.Next)
	kept := slices.Concat(storesOf(spliced, images.First), images.Old.Volumes)
	all := slices.Concat(had, kept, next)
	before, during, after := placesOf(old, images.Old, all), placesOf(spliced, images.Old, all), placesOf(a, images.Next, all)
	if err := checkGained(before, during, next, kept); err != nil || images.FirstIsNext {
		return err
	}
	for _, was := range before {
		if slices.Contains(during, was) || !liesIn(was.path, had) {
			continue
		}
		moved := slices.IndexFunc(during, func(now place) bool { return now.field == was.field && !slices.Contains(before, now) })
		takenOver := slices.ContainsFunc(after, func(then place) bool {
			return !slices.Contains(before, then) && (then.field == was.field || then.path == was.path) || then == was
		})
		switch {
		case moved >= 0 && !liesIn(during[moved].path, had) && liesIn(during[moved].path, images.First.Volumes): // the fix was made for it
		case moved >= 0:
			return fmt.Errorf("%s moves from %s, where that release may have its data, to %s", was.field, was.path, during[moved].path)
		case takenOver || !liesIn(was.path, next):
			return fmt.Errorf("its %s names %s, where it may have its data, and the file's does not", was.field, was.path)
		}
	}
	return nil
}

// checkGained finds a setting that sends an older release to a path where only the next has a volume.
func checkGained(before, during []place, next, kept []string) error {
	for _, now := range during {
		if liesIn(now.path, next) && !liesIn(now.path, kept) && !slices.Contains(before, now) {
			return fmt.Errorf("%s names %s, in a volume that is new in this deploy's file or image", now.field, now.path)
		}
	}
	return nil
}

// WithoutVolumes leaves out those of a container's own that have some paths.
func (a App) WithoutVolumes(paths []string) App {
	a.Volumes = slices.DeleteFunc(slices.Clone(a.Volumes), func(v Volume) bool { return v.isOwn() && slices.Contains(paths, v.Target()) })
	return a
}

// storesOf lists the directories in which a stateful app's writes last.
func storesOf(a App, image Image) []string {
	writable := slices.DeleteFunc(slices.Clone(a.Volumes), func(v Volume) bool { return v.ReadOnly })
	return slices.Concat([]string{ContainerData}, targetsOf(writable), image.Volumes)
}

// place is a path that a setting names.
type place struct{ field, path string }

// placesOf finds the paths within some directories that an app's settings name, or its image's variables do.
// ContainerData stands for the data directory of any runtime.
func placesOf(a App, image Image, dirs []string) (places []place) {
	env := map[string]string{}
	maps.Copy(env, image.Env)
	maps.Copy(env, a.Env)
	a.Env = env
	for _, dir := range slices.Compact(slices.Sorted(slices.Values(dirs))) {
		within := regexp.MustCompile(`(^|:/|[^\w.-])(` + regexp.QuoteMeta(dir) + `[^\s"',;:?&)]*)`)
		for _, r := range a.referrers() {
			for _, match := range within.FindAllStringSubmatch(strings.ReplaceAll(r.text, "$(LODESTAR_DATA)", ContainerData), -1) {
				found := place{r.field, path.Clean(match[2])}
				_, isEntry := a.Files[found.path]
				isHost := match[1] == ":/"
				if liesIn(found.path, []string{dir}) && !isEntry && !isHost && !slices.Contains(places, found) {
					places = append(places, found)
				}
			}
		}
	}
	return places
}
