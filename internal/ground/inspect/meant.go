package inspect

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"lodestar/internal/content/image"

	"lodestar/internal/content/release"
	"lodestar/internal/protocol/spec"
)

// Meant refuses a new release that cannot be what its operator meant, since it stands for files that stay on
// the computer that built it. built is nil where there is only the release to go by.
func Meant(app spec.App, manifest *release.Manifest, chunks release.Source, built *release.Built) (notes []string, err error) {
	if app.Runtime != spec.Process && !app.IsFiles() {
		return nil, nil
	}
	o := origin{app: app, manifest: manifest, chunks: chunks, built: built}
	notes, err = o.checkLinks()
	if err = cmp.Or(err, o.checkPointers()); err != nil || app.IsFiles() {
		return notes, err
	}
	return append(notes, o.noteScripts()...), cmp.Or(o.checkScripts(), o.checkCapabilities())
}

// origin is a release, and what is known of where it was built.
type origin struct {
	app      spec.App
	manifest *release.Manifest
	chunks   release.Source
	built    *release.Built
}

// dir is empty unless the artifact is a directory on this computer.
func (o origin) dir() string {
	if o.built == nil {
		return ""
	}
	return o.built.Dir
}

func isUnder(name string, dirs ...string) bool {
	return slices.ContainsFunc(dirs, func(dir string) bool { return strings.HasPrefix(path.Clean(name)+"/", path.Clean(dir)+"/") })
}

// isOfSystem reports whether any machine may be expected to have an absolute path.
func isOfSystem(name string) bool {
	return isUnder(name, "/bin", "/sbin", "/lib", "/lib32", "/lib64", "/usr", "/etc", "/opt", "/dev", "/proc", "/sys", "/run", "/var") && !isUnder(name, "/var/cache", "/var/tmp")
}

func (o origin) isInVolume(name string) bool {
	return slices.ContainsFunc(spec.HostVolumes(o.app), func(volume spec.Volume) bool { return isUnder(name, volume.Source()) })
}

// isBuilders reports whether an absolute path is in the artifact's own directory, or in a person's.
func (o origin) isBuilders(name string) bool {
	inArtifact := o.dir() != "" && isUnder(name, o.dir())
	personal := isUnder(name, "/home", "/Users", "/root") || strings.Contains(name, "/.cache/")
	return (inArtifact || personal) && !o.isInVolume(name)
}

func (o origin) checkLinks() (notes []string, err error) {
	for _, link := range o.manifest.Entries() {
		if link.Kind != release.Symlink {
			continue
		}
		_, found, outside := follow(o.manifest, link.Path)
		switch annexed := !found && strings.Contains(link.Link, ".git/annex/"); {
		case annexed, outside != "" && o.staysBehind(link, outside):
			return nil, fmt.Errorf("%s is a link to %s, which is outside the artifact and would not arrive; ship a copy that has the files themselves, as `cp -rL` or `tar -h` makes",
				link.Path, link.Link)
		case outside != "" && !path.IsAbs(outside) && notes == nil:
			notes = []string{fmt.Sprintf("Links such as %q lead out of the artifact, and so to nothing on a machine.", link.Path)}
		}
	}
	return notes, nil
}

// staysBehind reports whether a link that leads out of the release stands for files that a machine will lack.
func (o origin) staysBehind(link release.Entry, outside string) bool {
	leadsSomewhere := false
	if o.dir() != "" {
		_, err := os.Stat(filepath.Join(o.dir(), link.Path))
		leadsSomewhere = err == nil
	}
	switch isArchive := o.built != nil && o.dir() == ""; {
	case o.app.IsFiles():
		return outside != os.DevNull
	case !path.IsAbs(outside):
		return leadsSomewhere || isArchive
	}
	return o.isBuilders(outside) || leadsSomewhere && !isOfSystem(outside) && !o.isInVolume(outside)
}

// start is empty for a file that cannot be read, which the ground's Source notes.
func (o origin) start(entry release.Entry) []byte {
	if len(entry.Chunks) == 0 {
		return nil
	}
	start, _ := o.chunks.Append(nil, entry.Chunks[0])
	return start
}

func (o origin) checkPointers() error {
	for _, entry := range o.manifest.Entries() {
		if len(entry.Chunks) != 1 || !release.MayBePointer(entry.Size()) {
			continue
		}
		if problem := release.PointerIn(o.start(entry)); problem != "" {
			return fmt.Errorf("%s %s", entry.Path, problem)
		}
	}
	return nil
}

