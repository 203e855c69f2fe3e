package spec

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"lodestar/internal/platform/yamlfile"
)

// referrer is a text of a spec in which references are filled in.
type referrer struct {
	field, text string
	// variable is set for a value of env.
	variable string
	isFile   bool
}

func (a App) referrers() (all []referrer) {
	ofEnv := func(field string, env map[string]string) {
		for _, name := range slices.Sorted(maps.Keys(env)) {
			all = append(all, referrer{field: field + name, text: env[name], variable: name})
		}
	}
	ofEnv("spec.env.", a.Env)
	for i, override := range a.Overrides {
		ofEnv(fmt.Sprintf("spec.overrides[%d].env.", i), override.Env)
	}
	ofFiles := func(field string, files map[string]File) {
		for _, name := range slices.Sorted(maps.Keys(files)) {
			all = append(all, referrer{field: field + name, text: files[name].Text, isFile: true})
		}
	}
	ofFiles("spec.files.", a.Files)
	for i, override := range a.Overrides {
		ofFiles(fmt.Sprintf("spec.overrides[%d].files.", i), override.Files)
	}
	commands := map[string][]string{"spec.command": a.Command, "spec.args": a.Args, "spec.hooks.beforeRollout": a.Hooks.BeforeRollout, "spec.health.exec": a.Health.Exec, "spec.restore.command": a.Restore.Command}
	for _, field := range slices.Sorted(maps.Keys(commands)) {
		all = append(all, referrer{field: field, text: strings.Join(commands[field], " ")})
	}
	return all
}

// names lists the variables that a text refers to.
func (r referrer) names() (names []string) {
	for _, match := range reference.FindAllStringSubmatch(r.text, -1) {
		if !strings.HasPrefix(match[0], "$$") {
			names = append(names, match[1])
		}
	}
	return names
}

// given lists the variables that Lodestar may set for the app, on any cluster.
func (a App) given() []string {
	names := append(slices.Clone(reservedEnv), gpu.Variable())
	if len(a.Files) > 0 || slices.ContainsFunc(a.Overrides, func(o Override) bool { return len(o.Files) > 0 }) {
		names = append(names, FilesVariable)
	}
	if len(a.Outbox) > 0 {
		names = append(names, OutboxVariable)
	}
	if !a.Restore.IsZero() {
		names = append(names, RestoreVariable, RestoreNameVariable)
	}
	for _, other := range a.Addressed() {
		names = append(names, ServiceVariable(other))
	}
	for _, files := range a.Uses {
		names = append(names, UsesVariable(files))
	}
	reserved := []Resources{a.Resources}
	for _, override := range a.Overrides {
		reserved = append(reserved, override.Resources)
	}
	for _, resources := range reserved {
		for resource, amount := range resources.All() {
			if resource.IsDevice() && amount > 0 {
				names = append(names, resource.Variable())
			}
		}
	}
	return names
}

// checkReferences refuses one that can only be a slip, and those that stand for too much.
func (a App) checkReferences(secrets Secrets) error {
	referrers, known := a.referrers(), slices.AppendSeq(a.given(), maps.Keys(secrets))
	for _, r := range referrers {
		if r.variable != "" {
			known = append(known, r.variable)
		}
	}
	slices.Sort(known)
	known = slices.Compact(known)
	for _, r := range referrers {
		for _, name := range r.names() {
			if err := a.checkReference(r, name, known); err != nil {
				return err
			}
		}
	}
	return checkExpansion(referrers, secrets)
}

// checkReference takes the known variables in order.
func (a App) checkReference(r referrer, name string, known []string) error {
	if _, found := slices.BinarySearch(known, name); found {
		return nil
	}
	if isLabel(a, name) && r.variable != "" {
		return nil
	} else if isLabel(a, name) {
		return yamlfile.Field(r.field, "a label may stand only in env; set a variable to $(%s) there, and refer to that", name)
	}
	// An empty list of devices is of use: it hides them from an app that reserves none.
	if strings.HasPrefix(name, devicePrefix) && !slices.ContainsFunc(known, func(other string) bool { return isSlipFor(name, other) }) {
		return nil
	}
	if strings.HasPrefix(name, "LODESTAR_") {
		return yamlfile.Field(r.field, "the app has no variable %s%s", name, remedyFor(name, known))
	}
	// Any other may be an image's, or be meant for whoever reads the value. A process has only these besides.
	const shortest = 4
	inherited := slices.Contains([]string{"PATH", "HOME", "USER", "LOGNAME", "TMPDIR"}, name)
	if a.Runtime != Process || r.variable == "" || inherited || len(name) < shortest || name == strings.ToLower(name) {
		return nil
	}
	if at := slices.IndexFunc(known, func(other string) bool { return other != r.variable && isSlipFor(name, other) }); at >= 0 {
		return yamlfile.Field(r.field, "the app has no variable %s; did you mean %s?", name, known[at])
	}
	return nil
}

// isSlipFor reports whether two names differ by one letter, by a swap of two, or in their case.
func isSlipFor(a, b string) bool {
	a, b = strings.ToUpper(a), strings.ToUpper(b)
	for a != "" && b != "" && a[0] == b[0] {
		a, b = a[1:], b[1:]
	}
	for a != "" && b != "" && a[len(a)-1] == b[len(b)-1] {
		a, b = a[:len(a)-1], b[:len(b)-1]
	}
	swapped := len(a) == 2 && len(b) == 2 && a[0] == b[1] && a[1] == b[0]
	return swapped || len(a) <= 1 && len(b) <= 1
}

func remedyFor(name string, known []string) string {
	if at := slices.IndexFunc(known, func(other string) bool { return isSlipFor(name, other) }); at >= 0 {
		return "; did you mean " + known[at] + "?"
	}
	for _, source := range [][2]string{
		{servicePrefix, "that app under needs or discover"}, {usesPrefix, "those Files under uses"},
		{FilesVariable, "an entry of files"}, {OutboxVariable, "an outbox"}, {RestoreVariable, "a restore"},
	} {
		if strings.HasPrefix(name, source[0]) {
			return "; that takes " + source[1]
		}
	}
	return ""
}

// checkExpansion counts bytes without making them. A variable counts as its largest value on any cluster.
func checkExpansion(referrers []referrer, secrets Secrets) error {
	const ofOwn = 256 // a path or an address
	values, sizes := map[string][]referrer{}, map[string]int{}
	for _, r := range referrers {
		if r.variable != "" {
			values[r.variable] = append(values[r.variable], r)
		}
	}
	var sizeOf func(variable string) int
	filled := func(r referrer) int {
		size := len(r.text)
		for _, name := range r.names() {
			if r.isFile || r.variable != "" || isOwnVariable(name) { // a command has only those
				size = min(size+sizeOf(name), MaxExpansion+1)
			}
		}
		return size
	}
	sizeOf = func(variable string) int {
		if _, counted := sizes[variable]; counted {
			return sizes[variable]
		}
		if values[variable] == nil {
			return max(len(secrets[variable]), ofOwn)
		}
		sizes[variable] = ofOwn // for a reference to itself
		largest := 0
		for _, r := range values[variable] {
			largest = max(largest, filled(r))
		}
		sizes[variable] = largest
		return largest
	}
	total := 0
	for _, r := range referrers {
		switch {
		case r.variable == "":
			total += filled(r)
		case values[r.variable][0].field == r.field:
			total += sizeOf(r.variable)
		}
		if total > MaxExpansion {
			return yamlfile.Field(r.field, "with this, the app's references stand for more than %d MiB; put large values in the artifact", MaxExpansion>>20)
		}
	}
	return nil
}
