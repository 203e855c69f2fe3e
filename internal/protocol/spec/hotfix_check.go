package spec

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
)

// volumesOnto gives an older image the volumes of a later file. It keeps those of its own, since it has its data at their paths,
// and gets no new one, which it would seed in its successor's place. A directory of the machine stays at the path where it had that.
// The file still decides which of those there are, since they take a permission.
func volumesOnto(a, old App) []Volume {
	if a.Runtime != Container {
		return a.Volumes
	}
	had := HostVolumes(old)
	volumes := slices.DeleteFunc(slices.Clone(old.Volumes), func(v Volume) bool { return !v.isOwn() })
	for _, volume := range HostVolumes(a) {
		moved := slices.IndexFunc(had, func(before Volume) bool { return before.Source() == volume.Source() })
		if moved >= 0 && !slices.ContainsFunc(had, volume.isSameMount) {
			volume.Path = had[moved].Path
		}
		covers := func(other Volume) bool {
			return other.Target() == volume.Target() || other.isOwn() && strings.HasPrefix(other.Target(), volume.Target()+"/")
		}
		if moved >= 0 { // it takes its path back from a newcomer
			volumes = slices.DeleteFunc(volumes, func(other Volume) bool { return !other.isOwn() && covers(other) })
		}
		if !slices.ContainsFunc(volumes, covers) {
			volumes = append(volumes, volume)
		}
	}
	if sameVolumes(volumes, a.Volumes) { // another order would be another version
		return a.Volumes
	}
	return volumes
}

func (v Volume) isSameMount(other Volume) bool {
	return v.Source() == other.Source() && v.Target() == other.Target()
}

func sameVolumes(x, y []Volume) bool {
	return len(x) == len(y) && !slices.ContainsFunc(x, func(v Volume) bool { return !slices.Contains(y, v) })
}

// MovesVolumes reports whether Onto gives an older release other volumes than the app's file has.
func MovesVolumes(a, old App) bool { return !sameVolumes(volumesOnto(a, old), a.Volumes) }

// CheckOnto says why an older release could not run with the app's settings, which have some secrets that are yet to be sealed.
// It is nil for one that Onto does not fit, which gets no hotfix.
func CheckOnto(a, old App, secrets []string) error {
	spliced, fits := a.Onto(old)
	if !fits {
		return nil
	}
	// A file may not say these, but they only go unused.
	if spliced.Runtime == Kubernetes {
		spliced.Discover = a.Discover
	}
	if spliced.Rollout.Probation == 0 {
		spliced.Rollout.FailIf = nil
	}
	// What an earlier Lodestar let pass must not hold up a hotfix.
	if err := checkWhole(spliced, secrets); err != nil && checkWhole(old, nil) == nil && checkWhole(a, secrets) == nil {
		return err
	}
	for _, volume := range HostVolumes(old) {
		if old.Runtime == Container && !volume.ReadOnly && !slices.ContainsFunc(spliced.Volumes, volume.isSameMount) {
			return fmt.Errorf("it keeps what it writes to %s in %s, which the file drops", volume.Target(), volume.Source())
		}
	}
	next := targetsOf(a.Volumes)
	if err := checkGained(placesOf(old, Image{}, next), placesOf(spliced, Image{}, next), next, targetsOf(spliced.Volumes)); err != nil {
		return err
	}
	return checkDropped(spliced, old)
}

func targetsOf(volumes []Volume) (paths []string) {
	for _, volume := range volumes {
		paths = append(paths, volume.Target())
	}
	return paths
}

func liesIn(path string, dirs []string) bool {
	return slices.ContainsFunc(dirs, func(dir string) bool { return strings.HasPrefix(path+"/", dir+"/") })
}

func checkWhole(a App, secrets []string) error {
	named := Secrets{}
	for _, name := range slices.AppendSeq(slices.Clone(secrets), maps.Keys(a.Sealed)) {
		named[name] = ""
	}
	if err := a.Validate(); err != nil {
		return err
	}
	return a.checkReferences(named)
}

// checkDropped finds a box or an entry of files that the older release's commands name, and that it would not have.
func checkDropped(spliced, old App) error {
	var dropped []string
	for name := range old.Outbox {
		if _, kept := spliced.Outbox[name]; !kept {
			dropped = append(dropped, "$("+OutboxVariable+")/"+name)
		}
	}
	for name := range old.Files {
		if _, kept := spliced.Files[name]; !kept && strings.HasPrefix(name, "/") {
			dropped = append(dropped, name)
		} else if !kept {
			dropped = append(dropped, "$("+FilesVariable+")/"+name)
		}
	}
	slices.Sort(dropped)
	commands := spliced
	commands.Env, commands.Files, commands.Overrides = nil, nil, nil
	for _, path := range dropped {
		if field := namerOf(commands, path); field != "" {
			return fmt.Errorf("its %s names %s, which the file drops", field, path)
		}
	}
	return nil
}

// namerOf is the first field whose text has a path, or one below it. It is empty if there is none.
func namerOf(a App, path string) string {
	whole := regexp.MustCompile(`(^|[^\w.-])` + regexp.QuoteMeta(path) + `($|[^\w.-])`)
	for _, r := range a.referrers() {
		if whole.MatchString(r.text) {
			return r.field
		}
	}
	return ""
}
