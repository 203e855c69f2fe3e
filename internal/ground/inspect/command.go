package inspect

import (
	"bytes"
	"errors"
	"fmt"
	"path"
	"strings"

	"lodestar/internal/content/release"
	"lodestar/internal/protocol/spec"
)

// use is a command, and the key that has it.
type use struct {
	field   string
	command []string
}

func usesOf(app spec.App) []use {
	return []use{
		{"spec.command", app.Command},
		{"spec.hooks.beforeRollout", app.Hooks.BeforeRollout},
		{"spec.restore.command", app.Restore.Command},
		{"spec.health.exec", app.Health.Exec},
	}
}

// checkCommands refuses a program of the release that the kernel would not start.
func checkCommands(app spec.App, manifest *release.Manifest, chunks release.Source) error {
	for _, use := range usesOf(app) {
		if len(use.command) == 0 || !strings.Contains(use.command[0], "/") || strings.Contains(use.command[0], "$(") {
			continue // only the machine knows where it is
		}
		name := use.command[0]
		switch entry, found, outside := follow(manifest, name); {
		case outside != "":
		case !found:
			return fmt.Errorf("%s: the artifact has no %s%s", use.field, name, elsewhere(manifest, name))
		default:
			if err := checkProgram(entry, chunks); err != nil {
				return fmt.Errorf("%s: %s %w", use.field, name, err)
			}
		}
	}
	return nil
}

// follow resolves a path as the kernel would. Of one that leaves the release,
// only where it leads is known: a path that is absolute, or begins with "..".
func follow(manifest *release.Manifest, name string) (entry release.Entry, found bool, outside string) {
	const mostLinks = 40
	if path.IsAbs(name) {
		return entry, false, name
	}
	at, rest, links := ".", strings.Split(name, "/"), 0
	for len(rest) > 0 {
		next := path.Join(at, rest[0])
		rest = rest[1:]
		if next == ".." || strings.HasPrefix(next, "../") {
			return entry, false, path.Join(next, path.Join(rest...))
		}
		entry, found = manifest.Find(next)
		if next == "." {
			entry, found = release.Entry{Kind: release.Dir}, true
		}
		switch {
		case !found, links > mostLinks:
			return entry, false, ""
		case entry.Kind != release.Symlink:
			at = next
		case path.IsAbs(entry.Link):
			return entry, false, path.Join(entry.Link, path.Join(rest...))
		default:
			rest, links = append(strings.Split(entry.Link, "/"), rest...), links+1
		}
	}
	if entry.Kind == release.HardLink {
		entry, found = manifest.Find(entry.Link)
	}
	return entry, found, ""
}

// elsewhere suggests a file of the same name in another directory.
func elsewhere(manifest *release.Manifest, name string) string {
	for _, entry := range manifest.Entries() {
		if entry.Kind != release.Dir && strings.EqualFold(path.Base(entry.Path), path.Base(name)) {
			return fmt.Sprintf("; did you mean %q?", "./"+entry.Path)
		}
	}
	return ""
}

func checkProgram(entry release.Entry, chunks release.Source) error {
	switch {
	case entry.Kind == release.Dir:
		return errors.New("is a directory")
	case entry.Mode&0o111 == 0:
		return fmt.Errorf("has mode %04o, and is not executable; run chmod +x on it, or name its interpreter first", entry.Mode)
	case len(entry.Chunks) == 0:
		return errors.New("is empty")
	}
	start, err := chunks.Append(nil, entry.Chunks[0])
	if err != nil {
		return fmt.Errorf("cannot be read: %w", err)
	}
	line, _, _ := bytes.Cut(start, []byte("\n"))
	switch {
	case bytes.HasPrefix(line, []byte("\ufeff#!")):
		return errors.New("has a byte order mark before its #!; save it as UTF-8 without one")
	// Perl alone takes a carriage return after its options for white space.
	case bytes.HasPrefix(line, []byte("#!")) && bytes.HasSuffix(line, []byte("\r")) && !bytes.Contains(line, []byte("/perl -")):
		return errors.New("has Windows (CRLF) line ends, so its #! line cannot work; save it with LF line ends")
	}
	return nil
}
