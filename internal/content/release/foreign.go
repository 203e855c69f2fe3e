package release

import (
	"bytes"
	"context"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
)

// A directory on macOS or Windows is not quite what the same checkout is on Linux. Git's index
// says what it would be there. The release gets that where it can, and is refused where it cannot.

// system is what an operator's computer does to files. The zero value is Linux.
type system struct {
	name string
	// modeless is set if it has no bit for what may be run.
	modeless bool
	// finds reports whether a name leads to a file, or could not be one. Either may be why the walk never met that name.
	finds func(root, name string) bool
}

var thisSystem = systemNamed(runtime.GOOS)

func systemNamed(goos string) system {
	switch goos {
	case "darwin":
		return system{name: "macOS", finds: findsFile}
	case "windows":
		return system{name: "Windows", modeless: true, finds: findsFile}
	}
	return system{}
}

func findsFile(root, name string) bool {
	_, err := os.Lstat(filepath.Join(root, name))
	return err == nil || !filepath.IsLocal(name) || strings.ContainsAny(name, `\<>"|?*`) && runtime.GOOS == "windows"
}

// litter is what those systems' file browsers leave in any directory that they show.
var litter = []string{".DS_Store", "Thumbs.db", "desktop.ini"}

// Git's modes.
const gitExecutable, gitLink, gitSubmodule = "100755", "120000", "160000"

type indexed struct {
	mode string
	// converted is set if git has changed its line endings, as it would not on Linux.
	converted bool
}

// foreignDir reads an artifact's entries as Linux would have them.
type foreignDir struct {
	system
	root string
	// unmet has the tracked files that the walk has yet to come to.
	unmet map[string]indexed
}

// learn reads the index of the checkout that a directory lies in. Call it for the root, and for each top below that.
func (d *foreignDir) learn(ctx context.Context, dir string) error {
	rows, err := git(ctx, filepath.Join(d.root, dir), "\x00", "ls-files", "-z", "--stage", "--eol")
	if err != nil && d.modeless {
		return invalid("%s is in a checkout, and only git knows its files' modes on %s; install git, or deploy an archive: %v", filepath.Join(d.root, dir), d.name, err)
	}
	for _, row := range rows {
		// 100644 HASH 0 <tab> i/lf w/crlf attr/ <tab> NAME
		if parts := strings.SplitN(row, "\t", 3); len(parts) == 3 {
			mode, _, _ := strings.Cut(parts[0], " ")
			endings := strings.Fields(parts[1])
			converted := slices.Contains(endings, "i/lf") && slices.Contains(endings, "w/crlf") && !slices.Contains(endings, "eol=crlf")
			d.unmet[path.Join(dir, parts[2])] = indexed{mode, converted}
		}
	}
	return nil
}

func isGitTop(dir string) bool {
	_, err := os.Lstat(filepath.Join(dir, ".git"))
	return err == nil
}

// foreignAt is nil on Linux.
func foreignAt(ctx context.Context, on system, root string) (*foreignDir, error) {
	if on.name == "" {
		return nil, nil //nolint:nilnil // Nothing needs mending.
	}
	d := &foreignDir{system: on, root: root, unmet: map[string]indexed{}}
	dir, err := filepath.Abs(root)
	if err == nil {
		dir, err = filepath.EvalSymlinks(dir)
	}
	for below := ""; err == nil && dir != below; below, dir = dir, filepath.Dir(dir) {
		if isGitTop(dir) {
			return d, d.learn(ctx, ".")
		}
	}
	return d, err
}

func (d *foreignDir) isLitter(name string) bool {
	if d == nil {
		return false
	}
	_, tracked := d.unmet[name]
	return !tracked && slices.Contains(litter, path.Base(name))
}

// asOnLinux gives an entry's mode, and its target if it is a link.
func (d *foreignDir) asOnLinux(ctx context.Context, name string, mode fs.FileMode, target string) (fs.FileMode, string, error) {
	if d == nil {
		return mode, target, nil
	}
	full := filepath.Join(d.root, name)
	entry, tracked := d.unmet[name]
	delete(d.unmet, name)
	switch {
	case mode.IsDir():
		if d.modeless {
			mode = fs.ModeDir | 0o755
		}
		if isGitTop(full) {
			return mode, "", d.learn(ctx, name)
		}
		return mode, "", nil
	case !mode.IsRegular():
		return mode, filepath.ToSlash(target), nil
	case entry.mode == gitLink: // git has written its target in a file, where it may make no link
		text, err := head(full, MaxPath+1)
		return fs.ModeSymlink, string(text), err
	case entry.converted:
		return 0, "", invalid("%q has CRLF line endings here, and LF in git and on Linux; put `* text=auto eol=lf` in .gitattributes, and check it out again", name)
	case !d.modeless:
		return mode, "", nil
	case entry.mode == gitExecutable:
		return 0o755, "", nil
	case tracked:
		return 0o644, "", nil
	}
	mode, err := d.modeByContent(name)
	return mode, "", err
}

// modeByContent is for what git does not track. A linker makes its output executable, and an editor nothing.
func (d *foreignDir) modeByContent(name string) (fs.FileMode, error) {
	const elfType, executable, shared = 16, 2, 3
	start, err := head(filepath.Join(d.root, name), elfType+1)
	switch {
	case bytes.HasPrefix(start, []byte("#!")):
		return 0, invalid("%s cannot say whether the script %q may be run; tell git, with `git add --chmod=+x` or `--chmod=-x`, or deploy an archive", d.name, name)
	case bytes.HasPrefix(start, []byte("\x7fELF")) && len(start) > elfType && (start[elfType] == executable || start[elfType] == shared):
		return 0o755, err
	}
	return 0o644, err
}

func head(path string, size int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, size))
}

// checkNames follows the walk. A tracked file that has only been deleted is missing on Linux too.
func (d *foreignDir) checkNames() error {
	if d == nil {
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(d.unmet)) {
		if d.unmet[name].mode != gitSubmodule && d.finds(d.root, name) {
			return invalid("git has %q, which %s cannot keep under exactly that name, as when two differ only in letter case; rename it, or deploy an archive", name, d.name)
		}
	}
	return nil
}
