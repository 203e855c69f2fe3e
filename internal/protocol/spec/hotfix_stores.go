package spec

import (
	"cmp"
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"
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

// Unseen stands for a container's image that cannot be read, and so may have a volume anywhere.
var Unseen = Image{Volumes: []string{""}}

// CheckStores says why a stateful app's hotfix might keep its data elsewhere than the old release did.
// Nothing says which setting is the store's, so beside new code, none may gain, change or lose a path in the app's data.
func CheckStores(a, old App, images Images) error {
	spliced, _ := a.Onto(old)
	// An earlier image's volumes stay mounted.
	had, next := storesOf(old, images.Old), storesOf(a, images.Next)
	kept := slices.Concat(storesOf(spliced, images.First), images.Old.Volumes)
	all := slices.Concat(had, kept, next)
	before, during := placesOf(old, images.Old, all), placesOf(spliced, images.Old, all)
	if err := checkGained(before, during, next, kept); err != nil || images.FirstIsNext {
		return err
	}
	for _, now := range during {
		switch was := slices.IndexFunc(before, func(was place) bool { return was.field == now.field && !slices.Contains(during, was) }); {
		case slices.Contains(before, now):
		case was >= 0 && liesIn(now.path, had) && now.isLogMovedFrom(before[was]):
			return fmt.Errorf("%s moves from %s to %s, and that release may need the first, as a database needs its log", now.field, before[was].path, now.path)
		case !now.mayBeStore(had):
		case was >= 0:
			return fmt.Errorf("%s moves from %s to %s, and that release may have its data at the first", now.field, before[was].path, now.path)
		case slices.ContainsFunc(before, func(was place) bool { return was.path == now.path }):
		case slices.Contains(images.Old.Volumes, now.path) && !slices.Contains(images.Next.Volumes, now.path): // it keeps the next image to the old volume
		default:
			return fmt.Errorf("%s is new, and may send that release to %s for data that it has elsewhere", now.field, now.path)
		}
	}
	for _, was := range before {
		isMadeFor := func(now place) bool {
			return now.field == was.field && !liesIn(now.path, had) && liesIn(now.path, images.First.Volumes)
		}
		if !slices.Contains(during, was) && was.mayBeStore(had) && !slices.ContainsFunc(during, isMadeFor) {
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

func (p place) mayBeStore(stores []string) bool {
	return liesIn(p.path, stores) && !slices.Contains([]string{".log", ".pid", ".sock", ".lock"}, path.Ext(p.path))
}

// isLogMovedFrom reports whether a log keeps its name in another directory, as it does when it is part of a store that moves.
func (p place) isLogMovedFrom(was place) bool {
	return path.Ext(p.path) == ".log" && path.Base(p.path) == path.Base(was.path)
}

// filledIn lists an app's settings and its image's variables, with their references filled in.
// Of Lodestar's own variables, only the data directory is known, which is HOME too unless that is set. The others stand as ${NAME}.
func filledIn(a App, image Image) []referrer {
	env, variables := map[string]string{}, map[string]string{}
	maps.Copy(env, image.Env)
	maps.Copy(env, a.Env)
	for _, r := range a.referrers() {
		for _, name := range slices.DeleteFunc(r.names(), func(name string) bool { return !isOwnVariable(name) }) {
			variables[name] = "${" + name + "}"
		}
	}
	variables["HOME"] = ContainerData
	maps.Copy(variables, env)
	variables["LODESTAR_DATA"], a.Derived.FillsEnv = ContainerData, true
	variables = a.ExpandEnv(variables, image.Env)
	a.Env = env
	settings, left := a.referrers(), budget(MaxExpansion)
	for i, r := range settings {
		settings[i].text = left.expand(r.text, func(name string) (string, bool) {
			if name == r.variable {
				return image.Env[name], true
			}
			value, set := variables[name]
			return value, set
		})
	}
	return settings
}

// placesOf finds the paths within some directories that an app's settings name, or its image's variables do.
// ContainerData stands for the data directory of any runtime.
func placesOf(a App, image Image, dirs []string) (places []place) {
	settings := filledIn(a, image)
	for _, dir := range slices.Compact(slices.Sorted(slices.Values(dirs))) {
		within := regexp.MustCompile(`(^|:/|[^\w.-])(` + regexp.QuoteMeta(cmp.Or(dir, "/")) + `[^\s"',;:?&)]*)`)
		for _, r := range settings {
			for _, match := range within.FindAllStringSubmatch(r.text, -1) {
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
