package spec

import (
	"reflect"
	"slices"
	"strings"

	"lodestar/internal/platform/yamlfile"
)

const (
	filesKind  = "Files"
	usesPrefix = "LODESTAR_USES_"
	// mostUses bounds the releases that a machine checks before one start.
	mostUses = 8
)

// OnlyFiles is the runtime of an app file whose kind is Files. Nothing runs: the apps that use it are given its release.
const OnlyFiles Runtime = "files"

// IsFiles reports whether the app is a release for others to use.
func (a App) IsFiles() bool { return a.Runtime == OnlyFiles }

// IsService reports whether the app has instances that stay up.
func (a App) IsService() bool { return !a.Job && !a.IsFiles() }

// AllNeeds adds to Needs the Files that the app uses, at any generation.
func (a App) AllNeeds() Needs {
	if len(a.Uses) == 0 {
		return a.Needs
	}
	var used Needs
	used.SetKeys(a.Uses)
	return a.Needs.AtLeast(used)
}

// UsesVariable names the variable that holds the directory of some Files.
func UsesVariable(files string) string { return usesPrefix + inVariable(files) }

func (a App) checkUses() error {
	switch {
	case len(a.Uses) == 0:
		return nil
	case a.Runtime != Process && a.Runtime != Container:
		return yamlfile.Field("spec.uses", "only a process or a container can be given files")
	case len(a.Uses) > mostUses:
		return yamlfile.Field("spec.uses", "there are %d, and the limit is %d", len(a.Uses), mostUses)
	}
	for i, name := range a.Uses {
		if err := CheckAppName(name); err != nil {
			return yamlfile.Field("spec.uses", "%q: %v", name, err)
		}
		if slices.Contains(a.Uses[:i], name) {
			return yamlfile.Field("spec.uses", "%s is listed twice", name)
		}
		if _, set := a.Env[UsesVariable(name)]; set {
			return yamlfile.Field("spec.env."+UsesVariable(name), "Lodestar sets this variable itself")
		}
	}
	return nil
}

// checkOnlyFiles refuses every key but the few that mean something where nothing runs. So a new key is refused too.
func (a App) checkOnlyFiles() error {
	if !a.IsFiles() {
		return nil
	}
	plain := DefaultApp()
	plain.Runtime, plain.Team, plain.Rollout.SendAhead = a.Runtime, a.Team, a.Rollout.SendAhead
	for field, value := range reflect.ValueOf(a).Fields() {
		usual := reflect.ValueOf(plain).FieldByIndex(field.Index)
		if isEmpty(value) && isEmpty(usual) || reflect.DeepEqual(value.Interface(), usual.Interface()) {
			continue
		}
		if key, _, _ := strings.Cut(field.Tag.Get("json"), ","); key != "-" {
			return yamlfile.Field("spec."+key, "kind: Files runs nothing; set this on the apps that use it")
		}
	}
	return nil
}
