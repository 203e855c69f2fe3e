package compose

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"

	"lodestar/internal/platform/exit"
	"lodestar/internal/platform/yamlfile"
	"lodestar/internal/protocol/spec"
)

// secretsDir lies beside the app files, and has the values that the project had in the clear.
const secretsDir = "secrets"

// text is the app's file, with no default written out, and the notes above it.
func (c *conversion) text() ([]byte, error) {
	body := withoutDefaults(asMap(*c.app), asMap(spec.DefaultApp()))
	delete(body, "job")
	body["artifact"] = c.file.Spec.Artifact
	if len(c.app.Needs) > 0 {
		body["needs"] = slices.Sorted(maps.Keys(c.app.Needs))
	}
	if len(c.file.Spec.Secrets) > 0 {
		body["secrets"] = c.file.Spec.Secrets
	}
	for target, source := range c.sources {
		body["files"].(map[string]any)[target] = map[string]string{"file": source}
	}
	targets := asMap(c.targets.Targets)
	if len(c.targets.Waves) > 0 {
		targets["waves"] = c.targets.Waves
	}
	if len(targets) > 0 {
		body["targets"] = targets
	}
	encoded, _ := json.Marshal(map[string]any{ // it is plain data
		"apiVersion": c.file.APIVersion, "kind": c.file.Kind, "metadata": map[string]string{"name": c.file.Metadata.Name}, "spec": body,
	})
	var notes []byte
	for _, note := range c.result.Notes {
		notes = fmt.Appendf(notes, "# %s.\n", strings.Join(strings.Fields(note.Key+": "+note.Text), " "))
	}
	text, err := yamlfile.FromJSON(encoded)
	return append(notes, text...), err
}

func asMap(value any) (keys map[string]any) {
	encoded, _ := json.Marshal(value) // it is plain data
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.UseNumber()
	_ = decoder.Decode(&keys)
	return keys
}

func withoutDefaults(keys, defaults map[string]any) map[string]any {
	for key, usual := range defaults {
		if reflect.DeepEqual(keys[key], usual) {
			delete(keys, key)
		} else if section, ok := usual.(map[string]any); ok {
			withoutDefaults(keys[key].(map[string]any), section)
		}
	}
	return keys
}

// Write writes the app files and their secrets. It writes nothing if that would change a file which is there.
func (s Stack) Write() error {
	apps, secrets := map[string][]byte{}, map[string][]byte{}
	for _, service := range s.Services {
		if service.File != "" {
			apps[service.File] = service.text
		}
		for name, value := range service.secrets {
			secrets[filepath.Join(s.dir, name)], secrets[filepath.Join(s.dir, secretsDir, ".gitignore")] = []byte(value+"\n"), []byte("*\n")
		}
	}
	all := maps.Clone(apps)
	maps.Copy(all, secrets)
	for _, path := range slices.Sorted(maps.Keys(all)) {
		if old, err := os.ReadFile(path); !errors.Is(err, fs.ErrNotExist) && !bytes.Equal(old, all[path]) {
			return exit.BadInput.Errorf("%s is there already, and differs; delete it, or give another --out", path)
		}
	}
	return errors.Join(write(apps, 0o666), write(secrets, 0o600))
}

func write(files map[string][]byte, mode fs.FileMode) error {
	for path, text := range files {
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o777), os.WriteFile(path, text, mode)); err != nil {
			return err
		}
	}
	return nil
}
