package spec

import (
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"lodestar/internal/content/digest"
	"lodestar/internal/platform/yamlfile"
)

// Limits on an app. A spec travels whole in every intent, so it must be small.
const (
	MaxAppSize       = 32 << 10
	maxWithOverrides = 1 << 20
	MaxReplicas      = 10_000
	longestAppName   = 63
	maxDuration      = Duration(7 * 24 * time.Hour)
)

const (
	appVersion = "lodestar/v1"
	appKind    = "App"
)

// AppFile is the file that `lodestar deploy -f` and `lodestar apply -f` read.
type AppFile struct {
	APIVersion string `yaml:"apiVersion"`
	Kind       string `yaml:"kind"`
	Metadata   struct {
		Name string `yaml:"name"`
		// Version is the release's name for people. It stays on the ground.
		Version string `yaml:"version"`
	} `yaml:"metadata"`
	Spec struct {
		// Artifact is a path, which ReadApp resolves against the file's directory, or an image's name after RegistryPrefix.
		Artifact string `yaml:"artifact"`
		// Artifacts has one for each architecture, in its place.
		Artifacts map[string]string `yaml:"artifacts"`
		// Release names one that the ground has, in place of either.
		Release digest.Sum  `yaml:"release"`
		Targets FileTargets `yaml:"targets"`
		// Required makes every target run the generation. It is off because newer ones must then wait for it; set it
		// for a migration that later releases need. Its gain was not measured; see journal/intents.md.
		Required bool                    `yaml:"required"`
		Secrets  map[string]SecretSource `yaml:"secrets"`
		App      `yaml:",inline"`
	} `yaml:"spec"`
	// Secrets are the values that ReadApp found for Spec.Secrets.
	Secrets Secrets `yaml:"-"`
	// ClusterSecrets are those that ReadClusterSecrets found. It is nil if all clusters have the same.
	ClusterSecrets ClusterSecrets `yaml:"-"`
	readSecret     func(SecretSource) (string, error)
	// Sources are the paths that ReadApp found in the file. Some may be another for each cluster.
	Sources []string `yaml:"-"`
	// Notes are what ReadApp found that may be a mistake.
	Notes []string `yaml:"-"`
}

// Targets picks clusters by name, or by having all the given labels.
type Targets struct {
	Clusters []string          `yaml:"clusters" json:"clusters,omitempty"`
	Labels   map[string]string `yaml:"labels" json:"labels,omitempty"`
}

// FileTargets are an app file's.
type FileTargets struct {
	Targets `yaml:",inline"`
	// Waves has the labels of the targets that go first, the canaries' first. The other targets come last.
	Waves []map[string]string `yaml:"waves"`
}

// IsZero reports whether no target is given.
func (t Targets) IsZero() bool { return len(t.Clusters) == 0 && len(t.Labels) == 0 }

// NamesRelease reports whether the file says what to run.
func (f AppFile) NamesRelease() bool {
	return f.Spec.Artifact != "" || len(f.Spec.Artifacts) > 0 || !f.Spec.Release.IsZero()
}

// layers yields the file's own files and secrets, and then each override's, with the key that holds them.
func (f AppFile) layers() iter.Seq2[string, Override] {
	return func(yield func(string, Override) bool) {
		more := yield("spec", Override{Files: f.Spec.Files, Secrets: f.Spec.Secrets})
		for i := 0; more && i < len(f.Spec.Overrides); i++ {
			more = yield(fmt.Sprintf("spec.overrides[%d]", i), f.Spec.Overrides[i])
		}
	}
}

func (f AppFile) sources(path string) []string {
	paths := slices.AppendSeq([]string{f.Spec.Artifact}, maps.Values(f.Spec.Artifacts))
	for _, layer := range f.layers() {
		for _, file := range layer.Files {
			paths = append(paths, Beside(path, file.Source))
		}
		for _, secret := range layer.Secrets {
			paths = append(paths, Beside(path, secret.File))
		}
	}
	return slices.DeleteFunc(paths, func(path string) bool { return path == "" })
}

// ReadApp reads and checks an app file. Its artifact may be empty, since the
// command line can give one.
func ReadApp(path string) (AppFile, error) { return readApp(path, SecretSource.read) }

// ReadAppToPreview is ReadApp with Unread for each secret that is not there.
func ReadAppToPreview(path string) (AppFile, error) { return readApp(path, SecretSource.readIfThere) }

// ReadAppToSign is ReadApp with every secret empty, since a signature covers only their names.
func ReadAppToSign(path string) (AppFile, error) {
	return readApp(path, func(SecretSource, string) (string, error) { return "", nil })
}

func readApp(path string, readSecret func(SecretSource, string) (string, error)) (AppFile, error) {
	file := NewAppFile()
	source, err := yamlfile.Read(path, &file)
	if err != nil {
		return AppFile{}, err
	}
	file.Spec.Artifact = artifactBeside(path, file.Spec.Artifact)
	for architecture, artifact := range file.Spec.Artifacts {
		file.Spec.Artifacts[architecture] = artifactBeside(path, artifact)
	}
	file.Sources = file.sources(path)
	for field, layer := range file.layers() {
		file.Notes = append(file.Notes, noteModes(path, layer.Files)...)
		if err := readFiles(path, field, layer.Files); err != nil {
			return AppFile{}, source.Locate(err)
		}
	}
	if err := file.Validate(); err != nil {
		return AppFile{}, source.Locate(err)
	}
	file.readSecret = func(secret SecretSource) (string, error) { return readSecret(secret, path) }
	err = file.readCommonSecrets()
	return file, source.Locate(err)
}

