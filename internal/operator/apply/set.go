package apply

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/platform/exit"
)

// Set is the apps that are applied together. Only they can be pruned.
type Set struct {
	Name string
	dir  Directory
	// inferred is set if the directory lies elsewhere than the one that began the set.
	inferred bool
	claims   map[string]api.Claim
}

// Set finds a directory's, unless it is named. A directory belongs to the set
// that most of its files were applied in, under the same names, so a pipeline may
// check it out anywhere. Any other begins a set of its own, named after its place.
func (d Directory) Set(name string, claims []api.Claim) Set {
	set := Set{Name: name, dir: d, claims: map[string]api.Claim{}}
	for _, claim := range claims {
		set.claims[claim.App] = claim
	}
	if name != "" {
		return set
	}
	host, _ := os.Hostname()
	place := host + ":" + absolute(d.Path)
	files := map[string]int{}
	for _, file := range d.Files {
		if claim := set.claims[file.Metadata.Name]; claim.File == file.Name {
			files[claim.Set]++
		}
	}
	set.Name = place
	for _, other := range slices.Sorted(maps.Keys(files)) {
		if files[other] > files[set.Name] {
			set.Name, set.inferred = other, true
		}
	}
	return set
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
		// One file does not show where its directory begins.
		claim.Set, claim.File = cmp.Or(old.Set, claim.Set), cmp.Or(old.File, claim.File)
	}
	return claim, claim.Set == old.Set && claim.File == old.File && len(without(targeted, old.Clusters)) == 0 && maps.Equal(claim.Archives, old.Archives) &&
		slices.Equal(claim.Targets.Clusters, old.Targets.Clusters) && maps.Equal(claim.Targets.Labels, old.Targets.Labels)
}

// Untargeted are the clusters that an app was applied to, and that its file has dropped.
func (s Set) Untargeted(app string, targeted []string) []string {
	return without(s.claims[app].Clusters, targeted)
}

func without(names, others []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(others, name) })
}

// Gone lists the set's apps that have no file now, in order.
func (s Set) Gone() (gone []api.Claim) {
	if !s.dir.Whole {
		return nil
	}
	others := maps.Clone(s.claims)
	for _, file := range s.dir.Files {
		delete(others, file.Metadata.Name)
	}
	for _, app := range slices.Sorted(maps.Keys(others)) {
		if others[app].Set == s.Name {
			gone = append(gone, others[app])
		}
	}
	return gone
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
		path := filepath.Join(s.dir.Path, claim.File)
		if _, err := os.Lstat(path); !read[claim.File] && !errors.Is(err, fs.ErrNotExist) {
			return exit.BadInput.Errorf("%s, which described the app %s, is still there, and was not read as an app file; mend it, or delete it", path, claim.App)
		}
		leave++
	}
	if s.inferred && leave > stay {
		return exit.Refused.Errorf("%s has only %d of the %d apps that were applied as %s, so it may be the wrong directory; to prune the others all the same, add --set %[4]q",
			s.dir.Path, stay, stay+leave, s.Name)
	}
	return nil
}
