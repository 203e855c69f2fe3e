package spec

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"time"

	"lodestar/internal/platform/yamlfile"
	"lodestar/internal/protocol/wire"
)

var (
	appName = regexp.MustCompile(`^[a-z0-9]([a-z0-9-]*[a-z0-9])?$`)
	envName = regexp.MustCompile(`^[A-Za-z_][A-Za-z0-9_.]*$`)
)

// CheckAppName refuses a name that is unfit for a path, a key or a DNS label.
func CheckAppName(name string) error {
	if len(name) > longestAppName || !appName.MatchString(name) {
		return errors.New("an app needs a name of up to 63 lower-case letters, digits and inner hyphens")
	}
	return nil
}

// Validate returns the app's first mistake, naming its field.
func (a App) Validate() error {
	if err := checkSize(a); err != nil {
		return err
	}
	if a.Team != "" && CheckAppName(a.Team) != nil {
		return yamlfile.Field("spec.team", "%q must be a short name of lower-case letters, digits and hyphens", a.Team)
	}
	for _, check := range []func() error{a.checkOnlyFiles, a.checkUses, a.checkJob, a.checkCommands, a.checkRuntime, a.checkEnv, a.checkRollout, a.checkPlacement, a.checkFiles, a.checkStop, a.checkHost, func() error { return checkContainer(a) }, a.checkMetrics, a.checkLogs, a.checkOutbox, a.checkRestore, a.checkOverrides} {
		if err := check(); err != nil {
			return err
		}
	}
	return nil
}

// checkSize leaves out the overrides' files, since no cluster is sent another's.
func checkSize(a App) error {
	if size := len(wire.Encode(a)); size > maxWithOverrides {
		return yamlfile.Field("spec", "it takes %d bytes and the limit is %d, or %d with the overrides' files; put large values in the artifact", size, MaxAppSize, maxWithOverrides)
	}
	a.Overrides = slices.Clone(a.Overrides)
	for i := range a.Overrides {
		a.Overrides[i].Files = nil
	}
	if size := len(wire.Encode(a)); size > MaxAppSize {
		return yamlfile.Field("spec", "it takes %d bytes and the limit is %d; put large values in the artifact", size, MaxAppSize)
	}
	return nil
}

func (a App) checkCommands() error {
	if err := oneOf("spec.runtime", a.Runtime, Process, Container, Kubernetes, Self); err != nil && !a.IsFiles() {
		return err
	}
	switch {
	case len(a.Command) == 0 && a.Runtime == Process:
		return yamlfile.Field("spec.command", "a command is needed, such as [./server]")
	case a.Health.checks() > 1:
		return yamlfile.Field("spec.health", "give one of http, tcp and exec")
	case a.Health.HTTP != "" && !isURLPath(a.Health.HTTP):
		return yamlfile.Field("spec.health.http", "expected a path such as /healthz, not %q", a.Health.HTTP)
	}
	for _, command := range a.commands() {
		if err := checkCommand(command.path, command.argv); err != nil {
			return err
		}
	}
	return nil
}

type command struct {
	path string
	argv []string
}

func (a App) commands() []command {
	return []command{{"spec.command", a.Command}, {"spec.health.exec", a.Health.Exec}, {"spec.hooks.beforeRollout", a.Hooks.BeforeRollout}, {"spec.restore.command", a.Restore.Command}}
}

func isURLPath(text string) bool {
	_, err := url.ParseRequestURI(text)
	return err == nil && text[0] == '/' && !strings.Contains(text, " ")
}

func checkCommand(path string, command []string) error {
	if len(command) > 0 && command[0] == "" {
		return yamlfile.Field(path, "the program's name is empty")
	}
	if slices.ContainsFunc(command, hasNUL) {
		return yamlfile.Field(path, "an argument holds a NUL character")
	}
	return nil
}

func hasNUL(text string) bool { return strings.ContainsRune(text, 0) }

func (a App) checkEnv() error {
	for _, name := range slices.Sorted(maps.Keys(a.Env)) {
		if err := checkEnvName("spec.env."+name, name); err != nil {
			return err
		}
		if hasNUL(a.Env[name]) {
			return yamlfile.Field("spec.env."+name, "the value holds a NUL character")
		}
	}
	return nil
}

// reservedEnv are the variables that the agent sets.
var reservedEnv = []string{
	"PORT", "LODESTAR_APP", "LODESTAR_CLUSTER", "LODESTAR_MACHINE", "LODESTAR_GENERATION",
	"LODESTAR_DATA", "LODESTAR_PREVIOUS_RELEASE", "LODESTAR_ROLLBACK", "LODESTAR_REPLICA", "LODESTAR_SERVICES", "LODESTAR_INSTANCE",
}

