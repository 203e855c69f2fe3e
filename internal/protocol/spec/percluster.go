package spec

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"lodestar/internal/platform/yamlfile"
)

// What differs between an app's clusters is filled in when it is submitted: paths by whoever
// reads the file, and the rest by For. So a cluster is told nothing of any other.

// clusterReference stands for a cluster's name in the path of a secret or of the artifact.
const clusterReference = "$(LODESTAR_CLUSTER)"

const labelPrefix = "LODESTAR_LABEL_"

// NamesCluster reports whether a path is another for each cluster.
func NamesCluster(path string) bool { return strings.Contains(path, clusterReference) }

// PathOn fills a cluster's name in. The ground gives that name, so it may not lead to any other file.
func PathOn(path, cluster string) (string, error) {
	if NamesCluster(path) && (!filepath.IsLocal(cluster) || cluster == "." || strings.ContainsAny(cluster, `/\`)) {
		return "", fmt.Errorf("%q cannot stand in a path", cluster)
	}
	return strings.ReplaceAll(path, clusterReference, cluster), nil
}

var patternCharacter = regexp.MustCompile(`[*?\[]`)

// PathsOnAny lists the files that a path could stand for.
func PathsOnAny(path string) []string {
	if !NamesCluster(path) {
		return []string{path}
	}
	found, _ := filepath.Glob(strings.ReplaceAll(patternCharacter.ReplaceAllString(path, "[$0]"), clusterReference, "*")) // a bad pattern finds nothing
	return found
}

var notInVariable = regexp.MustCompile(`[^A-Z0-9]`)

// LabelVariable stands for one of a cluster's labels in env.
func LabelVariable(key string) string {
	return labelPrefix + notInVariable.ReplaceAllString(strings.ToUpper(key), "_")
}

// isLabel is false of a variable that the app sets itself.
func isLabel(a App, variable string) bool {
	_, set := a.Env[variable]
	return !set && strings.HasPrefix(variable, labelPrefix)
}

// withLabels fills in env. It leaves a reference as it is typed if it returns a mistake for it.
func withLabels(a App, labels map[string]string) (_ App, mistake error) {
	if !mentionsLabel(a.Env) {
		return a, nil
	}
	values := map[string][]string{}
	for key, value := range labels {
		values[LabelVariable(key)] = append(values[LabelVariable(key)], value)
	}
	filled := map[string]string{}
	for _, name := range slices.Sorted(maps.Keys(a.Env)) {
		wanted := referrer{text: a.Env[name]}.names()
		filled[name] = expand(a.Env[name], func(variable string) (string, bool) {
			found := values[variable]
			switch field := "spec.env." + name; {
			case !isLabel(a, variable):
			case !slices.Contains(wanted, variable): // it is escaped
				return "", true
			case len(found) == 0:
				mistake = yamlfile.Field(field, "it has no label for %s", variable)
			case len(found) > 1:
				mistake = yamlfile.Field(field, "it has %d labels for %s", len(found), variable)
			case strings.ContainsAny(found[0], "$()"): // whoever sets labels could then copy a secret into any variable
				mistake = yamlfile.Field(field, "its label for %s has a $ or a bracket", variable)
			default:
				return found[0], true
			}
			return "", false
		})
	}
	a.Env = filled
	return a, mistake
}

func mentionsLabel(env map[string]string) bool {
	for _, value := range env {
		if strings.Contains(value, "$("+labelPrefix) {
			return true
		}
	}
	return false
}

// OwnValue names a key that gives clusters their own files, devices or labels. It is empty if there is none.
func OwnValue(a App) string {
	for i, o := range a.Overrides {
		if len(o.Files) > 0 || o.Devices != nil {
			return fmt.Sprintf("spec.overrides[%d]", i)
		}
	}
	if !mentionsLabel(a.Env) && !slices.ContainsFunc(a.Overrides, func(o Override) bool { return mentionsLabel(o.Env) }) {
		return ""
	}
	for _, r := range a.referrers() {
		if slices.ContainsFunc(r.names(), func(name string) bool { return isLabel(a, name) }) {
			return r.field
		}
	}
	return ""
}

// CheckOn returns the first mistake that shows only in the app as one cluster runs it.
func CheckOn(a App, cluster string, labels map[string]string) error {
	resolved, err := withLabels(overridden(a, cluster, labels), labels)
	if err != nil {
		return err
	}
	return resolved.Validate()
}

// ClusterSecrets has, for each target, the secrets that it gets besides or in place of the common ones.
type ClusterSecrets map[string]Secrets

// On gives all the secrets of one cluster.
func (c ClusterSecrets) On(cluster string, common Secrets) Secrets {
	if len(c[cluster]) == 0 {
		return common
	}
	all := maps.Clone(c[cluster])
	for name, value := range common {
		if _, replaced := all[name]; !replaced {
			all[name] = value
		}
	}
	return all
}

// Only leaves out the other clusters.
func (c ClusterSecrets) Only(clusters []string) ClusterSecrets {
	if c == nil {
		return nil
	}
	kept := ClusterSecrets{}
	for _, cluster := range clusters {
		if secrets, known := c[cluster]; known {
			kept[cluster] = secrets
		}
	}
	return kept
}

// Validate is Secrets.Validate for every cluster.
func (c ClusterSecrets) Validate(common Secrets, app App) error {
	longest := Secrets{}
	maps.Copy(longest, common)
	for _, cluster := range slices.Sorted(maps.Keys(c)) {
		if err := c.On(cluster, common).checkValues(); err != nil {
			return fmt.Errorf("on %.100s: %w", cluster, err)
		}
		for name, value := range c[cluster] {
			if len(value) >= len(longest[name]) {
				longest[name] = value
			}
		}
	}
	if err := common.checkValues(); err != nil {
		return err
	}
	return longest.checkNames(app)
}

// ownSecrets are those of the file that are not the same on every cluster, with the keys that give them.
func (f AppFile) ownSecrets(applies func(Override) bool) (sources map[string]SecretSource, fields map[string]string) {
	sources, fields = map[string]SecretSource{}, map[string]string{}
	for name, source := range f.Spec.Secrets {
		if NamesCluster(source.File) {
			sources[name], fields[name] = source, "spec.secrets."+name
		}
	}
	for i, o := range f.Spec.Overrides {
		if len(o.Secrets) > 0 && applies(o) {
			for name, source := range o.Secrets {
				sources[name], fields[name] = source, fmt.Sprintf("spec.overrides[%d].secrets.%s", i, name)
			}
		}
	}
	return sources, fields
}

// ReadClusterSecrets fills in ClusterSecrets, given each target's labels. It returns a mistake for each that lacks a value.
func (f *AppFile) ReadClusterSecrets(targets map[string]map[string]string) (mistakes []error) {
	if f.ClusterSecrets == nil {
		return nil
	}
	f.ClusterSecrets = ClusterSecrets{}
	for _, cluster := range slices.Sorted(maps.Keys(targets)) {
		sources, fields := f.ownSecrets(func(o Override) bool { return o.picks(cluster, targets[cluster]) })
		f.ClusterSecrets[cluster] = Secrets{}
		for _, name := range slices.Sorted(maps.Keys(sources)) {
			source := sources[name]
			var err error
			if source.File, err = PathOn(source.File, cluster); err == nil {
				f.ClusterSecrets[cluster][name], err = f.readSecret(source)
			}
			if err != nil {
				mistakes = append(mistakes, fmt.Errorf("%s has no value for %s: %w", cluster, fields[name], err))
			}
		}
	}
	return mistakes
}

// SecretsAtHand reads every secret that the app file at a path could give any cluster, as far as this computer has them.
// Each is listed under its file or variable. No release should hold one, whichever clusters it is for.
func (f AppFile) SecretsAtHand(path string) ClusterSecrets {
	found, lists := ClusterSecrets{}, []map[string]SecretSource{f.Spec.Secrets}
	for _, o := range f.Spec.Overrides {
		lists = append(lists, o.Secrets)
	}
	for _, list := range lists {
		for name, source := range list {
			sources := []SecretSource{source}
			if source.File != "" {
				sources = nil
				for _, file := range PathsOnAny(Beside(path, source.File)) {
					sources = append(sources, SecretSource{File: file})
				}
			}
			for _, one := range sources {
				if info, err := os.Stat(one.File); err == nil && !info.Mode().IsRegular() {
					continue // a pipe can be read only once
				}
				if value, err := one.read(""); err == nil {
					found[one.File+one.Env] = Secrets{name: value}
				}
			}
		}
	}
	return found
}

// readCommonSecrets leaves ClusterSecrets empty, but not nil, if the file has any. The ground refuses a target that it lacks.
func (f *AppFile) readCommonSecrets() error {
	own, fields := f.ownSecrets(func(Override) bool { return true })
	every := Secrets{}
	for _, name := range slices.Sorted(maps.Keys(own)) {
		if (own[name].File == "") == (own[name].Env == "") {
			return yamlfile.Field(fields[name], "%v", errNoSource)
		}
		f.ClusterSecrets, every[name] = ClusterSecrets{}, ""
	}
	f.Secrets = Secrets{}
	for _, name := range slices.Sorted(maps.Keys(f.Spec.Secrets)) {
		if NamesCluster(f.Spec.Secrets[name].File) {
			continue
		}
		value, err := f.readSecret(f.Spec.Secrets[name])
		if err != nil {
			return yamlfile.Field("spec.secrets."+name, "%v", err)
		}
		f.Secrets[name], every[name] = value, value
	}
	return every.Validate(f.Spec.App)
}

// HasOwnArtifacts reports whether each cluster has an artifact of its own.
func (f AppFile) HasOwnArtifacts() bool {
	return slices.ContainsFunc(slices.AppendSeq([]string{f.Spec.Artifact}, maps.Values(f.Spec.Artifacts)), NamesCluster)
}

// OwnBuild names a key by which clusters differ in more than one signature can list: see signing.NewTree. It is empty if there is none.
func (f AppFile) OwnBuild() string {
	if f.HasOwnArtifacts() {
		return "spec.artifact"
	}
	for i, o := range f.Spec.Overrides {
		for name := range o.Secrets {
			if _, common := f.Spec.Secrets[name]; !common {
				return fmt.Sprintf("spec.overrides[%d].secrets", i)
			}
		}
	}
	return OwnValue(f.Spec.App)
}

// SecretOfEach is how a file would name a secret that each cluster has its own value of.
func SecretOfEach(name string) SecretSource {
	return SecretSource{File: "secrets/" + clusterReference + "/" + name}
}
