// Package apply reads a directory of app files, and decides what is its own to prune.
package apply

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"

	"lodestar/internal/platform/exit"
	"lodestar/internal/platform/yamlfile"
	"lodestar/internal/protocol/spec"
)

// File is one app's.
type File struct {
	spec.AppFile
	// Path opens it. Name is its path within the directory, with slashes.
	Path, Name string
}

// Directory is what apply was given.
type Directory struct {
	Path string
	// Whole is unset if only one file of it was given.
	Whole bool
	// Files has each app after those that it needs.
	Files []File
	// Foreign are the YAML files of other programs that lie outside any artifact.
	Foreign []string
	// Shipped are the app files that lie in another app's artifact.
	Shipped []string
	// Linked are the links to directories, outside any artifact, which are not entered.
	Linked []string
	// Strays are the app files, outside any artifact, that are not read for their place or their ending.
	Strays []Stray
}

// Stray is an app file in a Helm chart, or one whose name ends in .json.
type Stray struct {
	Path, App string
}

// Fleet names the clusters. It is asked only if a file has a path for each.
type Fleet func() ([]string, error)

// Read takes one app file, or all that are under a directory. It fails if any has a mistake.
func Read(path string, fleet Fleet) (Directory, error) { return ReadWith(path, fleet, spec.ReadApp) }

// ReadWith is Read with another way to read each file.
func ReadWith(path string, fleet Fleet, readApp func(path string) (spec.AppFile, error)) (Directory, error) {
	return read(path, fleet, func(path, name string) (File, error) { return readFile(path, name, readApp) })
}

// ReadBuilds is Read for what saves no generation. It leaves every secret empty, and a file may lack its targets and its artifact.
func ReadBuilds(path string, fleet Fleet) (Directory, error) {
	return read(path, fleet, func(path, name string) (File, error) {
		file, err := spec.ReadAppToSign(path)
		return File{AppFile: file, Path: path, Name: name}, err
	})
}

func read(path string, fleet Fleet, readFile func(path, name string) (File, error)) (Directory, error) {
	info, err := os.Stat(path)
	if err != nil {
		return Directory{}, exit.BadInput.Wrap(err)
	}
	if !info.IsDir() {
		file, err := readFile(path, filepath.Base(path))
		return Directory{Path: filepath.Dir(path), Files: []File{file}}, err
	}
	names, links, others, err := yamlUnder(path)
	if err != nil {
		return Directory{}, exit.BadInput.Errorf("reading %s: %w", path, err)
	}
	dir, unread := Directory{Path: path, Whole: true}, map[string]error{}
	for _, name := range names {
		if file, err := readFile(filepath.Join(path, name), name); err != nil {
			unread[name] = err
		} else {
			dir.Files = append(dir.Files, file)
		}
	}
	shipped, err := dir.shipped(fleet)
	if err != nil {
		return dir, err
	}
	for _, file := range dir.Files {
		if isWithin(file.Path, shipped) {
			dir.Shipped = append(dir.Shipped, file.Path)
		}
	}
	dir.Files = slices.DeleteFunc(dir.Files, func(file File) bool { return slices.Contains(dir.Shipped, file.Path) })
	mistakes, used := dir.duplicates(), dir.used()
	dir.Linked = slices.DeleteFunc(links, func(link string) bool { return isWithin(link, shipped) || isWithin(link, used) })
	for _, other := range others {
		if isWithin(other, shipped) || kindOf(other) != ours {
			continue
		}
		if app := appIn(other); app != "" {
			dir.Strays = append(dir.Strays, Stray{Path: other, App: app})
		}
	}
	for _, name := range names {
		if unread[name] == nil || isWithin(filepath.Join(path, name), shipped) {
			continue
		}
		switch file := filepath.Join(path, name); {
		case kindOf(file) == ours:
			mistakes = append(mistakes, unread[name])
		case isWithin(file, used):
		case kindOf(file) == foreign:
			dir.Foreign = append(dir.Foreign, file)
		default:
			mistakes = append(mistakes, unread[name])
		}
	}
	if len(mistakes) > 0 {
		return dir, exit.BadInput.Wrap(Join(mistakes))
	}
	if len(dir.Files) == 0 {
		return dir, exit.BadInput.Errorf("%s holds no app file, whose name would end in .yaml or .yml", path)
	}
	dir.Files = inOrder(dir.Files)
	return dir, nil
}