// ParseApp checks an app file's text. It reads no file or variable that the
// text names, so it is safe on behalf of someone else.
func ParseApp(name string, text []byte) (AppFile, error) {
	file := NewAppFile()
	source, err := yamlfile.Parse(name, text, &file)
	if err != nil {
		return file, err
	}
	for field, layer := range file.layers() {
		if err := refuseSources(field, layer.Files); err != nil {
			return file, source.Locate(err)
		}
	}
	// Whoever gives the values by hand would give every cluster the same.
	if _, fields := file.ownSecrets(func(Override) bool { return true }); len(fields) > 0 {
		return file, source.Locate(yamlfile.Field(slices.Min(slices.Collect(maps.Values(fields))), "only the command line can read each cluster's own secrets"))
	}
	return file, nil
}

// NewAppFile is a file that sets nothing.
func NewAppFile() AppFile {
	file := AppFile{APIVersion: appVersion, Kind: appKind}
	file.Spec.App = DefaultApp()
	return file
}

// RegistryPrefix begins an artifact that is an image in a registry.
const RegistryPrefix = "docker://"

func artifactBeside(file, artifact string) string {
	if strings.HasPrefix(artifact, RegistryPrefix) {
		return artifact
	}
	return Beside(file, artifact)
}

// CheckVersion refuses a file of another version.
func (f *AppFile) CheckVersion() error {
	if f.APIVersion != appVersion {
		return yamlfile.Field("apiVersion", "this version reads %s, not %q", appVersion, f.APIVersion)
	}
	return nil
}

// Validate returns the file's first mistake. It also gives the spec the file's kind.
func (f *AppFile) Validate() error {
	if err := f.takeKind(); err != nil {
		return err
	}
	if err := CheckAppName(f.Metadata.Name); err != nil {
		return yamlfile.Field("metadata.name", "%v", err)
	}
	if err := CheckReleaseVersion(f.Metadata.Version); err != nil {
		return yamlfile.Field("metadata.version", "%v", err)
	}
	for _, architecture := range slices.Sorted(maps.Keys(f.Spec.Artifacts)) {
		switch field := "spec.artifacts." + architecture; {
		case f.Spec.Artifact != "":
			return yamlfile.Field("spec.artifacts", "give either artifact or artifacts")
		case ArchitectureNamed(architecture) == 0:
			return yamlfile.Field(field, "expected an architecture: %s", strings.Join(ArchitectureNames, ", "))
		case f.Spec.Artifacts[architecture] == "":
			return yamlfile.Field(field, "expected a directory, an archive or an image")
		}
	}
	if at := slices.IndexFunc(f.Spec.Targets.Waves, func(labels map[string]string) bool { return len(labels) == 0 }); at >= 0 {
		return yamlfile.Field(fmt.Sprintf("spec.targets.waves[%d]", at), "a wave needs a label, such as {ring: canary}")
	}
	if slices.Contains(f.Spec.Uses, f.Metadata.Name) {
		return yamlfile.Field("spec.uses", "an app cannot use itself; its own release is its working directory")
	}
	if _, ok := f.Spec.Needs[f.Metadata.Name]; ok {
		return yamlfile.Field("spec.needs."+f.Metadata.Name, "an app cannot wait for itself; to find its other replicas, list it under discover")
	}
	if (f.Spec.Artifact != "" || len(f.Spec.Artifacts) > 0) && !f.Spec.Release.IsZero() {
		return yamlfile.Field("spec.release", "give an artifact or a release, not both")
	}
	return f.Spec.Validate()
}

func (f *AppFile) takeKind() error {
	switch f.Spec.Job = f.Kind == jobKind; {
	case f.Kind != appKind && f.Kind != jobKind && f.Kind != filesKind:
		return yamlfile.Field("kind", "expected %s, %s or %s, not %q", appKind, jobKind, filesKind, f.Kind)
	case f.Kind != filesKind && f.Spec.IsFiles():
		return yamlfile.Field("spec.runtime", "write kind: Files in its place")
	case f.Kind != filesKind:
	case f.Spec.Runtime != Process && !f.Spec.IsFiles():
		return yamlfile.Field("spec.runtime", "kind: Files runs nothing, and both processes and containers can use it")
	case len(f.Spec.Secrets) > 0:
		return yamlfile.Field("spec.secrets", "kind: Files runs nothing; set this on the apps that use it")
	default:
		f.Spec.Runtime = OnlyFiles
	}
	return nil
}

// CheckReleaseVersion refuses what would not fit beside a hash in a table.
func CheckReleaseVersion(version string) error {
	const longest = 64
	if len(version) > longest || !utf8.ValidString(version) || strings.ContainsFunc(version, func(r rune) bool { return !unicode.IsPrint(r) }) {
		return fmt.Errorf("a version is one line of at most %d bytes, such as 1.4.2", longest)
	}
	return nil
}

// MostValues implements yamlfile.Small. It leaves room for the names of every site of a fleet.
func (*AppFile) MostValues() int { return 100_000 }
