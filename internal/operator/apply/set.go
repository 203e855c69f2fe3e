package apply

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/platform/exit"
	"lodestar/internal/platform/sorted"
	"lodestar/internal/protocol/spec"
)

// Set is the apps that are applied together. Only they can be pruned.
type Set struct {
	Name string
	dir  Directory
	// Resembles names a set that a new one might be mistaken for: it came from the same place, or has files of the same names.
	Resembles string
	// doubted is something that a directory in a new place lacks, of a set with which it shares files.
	// Nothing tells a checkout that has dropped it from another directory that never had it.
	doubted api.Claim
	// Taken is another set's claim, with those of its clusters that pass to this one. It has no App if there is none.
	Taken api.Claim
	// guessed is set unless the set was named.
	guessed bool
	// claims are the set's own, by app.
	claims   map[string]api.Claim
	clusters []api.Cluster
}

// Set finds a directory's, unless it is named. It is the one that some of its files were applied
// in, from the same place. In a new place, a directory joins only a set to which it adds nothing,
// since that set's own directory would prune the addition. Any other begins a set, named after its place.
func (d Directory) Set(name string, claims []api.Claim, clusters []api.Cluster) Set {
	set := Set{Name: name, guessed: name == "", dir: d, claims: map[string]api.Claim{}, clusters: clusters}
	if set.guessed {
		set.find(claims)
	}
	byApp := d.byApp()
	for _, claim := range claims {
		if claim.Set == set.Name {
			set.claims[claim.App] = claim
		} else {
			claim.Clusters = without(claim.Clusters, without(claim.Clusters, set.picked(byApp[claim.App])))
			if len(claim.Clusters) > 0 {
				set.Taken = claim
			}
		}
	}
	return set
}

// CheckTaken refuses to move an app between sets on the evidence of one file, which may well be its old set's.
func (s Set) CheckTaken() error {
	if taken := s.Taken; taken.App != "" && s.guessed && !s.dir.Whole && s.claims[taken.App].App == "" {
		return exit.Refused.Errorf("%s was applied to %s as part of %s; if %s is that set's file, add --set %[3]q, and if not, --set with a new name",
			taken.App, strings.Join(taken.Clusters, ","), taken.Set, s.dir.Files[0].Path)
	}
	return nil
}

func (d Directory) byApp() map[string]File {
	byApp := map[string]File{}
	for _, file := range d.Files {
		byApp[file.Metadata.Name] = file
	}
	return byApp
}

func (s *Set) find(claims []api.Claim) {
	host, _ := os.Hostname()
	place := host + ":" + absolute(s.dir.Path)
	// Pipelines check many repositories out in one place, so a checkout's set is named after its remote too.
	remote := remoteOf(s.dir.Path)
	isFrom := func(set, place string) bool {
		ofAnother := strings.Contains(set, remoteMark) && !strings.Contains(set, remoteMark+remote)
		return (set == place || strings.HasPrefix(set, place+"#")) && !ofAnother
	}
	fresh := place
	if remote != "" {
		fresh += remoteMark + remote
	}
	// One file is also at home in a directory above its own, which applied it from this very path.
	above := map[string]bool{}
	for _, claim := range claims {
		if file := s.dir.Files[0]; !s.dir.Whole && claim.App == file.Metadata.Name {
			root, under := strings.CutSuffix(path.Join(place, file.Name), "/"+claim.File)
			above[claim.Set] = under && isFrom(claim.Set, root)
		}
	}
	here := func(set string) bool { return isFrom(set, place) || above[set] }
	byApp := s.dir.byApp()
	files, copies, apart, lacks, taken := map[string]int{}, map[string]int{}, map[string]bool{}, map[string]api.Claim{}, false
	for _, claim := range claims {
		file, described := byApp[claim.App]
		// One file does not show where its directory begins.
		named := claim.File == file.Name || !s.dir.Whole && path.Base(claim.File) == file.Name
		if described && (named && here(claim.Set) || (named || !s.dir.Whole) && s.meets(file, claim)) {
			files[claim.Set]++
			if s.within(file, claim) {
				copies[claim.Set]++
			}
		} else if described && named && len(claim.Clusters) > 0 {
			apart[claim.Set] = true // it is another directory's file for the same app
		}
		taken = taken || claim.Set == fresh && (described || s.dir.Whole)
		claim.Clusters = without(claim.Clusters, s.picked(file))
		if len(claim.Clusters) > 0 && (described || s.dir.Whole) && claim.App != spec.SelfApp {
			lacks[claim.Set] = claim
		}
	}
	sharing := slices.Sorted(maps.Keys(files))
	known := slices.ContainsFunc(sharing, here)
	if at := slices.IndexFunc(sharing, func(set string) bool { return lacks[set].App != "" }); at >= 0 && !known {
		s.doubted = lacks[sharing[at]]
	}
	maps.DeleteFunc(files, func(set string, _ int) bool { return !here(set) && (known || copies[set] < len(s.dir.Files)) })
	s.Name = fresh
	for _, other := range sharing {
		if files[other] > files[s.Name] {
			s.Name = other
		}
	}
	// A set from before 3.1 takes on the remote, once that leaves none of its apps behind.
	if remote != "" && s.dir.Whole && here(s.Name) && lacks[s.Name].App == "" && !taken {
		s.Name = fresh
	}
	if alike := slices.Concat(sharing, slices.Sorted(maps.Keys(apart))); len(files) == 0 && len(alike) > 0 {
		s.Resembles = alike[0]
	}
	if first := s.dir.Files[0]; len(files) == 0 && taken {
		s.Name, s.Resembles = fresh+"#"+first.Name+"#"+first.Metadata.Name, cmp.Or(s.Resembles, fresh)
	}
}