// Join lists the first of some errors. Its exit code is that of the first.
func Join(errs []error) error {
	const most = 20
	if len(errs) > most {
		errs = append(errs[:most:most], fmt.Errorf("and %d more", len(errs)-most))
	}
	return errors.Join(errs...)
}

func readFile(path, name string, readApp func(path string) (spec.AppFile, error)) (File, error) {
	file, err := readApp(path)
	switch {
	case err != nil:
	case file.Spec.Targets.IsZero():
		err = exit.BadInput.Errorf("%s: spec.targets is needed, as {clusters: [a, b]} or {labels: {key: value}}", path)
	case !file.NamesRelease():
		err = exit.BadInput.Errorf("%s: spec.artifact is needed", path)
	}
	return File{AppFile: file, Path: path, Name: name}, err
}

// yamlUnder passes over hidden names, such as .git. links are those to directories,
// and others the paths of JSON files and of the YAML in Helm charts.
func yamlUnder(dir string) (names, links, others []string, err error) {
	root := dir + string(filepath.Separator) // so that a link to a directory is entered
	charts := map[string]bool{}
	err = filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		inChart := len(charts) > 0 && isUnder(path, charts)
		if err != nil && inChart {
			return nil
		} else if err != nil || path == root {
			return err
		}
		hidden, extension := strings.HasPrefix(entry.Name(), "."), strings.ToLower(filepath.Ext(path))
		switch isYAML := extension == ".yaml" || extension == ".yml"; {
		case hidden && entry.IsDir():
			return fs.SkipDir
		case hidden:
		case entry.IsDir():
			if _, err := os.Stat(filepath.Join(path, "Chart.yaml")); err == nil {
				charts[absolute(path)] = true
			}
		case isYAML && !inChart:
			name, err := filepath.Rel(dir, path)
			names = append(names, filepath.ToSlash(name))
			return err
		case (isYAML || extension == ".json") && isRegular(path):
			others = append(others, path)
		case entry.Type() == fs.ModeSymlink && !inChart:
			if target, err := os.Stat(path); err == nil && target.IsDir() {
				links = append(links, path)
			}
		}
		return nil
	})
	return names, links, others, err
}

func isRegular(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Mode().IsRegular()
}

// appIn names the app that a file describes, if it can be read so far.
func appIn(path string) string {
	file := spec.NewAppFile()
	_, _ = yamlfile.Read(path, &file) // a file with a mistake may name its app all the same
	return file.Metadata.Name
}

// passedOver has, by app, a file that describes it in another app's artifact, or behind a link to a directory.
func (d Directory) passedOver() map[string]string {
	paths := slices.Clone(d.Shipped)
	for _, link := range d.Linked {
		names, _, _, _ := yamlUnder(link) // what can be read of it will do
		for _, name := range names {
			paths = append(paths, filepath.Join(link, name))
		}
	}
	byApp := map[string]string{}
	for _, path := range paths {
		if kindOf(path) == ours {
			byApp[appIn(path)] = path
		}
	}
	return byApp
}

// kind is what a file that is no valid app file looks like.
type kind int

const (
	unknown kind = iota
	ours
	foreign
)

var (
	ourVersion = regexp.MustCompile(`(?im)^\W*apiVersion"?:\s*["']?lodestar\b`)
	anyVersion = regexp.MustCompile(`(?m)^apiVersion:`)
	ourField   = regexp.MustCompile(`\b(artifact|targets)"?:`)
	ourSection = regexp.MustCompile(`(?m)^\W*(metadata|spec|kind)"?:`)
	anySection = regexp.MustCompile(`(?m)^[\w.-]+:(\s|$)`)
	kindIsOurs = regexp.MustCompile(`(?m)^kind:\s*["']?App\b`)
)

