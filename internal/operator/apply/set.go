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

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/platform/exit"
	"lodestar/internal/platform/sorted"
)

// Set is the apps that are applied together. Only they can be pruned.
type Set struct {
	Name string
	dir  Directory
	// inferred is set if the directory lies elsewhere than the one that began the set.
	inferred bool
	// Resembles names a set that a new one might be mistaken for: it came from the same place, or
	// has files of the same names. split is set if some of those are also for the same clusters.
	Resembles string
	split     bool
	// claims are the set's own, by app.
	claims   map[string]api.Claim
	clusters []api.Cluster
}

// Set finds a directory's, unless it is named. A directory belongs to the set that most
// of its files were applied in, under the same names and each to some of the same clusters, so
// a pipeline may check it out anywhere. Any other begins a set of its own, named after its place.
func (d Directory) Set(name string, claims []api.Claim, clusters []api.Cluster) Set {
	set := Set{Name: name, dir: d, claims: map[string]api.Claim{}, clusters: clusters}
	if name == "" {
		set.find(claims)
	}
	for _, claim := range claims {
		if claim.Set == set.Name {
			set.claims[claim.App] = claim
		}
	}
	return set
}

func (s *Set) find(claims []api.Claim) {
	host, _ := os.Hostname()
	place := host + ":" + absolute(s.dir.Path)
	here := func(set string) bool { return set == place || strings.HasPrefix(set, place+"#") }
	byApp := map[string]File{}
	for _, file := range s.dir.Files {
		byApp[file.Metadata.Name] = file
	}
	files, apart, more, taken := map[string]int{}, map[string]bool{}, map[string]bool{}, false
	for _, claim := range claims {
		file, described := byApp[claim.App]
		// One file does not show where its directory begins.
		named := claim.File == file.Name || !s.dir.Whole && path.Base(claim.File) == file.Name
		if described && (named && here(claim.Set) || (named || !s.dir.Whole) && s.meets(file, claim)) {
			files[claim.Set]++
		} else if described && named && len(claim.Clusters) > 0 {
			apart[claim.Set] = true // it is another directory's file for the same app
		}
		more[claim.Set] = more[claim.Set] || !described && s.dir.Whole && len(claim.Clusters) > 0
		taken = taken || claim.Set == place && (described || s.dir.Whole)
	}
	known := slices.ContainsFunc(slices.Collect(maps.Keys(files)), here)
	alike := slices.Concat(slices.Sorted(maps.Keys(files)), slices.Sorted(maps.Keys(apart)))
	split := len(files) > 0
	maps.DeleteFunc(files, func(set string, count int) bool {
		eachHasItsOwn := more[set] && count < len(s.dir.Files)
		return !here(set) && (known || apart[set] || eachHasItsOwn || 2*count <= len(s.dir.Files))
	})
	s.Name = place
	for _, other := range slices.Sorted(maps.Keys(files)) {
		if files[other] > files[s.Name] {
			s.Name, s.inferred = other, !here(other)
		}
	}
	if len(files) == 0 && len(alike) > 0 {
		s.Resembles, s.split = alike[0], split
	}
	// Pipelines check many repositories out in one place.
	if first := s.dir.Files[0]; len(files) == 0 && taken {
		s.Name, s.Resembles = place+"#"+first.Name+"#"+first.Metadata.Name, cmp.Or(s.Resembles, place)
	}
}

// meets reports whether a file and a claim are about some of the same clusters.
func (s Set) meets(file File, claim api.Claim) bool {
	return sameTargets(api.Targets(file.Spec.Targets), claim.Targets) || len(without(claim.Clusters, s.picked(file))) < len(claim.Clusters)
}

// picked are the clusters that a file targets, as far as the caller sees.
func (s Set) picked(file File) (picked []string) {
	targets := api.Targets(file.Spec.Targets)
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
	claim = api.Claim{App: file.Metadata.Name, Set: s.Name, File: file.Name, Targets: api.Targets(file.Spec.Targets)}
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
	read, stay, leave := map[string]bool{}, 0, 0
	for _, file := range s.dir.Files {
		if read[file.Name] = true; s.claims[file.Metadata.Name].Set == s.Name {
			stay++
		}
	}
	for _, claim := range s.Gone() {
		if len(claim.Clusters) == 0 {
			continue
		}
		file := filepath.Join(s.dir.Path, claim.File)
		if _, err := os.Lstat(file); !read[claim.File] && !errors.Is(err, fs.ErrNotExist) {
			return exit.BadInput.Errorf("%s, which described the app %s, is still there, and was not read as an app file; mend it, or delete it", file, claim.App)
		}
		leave++
	}
	if s.inferred && leave > stay {
		return exit.Refused.Errorf("%s has only %d of the %d apps that were applied as %s, so it may be the wrong directory; to prune the others all the same, add --set %[4]q",
			s.dir.Path, stay, stay+leave, s.Name)
	}
	if s.split {
		return exit.Refused.Errorf("%s has some of the files that were applied as %s, and others of its own; if it is that directory, add --set %[2]q, and if not, --set with a new name",
			s.dir.Path, s.Resembles)
	}
	return nil
}