// CheckVariable refuses a name that an app may not set.
func CheckVariable(name string) error {
	if !envName.MatchString(name) {
		return errors.New("a variable's name has letters, digits, dots and underscores, and starts with a letter or an underscore")
	}
	if slices.Contains(reservedEnv, name) {
		return errors.New("Lodestar sets this variable itself") //nolint:staticcheck // it is a name
	}
	return nil
}

func checkEnvName(path, name string) error {
	if err := CheckVariable(name); err != nil {
		return yamlfile.Field(path, "%v", err)
	}
	return nil
}

func (a App) checkRollout() error {
	if a.Replicas != All && (a.Replicas < 1 || a.Replicas > MaxReplicas) {
		return yamlfile.Field("spec.replicas", "expected 1 to %d, or all, not %d", MaxReplicas, a.Replicas)
	}
	if most := a.Rollout.MaxUnavailable; most < Percent(100) {
		return yamlfile.Field("spec.rollout.maxUnavailable", "expected up to 100%%, not %v", most)
	} else if most == 0 && a.Rollout.MaxSurge == 0 {
		return yamlfile.Field("spec.rollout.maxUnavailable", "it must be at least 1, since an instance stops before its successor starts; or set maxSurge")
	}
	return cmp.Or(
		checkDuration("spec.rollout.minHealthy", a.Rollout.MinHealthy, 0),
		checkDuration("spec.rollout.deadline", a.Rollout.Deadline, Duration(time.Second)),
		checkDuration("spec.hooks.timeout", a.Hooks.Timeout, Duration(time.Second)),
		a.checkProbation(),
		a.checkSurge(),
		a.checkWindow(),
		oneOf("spec.rollout.onFailure", a.Rollout.OnFailure, Revert, Hold),
		a.checkHotfix(),
		a.Rollout.SendAhead.check("spec.rollout.sendAhead"),
		oneOf("spec.hooks.onUnknown", a.Hooks.OnUnknown, Fail, Continue),
	)
}

func (a App) checkPlacement() error {
	if err := a.Resources.check("spec.resources"); err != nil {
		return err
	}
	switch {
	case a.Port < 0 || a.Port > math.MaxUint16:
		return yamlfile.Field("spec.port", "expected 1 to %d, not %d", math.MaxUint16, a.Port)
	case a.Stateful && a.Replicas == All:
		return yamlfile.Field("spec.replicas", "a stateful app needs a number of replicas")
	}
	for _, name := range a.Addressed() {
		if err := CheckAppName(name); err != nil && slices.Contains(a.Discover, name) {
			return yamlfile.Field("spec.discover", "%q: %v", name, err)
		} else if err != nil {
			return yamlfile.Field("spec.needs."+name, "%v", err)
		}
	}
	return nil
}

func (a App) checkOverrides() error {
	const mostOverrides = 1000
	if len(a.Overrides) > mostOverrides {
		return yamlfile.Field("spec.overrides", "there are %d, and the limit is %d", len(a.Overrides), mostOverrides)
	}
	for i, o := range a.Overrides {
		path := fmt.Sprintf("spec.overrides[%d]", i)
		if len(o.Clusters)+len(o.Labels) == 0 {
			return yamlfile.Field(path, "say which clusters it is for, with clusters or labels")
		}
		merged := a.with(o)
		merged.Overrides = nil
		if mistake, ok := errors.AsType[*yamlfile.Error](merged.Validate()); ok {
			return yamlfile.Field(path+strings.TrimPrefix(mistake.Path, "spec"), "%s", mistake.Cause)
		}
	}
	return nil
}

func checkDuration(path string, d, least Duration) error {
	if d < least || d > maxDuration {
		return yamlfile.Field(path, "expected %v to %v, not %v", least, maxDuration, d)
	}
	return nil
}

func oneOf[T ~string](path string, value T, choices ...T) error {
	if slices.Contains(choices, value) {
		return nil
	}
	names := make([]string, len(choices))
	for i, choice := range choices {
		names[i] = string(choice)
	}
	if nearest, ok := yamlfile.Nearest(string(value), names); ok {
		return yamlfile.Field(path, "unknown value %q; did you mean %q?", value, nearest)
	}
	return yamlfile.Field(path, "expected one of %s, not %q", strings.Join(names, ", "), value)
}