func kindOf(path string) kind {
	file, err := os.Open(path)
	if err != nil {
		return unknown
	}
	defer file.Close()
	text, _ := io.ReadAll(io.LimitReader(file, yamlfile.MaxSize))
	if plain, err := yamlfile.Text(text); err == nil {
		text = []byte(plain)
	}
	switch versioned := anyVersion.Match(text); {
	case ourVersion.Match(text), ourSection.Match(text) && ourField.Match(text) && (!versioned || kindIsOurs.Match(text)):
		return ours
	case versioned, anySection.Match(text) && !ourSection.Match(text) && !ourField.Match(text):
		return foreign
	}
	return unknown
}

// used holds the artifacts and other files that the apps' files name.
func (d Directory) used() map[string]bool {
	used := map[string]bool{}
	for _, file := range d.Files {
		for _, source := range file.Sources {
			for _, path := range spec.PathsOnAny(source) {
				maps.Copy(used, namesOf(path))
			}
		}
	}
	return used
}

// namesOf has a path as it is typed, and with no links.
func namesOf(path string) map[string]bool {
	return map[string]bool{absolute(path): true, unlinked(path): true}
}

// isWithin tries a path as it is typed, and with no links above it.
func isWithin(path string, paths map[string]bool) bool {
	return isUnder(path, paths) || isUnder(filepath.Join(unlinked(filepath.Dir(path)), filepath.Base(path)), paths)
}

// unlinked is a path's absolute form with no links, if it exists. The working directory's name may have some too.
func unlinked(path string) string {
	whole := path
	if !filepath.IsAbs(path) {
		whole = absolute(".") + string(filepath.Separator) + path // Join would take ".." away as text
	}
	if resolved, err := filepath.EvalSymlinks(whole); err == nil {
		return resolved
	}
	return absolute(path)
}

func isUnder(path string, paths map[string]bool) bool {
	for path = absolute(path); !paths[path]; path = filepath.Dir(path) {
		if path == filepath.Dir(path) {
			return false
		}
	}
	return true
}

func absolute(path string) string {
	if whole, err := filepath.Abs(path); err == nil {
		return whole
	}
	return path
}

func (d Directory) duplicates() (mistakes []error) {
	first := map[string]string{}
	for _, file := range d.Files {
		if other, seen := first[file.Metadata.Name]; seen {
			mistakes = append(mistakes, fmt.Errorf("%s and %s both describe the app %s; give it one file, with spec.overrides for what differs", other, file.Path, file.Metadata.Name))
		}
		first[file.Metadata.Name] = file.Path
	}
	return mistakes
}

func inOrder(files []File) (ordered []File) {
	waiting := map[string]File{}
	for _, file := range files {
		waiting[file.Metadata.Name] = file
	}
	var place func(app string)
	place = func(app string) {
		if file, ok := waiting[app]; ok {
			delete(waiting, app)
			for _, needed := range slices.Sorted(maps.Keys(file.Spec.AllNeeds())) {
				place(needed)
			}
			ordered = append(ordered, file)
		}
	}
	for _, file := range files {
		place(file.Metadata.Name)
	}
	return ordered
}

// shipped is used without the directories that hold their own app's file, since other apps' files may lie there too.
// Nor has it what only looks like some cluster's path, as uplink-monitor.yaml does beside uplink-$(LODESTAR_CLUSTER).
func (d Directory) shipped(fleet Fleet) (map[string]bool, error) {
	shipped, clusters := map[string]bool{}, sync.OnceValues(fleet)
	for _, file := range d.Files {
		for _, source := range file.Sources {
			paths, err := pathsOn(clusters, source)
			if err != nil {
				return nil, err
			}
			for _, path := range paths {
				if !isWithin(file.Path, namesOf(path)) {
					maps.Copy(shipped, namesOf(path))
				}
			}
		}
	}
	return shipped, nil
}

// pathsOn lists those that one of a file's paths stands for.
func pathsOn(fleet Fleet, source string) (paths []string, _ error) {
	if !spec.NamesCluster(source) {
		return []string{source}, nil
	}
	clusters, err := fleet()
	for _, cluster := range clusters {
		if path, unfit := spec.PathOn(source, cluster); unfit == nil {
			paths = append(paths, path)
		}
	}
	return paths, err
}