// meets reports whether a file and a claim are about some of the same clusters.
func (s Set) meets(file File, claim api.Claim) bool {
	return sameTargets(api.TargetsOf(file.AppFile), claim.Targets) || len(without(claim.Clusters, s.picked(file))) < len(claim.Clusters)
}

// within reports whether a file is about no other clusters than a claim.
func (s Set) within(file File, claim api.Claim) bool {
	return sameTargets(api.TargetsOf(file.AppFile), claim.Targets) || len(without(s.picked(file), claim.Clusters)) == 0
}

// picked are the clusters that a file targets, as far as the caller sees.
func (s Set) picked(file File) (picked []string) {
	targets := api.TargetsOf(file.AppFile)
	if len(targets.Labels) == 0 {
		return targets.Clusters
	}
	for _, cluster := range s.clusters {
		if targets.Picks(cluster.Name, cluster.Labels) {
			picked = append(picked, cluster.Name)
		}
	}
	return picked
}

func sameTargets(a, b api.Targets) bool {
	return slices.Equal(a.Clusters, b.Clusters) && maps.Equal(a.Labels, b.Labels)
}

// Claim is what the ground should hold of a file, and whether it does, given the clusters that it targets and its artifacts.
func (s Set) Claim(file File, targeted []string, identities []Identity) (claim api.Claim, held bool) {
	old := s.claims[file.Metadata.Name]
	claim = api.Claim{App: file.Metadata.Name, Set: s.Name, File: file.Name, Targets: api.TargetsOf(file.AppFile)}
	claim.Archives = map[string]digest.Sum{}
	for _, identity := range identities {
		if !identity.Archive.IsZero() {
			claim.Archives[identity.Archive.String()] = identity.Release
		}
	}
	if !s.dir.Whole {
		claim.File = cmp.Or(old.File, claim.File)
	}
	return claim, claim.File == old.File && len(without(targeted, old.Clusters)) == 0 && maps.Equal(claim.Archives, old.Archives) && sameTargets(claim.Targets, old.Targets)
}

// Retargeted reports whether the set has never applied a file, or knows it under other labels, or without some cluster that it names now.
// Targets that pick nothing are then likelier a mistake than the fleet's doing.
func (s Set) Retargeted(file File) bool {
	old, known := s.claims[file.Metadata.Name]
	same := maps.Equal(old.Targets.Labels, file.Spec.Targets.Labels) && len(without(file.Spec.Targets.Clusters, old.Targets.Clusters)) == 0
	return !known || !same
}

// Untargeted are the clusters that the set put an app on, and that its file has dropped.
func (s Set) Untargeted(app string, targeted []string) []string {
	return without(s.claims[app].Clusters, targeted)
}

func without(names, others []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(others, name) })
}

// Gone lists the set's apps that have no file now, in order.
func (s Set) Gone() []api.Claim {
	if !s.dir.Whole {
		return nil
	}
	others := maps.Clone(s.claims)
	for _, file := range s.dir.Files {
		delete(others, file.Metadata.Name)
	}
	return sorted.Values(others)
}

// CheckPrune refuses to take an app for gone while there is reason to doubt it.
func (s Set) CheckPrune() error {
	read, passedOver := map[string]bool{}, sync.OnceValue(s.dir.passedOver)
	for _, file := range s.dir.Files {
		read[file.Name] = true
	}
	for _, claim := range s.Gone() {
		if len(claim.Clusters) == 0 {
			continue
		}
		if at := slices.IndexFunc(s.dir.Strays, func(stray Stray) bool { return stray.App == claim.App }); at >= 0 {
			return exit.BadInput.Errorf("%s describes the app %s, and is not read; give it a name that ends in .yaml outside any Helm chart, or delete it", s.dir.Strays[at].Path, claim.App)
		}
		if path := passedOver()[claim.App]; path != "" {
			return exit.BadInput.Errorf("%s describes the app %s, and is not read; move it out of other apps' artifacts and of linked directories, or delete it", path, claim.App)
		}
		file := filepath.Join(s.dir.Path, claim.File)
		if _, err := os.Lstat(file); !read[claim.File] && !errors.Is(err, fs.ErrNotExist) {
			return exit.BadInput.Errorf("%s, which described the app %s, is still there, and was not read as an app file; mend it, or delete it", file, claim.App)
		}
	}
	if gone, added := s.swapped(); gone != "" && added != "" {
		return exit.Refused.Errorf("%s has gained %s and lost %s since it was applied as %s, as another repository in its place would; if it is that directory, add --set %[4]q, and if not, --set with a new name",
			s.dir.Path, added, gone, s.Name)
	}
	if lacked := s.doubted; lacked.App != "" {
		return exit.Refused.Errorf("%s has files that were applied elsewhere as %s, which also put %s on %s; if it is that directory, add --set %[2]q, and if not, --set with a new name",
			s.dir.Path, lacked.Set, lacked.App, strings.Join(lacked.Clusters, ","))
	}
	return nil
}

// swapped names an app that the directory has lost, and one that it has gained, if only its path says that it is the set's.
func (s Set) swapped() (gone, added string) {
	if !s.guessed || strings.Contains(s.Name, remoteMark) {
		return "", ""
	}
	for _, claim := range s.Gone() {
		if len(claim.Clusters) > 0 && claim.App != spec.SelfApp {
			gone = claim.App
		}
	}
	for _, file := range s.dir.Files {
		if _, known := s.claims[file.Metadata.Name]; !known {
			added = file.Metadata.Name
		}
	}
	return gone, added
}
