package spec

import (
	"path/filepath"
	"time"

	"lodestar/internal/yamlfile"
)

// Limits on an app. A spec travels whole in every intent, so it must be small.
const (
	MaxAppSize     = 32 << 10
	MaxReplicas    = 10_000
	longestAppName = 63
	maxDuration    = Duration(7 * 24 * time.Hour)
)

const (
	appVersion = "lodestar/v1"
	appKind    = "App"
)

// AppFile is the file that `lodestar deploy -f` reads.
type AppFile struct {
	APIVersion string `yaml:"apiVersion"`
	Kind       string `yaml:"kind"`
	Metadata   struct {
		Name string `yaml:"name"`
	} `yaml:"metadata"`
	Spec struct {
		// Artifact is a path. ReadApp resolves it against the file's directory.
		Artifact string                  `yaml:"artifact"`
		Required bool                    `yaml:"required"`
		Secrets  map[string]SecretSource `yaml:"secrets"`
		App      `yaml:",inline"`
	} `yaml:"spec"`
	// Secrets are the values that ReadApp found for Spec.Secrets.
	Secrets Secrets `yaml:"-"`
}

// ReadApp reads and checks an app file. Its artifact may be empty, since the
// command line can give one.
func ReadApp(path string) (AppFile, error) {
	file := defaultAppFile()
	source, err := yamlfile.Read(path, &file)
	if err != nil {
		return AppFile{}, err
	}
	file.Spec.Artifact = beside(path, file.Spec.Artifact)
	if file.Secrets, err = readSecrets(path, file.Spec.Secrets); err == nil {
		err = file.Secrets.Validate(file.Spec.App)
	}
	return file, source.Locate(err)
}

// ParseApp checks an app file's text. It reads no file or variable that the
// text names, so it is safe on behalf of someone else.
func ParseApp(name string, text []byte) (AppFile, error) {
	file := defaultAppFile()
	_, err := yamlfile.Parse(name, text, &file)
	return file, err
}

func defaultAppFile() AppFile {
	file := AppFile{APIVersion: appVersion, Kind: appKind}
	file.Spec.App = DefaultApp()
	return file
}

// beside resolves a path that is written in a file.
func beside(file, path string) string {
	if path == "" || filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(filepath.Dir(file), path)
}

// CheckVersion refuses a file of another version.
func (f *AppFile) CheckVersion() error {
	if f.APIVersion != appVersion {
		return yamlfile.Field("apiVersion", "this version reads %s, not %q", appVersion, f.APIVersion)
	}
	return nil
}

// Validate returns the file's first mistake.
func (f *AppFile) Validate() error {
	if f.Kind != appKind {
		return yamlfile.Field("kind", "expected %s, not %q", appKind, f.Kind)
	}
	if err := CheckAppName(f.Metadata.Name); err != nil {
		return yamlfile.Field("metadata.name", "%v", err)
	}
	if _, ok := f.Spec.Needs[f.Metadata.Name]; ok {
		return yamlfile.Field("spec.needs."+f.Metadata.Name, "an app cannot wait for itself; to find its other replicas, list it under discover")
	}
	return f.Spec.Validate()
}