// ErrUnmeant is wrapped by a fault from Release that, like those from Meant, bars only a new release.
var ErrUnmeant = errors.New("the image cannot be what was meant")

// checkImagePointers refuses one among an app's own files. Those of a base image or a library may be nobody's to mend.
func checkImagePointers(images []*image.Image) (notes []string, err error) {
	for _, found := range images {
		own := path.Join("/", found.Config.Config.WorkingDir)
		for _, name := range slices.Sorted(maps.Keys(found.Pointers)) {
			ofLibrary := strings.Contains(name, "-packages/") || strings.Contains(name, "/node_modules/")
			if own != "/" && isUnder(name, own) && !ofLibrary {
				return nil, fmt.Errorf("%w: %s %s", ErrUnmeant, name, found.Pointers[name])
			}
			if notes == nil {
				notes = []string{fmt.Sprintf("In the image, %s %s.", name, found.Pointers[name])}
			}
		}
	}
	return notes, nil
}

// interpreterLine also matches what pip writes if the path is too long for a first line.
var interpreterLine = regexp.MustCompile(`\A#!(?:/bin/sh\n'''exec' ["']?|/usr/bin/env +| *)(/[^\s"']+)`)

// strandedInterpreter is the one that a script names, if that is on the builder only.
func (o origin) strandedInterpreter(script release.Entry) string {
	match := interpreterLine.FindSubmatch(o.start(script))
	if match == nil {
		return ""
	}
	name := string(match[1])
	if o.isBuilders(name) {
		return name
	}
	if isUnder(name, "/bin", "/sbin", "/usr/bin", "/usr/local/bin") || o.isInVolume(name) {
		return ""
	}
	// A virtual environment's scripts name the interpreter beside them, by the path at which it was built.
	beside := path.Join(path.Dir(script.Path), path.Base(name))
	if _, found := o.manifest.Find(beside); found && strings.Contains(beside, "/") && strings.HasSuffix(name, "/"+beside) {
		return name
	}
	return ""
}

// programsOf is a command's program, and the one that it has a shell start if that is plain to see.
func programsOf(command []string) []string {
	if len(command) < 3 || !strings.HasSuffix(command[0], "sh") || command[1] != "-c" {
		return command[:min(1, len(command))]
	}
	words := strings.Fields(strings.TrimPrefix(command[2], "exec "))
	return append([]string{command[0]}, words[:min(1, len(words))]...)
}

func (o origin) checkScripts() error {
	for _, use := range usesOf(o.app) {
		for _, name := range programsOf(use.command) {
			script, found, _ := follow(o.manifest, name)
			if !found || !strings.Contains(name, "/") {
				continue
			}
			if interpreter := o.strandedInterpreter(script); interpreter != "" {
				return fmt.Errorf("%s: the #! line of %s names %s, which is only where it was built; name its interpreter first, as in [venv/bin/python, %[2]s]",
					use.field, name, interpreter)
			}
		}
	}
	return nil
}

// noteScripts is for those that a command may start in its turn. Every virtual environment has some, and most are never run.
func (o origin) noteScripts() []string {
	const mostRead, largest = 64, 4 << 10
	read := 0
	for _, entry := range o.manifest.Entries() {
		inBin := path.Base(path.Dir(entry.Path)) == "bin"
		if !inBin || entry.Kind != release.File || entry.Mode&0o111 == 0 || entry.Size() > largest {
			continue
		}
		if interpreter := o.strandedInterpreter(entry); interpreter != "" {
			return []string{fmt.Sprintf("Scripts such as %q start only if their interpreter is named first, since their #! line has %s.", entry.Path, interpreter)}
		}
		read++
		if read == mostRead {
			break
		}
	}
	return nil
}

func (o origin) checkCapabilities() error {
	if o.built == nil {
		return nil
	}
	const firstOpenPort = 1024
	for _, program := range slices.Sorted(maps.Keys(o.built.Capabilities)) {
		if lacking := lackingCapabilities(o.app, o.built.Capabilities[program], o.app.Port > 0 && o.app.Port < firstOpenPort); lacking != nil {
			return fmt.Errorf("%s has file capabilities, which a release does not keep; set capabilities: [%s], or run `setcap -r` on it", program, strings.Join(lacking, ", "))
		}
	}
	return nil
}
