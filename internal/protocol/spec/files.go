package spec

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"unicode/utf8"

	"lodestar/internal/platform/yamlfile"
)

// File is a configuration file that travels in the spec, so that changing it needs no new release.
type File struct {
	Text string `cbor:"1,keyasint,omitempty" yaml:"text" json:"text"`
	// Source is where the operator's machine has the text. ReadApp reads it, and leaves this empty.
	Source string `cbor:"-" yaml:"file" json:"-"`
}

// IsScript reports whether the file is made executable. That goes by its text, and not by
// its source's mode, so it is the same from any checkout, and from the console.
func (f File) IsScript() bool { return strings.HasPrefix(f.Text, "#!") }

// noteModes names the sources that are executable, and whose copies will not be.
func noteModes(appFile string, files map[string]File) (notes []string) {
	for _, name := range slices.Sorted(maps.Keys(files)) {
		source := Beside(appFile, files[name].Source)
		if info, err := os.Stat(source); err != nil || !info.Mode().IsRegular() || info.Mode()&0o100 == 0 {
			continue
		}
		if text, err := readText(source); err == nil && !(File{Text: text}).IsScript() {
			notes = append(notes, fmt.Sprintf("%q will not be executable where spec.files puts it, since it has no #! line.", source))
		}
	}
	return notes
}

// readFiles gives each file that has a source its text.
func readFiles(appFile, field string, files map[string]File) error {
	for _, name := range slices.Sorted(maps.Keys(files)) {
		if source := files[name].Source; source != "" {
			text, err := readText(Beside(appFile, source))
			if err != nil {
				return yamlfile.Field(field+".files."+name, "%v", err)
			}
			files[name] = File{Text: text}
		}
	}
	return nil
}

// ReadFile reads one that could be among an app's Files.
func ReadFile(path string) (File, error) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return File{}, errors.New("it is not a regular file")
	}
	text, err := readText(path)
	if err == nil && (!utf8.ValidString(text) || hasNUL(text)) {
		err = errors.New("it is not UTF-8 text; put it in the artifact")
	}
	return File{Text: text}, err
}

func readText(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, MaxAppSize+1))
	if len(data) > MaxAppSize {
		return "", errors.New("it is larger than the 32 KiB that a spec may take; put it in the artifact")
	}
	return strings.TrimPrefix(string(data), "\ufeff"), err
}

// refuseSources is for an app file whose neighbours cannot be read.
func refuseSources(field string, files map[string]File) error {
	for _, name := range slices.Sorted(maps.Keys(files)) {
		if files[name].Source != "" {
			return yamlfile.Field(field+".files."+name, "only the command line can read %s; give its content under text", files[name].Source)
		}
	}
	return nil
}

func (a App) checkFiles() error {
	if _, ok := a.Env[FilesVariable]; ok && len(a.Files) > 0 {
		return yamlfile.Field("spec.env."+FilesVariable, "Lodestar sets this variable itself")
	}
	// A file with an absolute name is kept beside the others, so no two may clash there.
	kept := map[string]string{}
	for _, name := range slices.Sorted(maps.Keys(a.Files)) {
		field, file, relative := "spec.files."+name, a.Files[name], strings.TrimPrefix(name, "/")
		switch {
		case !isPlainPath("/" + relative):
			return yamlfile.Field(field, "expected a name such as nginx.conf or conf.d/site.conf")
		case path.IsAbs(name) && a.Runtime != Container:
			return yamlfile.Field(field, "only a container's files go to absolute paths; a process finds its own in $(%s)", FilesVariable)
		case path.IsAbs(name) && isLodestars(name):
			return yamlfile.Field(field, "/lodestar is Lodestar's own")
		case file.Text != "" && file.Source != "":
			return yamlfile.Field(field, "give text or file, not both")
		case !utf8.ValidString(file.Text) || hasNUL(file.Text):
			return yamlfile.Field(field, "it is not UTF-8 text; put it in the artifact")
		case kept[relative] != "":
			return yamlfile.Field(field, "it clashes with %s", kept[relative])
		}
		kept[relative] = name
	}
	for _, relative := range slices.Sorted(maps.Keys(kept)) {
		for dir := path.Dir(relative); dir != "."; dir = path.Dir(dir) {
			if kept[dir] != "" {
				return yamlfile.Field("spec.files."+kept[relative], "it lies under %s, which is a file", kept[dir])
			}
		}
	}
	return nil
}

// isPlainPath reports whether a path is absolute, below the root, clean, and one that Linux allows.
func isPlainPath(name string) bool {
	const longestPath, longestName = 1024, 255
	tooLong := func(part string) bool { return len(part) > longestName }
	return path.IsAbs(name) && name != "/" && path.Clean(name) == name && !hasNUL(name) &&
		len(name) <= longestPath && !slices.ContainsFunc(strings.Split(name, "/"), tooLong)
}

func isLodestars(name string) bool { return strings.HasPrefix(name+"/", "/lodestar/") }
