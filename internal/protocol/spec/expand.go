package spec

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
)

// FilesVariable names the directory of an app's Files. It is set only if there are any.
const FilesVariable = "LODESTAR_FILES"

const servicePrefix = "LODESTAR_SERVICE_"

// ServiceVariable names the variable that holds an address of another app.
func ServiceVariable(app string) string { return servicePrefix + inVariable(app) }

// AwaitsAddress reports whether a spec refers to another app's address, and leaves it to the cluster to give one.
func (a App) AwaitsAddress(other string) bool {
	variable := ServiceVariable(other)
	if !slices.Contains(a.Addressed(), other) || a.Runtime == Kubernetes || a.Env[variable] != "" || a.Sealed[variable] != nil {
		return false
	}
	texts := slices.AppendSeq(slices.Concat(a.Command, a.Args, a.Hooks.BeforeRollout, a.Health.Exec, a.Restore.Command), maps.Values(a.Env))
	for _, file := range a.Files {
		texts = append(texts, file.Text)
	}
	return slices.ContainsFunc(texts, func(text string) bool { return slices.Contains(reference.FindAllString(text, -1), "$("+variable+")") })
}

func inVariable(name string) string { return strings.ToUpper(strings.ReplaceAll(name, "-", "_")) }

// reference matches $(NAME), and $$(NAME), which stands for that text.
var reference = regexp.MustCompile(`\$?\$\(([A-Za-z_][A-Za-z0-9_.]*)\)`)

// expand replaces the references that lookUp knows. All else stays as it is
// typed, since shells and configuration files have their own uses for $.
func expand(text string, lookUp func(name string) (string, bool)) string {
	return reference.ReplaceAllStringFunc(text, func(match string) string {
		value, known := lookUp(reference.FindStringSubmatch(match)[1])
		switch {
		case !known:
			return match
		case match[1] == '$':
			return match[1:]
		}
		return value
	})
}

func isOwnVariable(name string) bool {
	prefixed := strings.HasPrefix(name, servicePrefix) || strings.HasPrefix(name, devicePrefix) || strings.HasPrefix(name, usesPrefix)
	optional := slices.Contains([]string{FilesVariable, OutboxVariable, RestoreVariable, RestoreNameVariable}, name)
	return optional || prefixed || slices.Contains(reservedEnv, name)
}

// MaxExpansion bounds what references may add to an app's env, to a command, and to its files.
// Values that refer to each other can double at each step. Linux starts no program with this much.
const MaxExpansion = 8 << 20

// budget is what is left of that.
type budget int

// expand leaves references as they are typed once the budget is spent.
func (b *budget) expand(text string, lookUp func(name string) (string, bool)) string {
	return expand(text, func(name string) (string, bool) {
		value, known := lookUp(name)
		if known {
			*b -= budget(len(value))
		}
		return value, known && *b >= 0
	})
}

// ExpandCommand fills in references to the variables that Lodestar sets. The
// app's own are left out: a shell's $(date) must not depend on what env holds,
// and anyone on a machine can read a command's arguments.
func ExpandCommand(command []string, env map[string]string) []string {
	expanded, left := make([]string, len(command)), budget(MaxExpansion)
	for i, argument := range command {
		expanded[i] = left.expand(argument, func(name string) (string, bool) { return env[name], isOwnVariable(name) })
	}
	return expanded
}

// ExpandFiles gives the text of each of the app's files, with references to any of an instance's variables filled in.
func (a App) ExpandFiles(env map[string]string) (map[string]string, error) {
	texts, left := map[string]string{}, budget(MaxExpansion)
	for name, file := range a.Files {
		texts[name] = left.expand(file.Text, func(name string) (string, bool) {
			value, set := env[name]
			return value, set || isOwnVariable(name)
		})
	}
	if left < 0 {
		return nil, fmt.Errorf("spec.files: their references stand for more than %d MiB", MaxExpansion>>20)
	}
	return texts, nil
}

// ExpandEnv fills in the references of the app's env among an instance's variables. A variable that
// refers to itself, as PATH: $(PATH):/opt/bin does, gets its value in defaults. Secrets stay as they are.
func (a App) ExpandEnv(variables, defaults map[string]string) map[string]string {
	left := MaxExpansion
	var valueOf func(name string, within ...string) (string, bool)
	valueOf = func(name string, within ...string) (string, bool) {
		value, set := variables[name]
		_, ofEnv := a.Env[name]
		switch _, secret := a.Sealed[name]; {
		case len(within) > 0 && a.isCommand(name):
			return "", false
		case slices.Contains(within, name):
			value, set = defaults[name]
		case left < 0 && len(within) > 0:
			return "", false
		case ofEnv && !secret && a.Derived.FillsEnv:
			left -= len(value) + len(within)
			value = expand(value, func(other string) (string, bool) { return valueOf(other, append(within, name)...) })
		}
		left -= len(value)
		return value, set || isOwnVariable(name) && a.Runtime != Kubernetes // there, PORT may be the manifest's own
	}
	expanded := map[string]string{}
	for name := range variables {
		expanded[name], _ = valueOf(name)
	}
	return expanded
}

// isCommand reports whether a reference in env is taken for a shell's command, as $(date) is:
// its name is in lower case, and the app has no such variable.
func (a App) isCommand(name string) bool {
	_, ofEnv := a.Env[name]
	_, secret := a.Sealed[name]
	return !ofEnv && !secret && name == strings.ToLower(name)
}

// EnvReference finds a value of env that refers to a variable, or to one of some further secrets.
func (a App) EnvReference(secrets ...string) (name, text string) {
	for _, name := range slices.Sorted(maps.Keys(a.Env)) {
		for _, match := range reference.FindAllStringSubmatch(a.Env[name], -1) {
			if !a.isCommand(match[1]) || slices.Contains(secrets, match[1]) {
				return name, match[0]
			}
		}
	}
	return "", ""
}
