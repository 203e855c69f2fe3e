package spec

import (
	"regexp"
	"strings"

	"lodestar/internal/yamlfile"
)

// Label is the label of a machine that is set up for the runtime.
func (r Runtime) Label() string { return "runtime/" + string(r) }

var userAndGroup = regexp.MustCompile(`^[\w.$-]+(:[\w.$-]+)?$`)

// AsksForRoot reports whether a container's user is root. A container whose
// spec does not say so never runs as root, whatever its image calls that user.
func (a App) AsksForRoot() bool {
	name, _, _ := strings.Cut(a.User, ":")
	return name == "root" || name != "" && strings.Trim(name, "0") == ""
}

// Privilege says how the app could reach beyond what is its own, or is empty.
func (a App) Privilege() string {
	switch {
	case a.Runtime == Kubernetes:
		return "a kubernetes app has all the rights of the agents' kubeconfig"
	case a.AsksForRoot():
		return "a container's root is its machine's root"
	}
	return ""
}

// checkRuntime refuses the fields that the app's runtime would ignore.
func (a App) checkRuntime() error {
	switch {
	case a.User != "" && a.Runtime != Container:
		return yamlfile.Field("spec.user", "only a container chooses its user")
	case a.User != "" && !userAndGroup.MatchString(a.User):
		return yamlfile.Field("spec.user", "expected a name or number, such as app or 1000:1000, not %q", a.User)
	case a.Runtime != Kubernetes:
		return nil
	}
	for _, field := range []struct {
		name    string
		set     bool
		instead string
	}{
		{"command", len(a.Command) > 0, "a container's command"},
		{"replicas", a.Replicas != 1, "a workload's replicas"},
		{"health", a.Health.HTTP != "" || len(a.Health.Exec) > 0, "a readinessProbe"},
		{"hooks.beforeRollout", len(a.Hooks.BeforeRollout) > 0, "a Job or an init container"},
		{"port", a.Port != 0, "a Service"},
		{"resources", a.Resources != Resources{}, "a container's resources"},
		{"stateful", a.Stateful, "a StatefulSet"},
		{"discover", len(a.Discover) > 0, "a Service"},
	} {
		if field.set {
			return yamlfile.Field("spec."+field.name, "a kubernetes app says this in its manifests, with %s", field.instead)
		}
	}
	return nil
}

// KubernetesAccess is how an agent reaches a Kubernetes cluster, and is reached by it.
type KubernetesAccess struct {
	Kubeconfig string `yaml:"kubeconfig"`
	// Registry is where that cluster's nodes pull images from. The agent listens
	// there, unless Listen is set.
	Registry Address `yaml:"registry"`
	Listen   Address `yaml:"listen,omitempty"`
	// Certificate and Key are the registry's. Without them it speaks plain HTTP.
	Certificate string `yaml:"certificate,omitempty"`
	Key         string `yaml:"key,omitempty"`
}

// IsZero reports whether the agent has no such cluster.
func (k KubernetesAccess) IsZero() bool { return k == KubernetesAccess{} }

// Check returns the first mistake, as a yamlfile.Field.
func (k KubernetesAccess) Check() error {
	switch {
	case k.IsZero():
	case k.Kubeconfig == "":
		return yamlfile.Field("kubernetes.kubeconfig", "a file is needed")
	case k.Registry.IsZero():
		return yamlfile.Field("kubernetes.registry", "the host:port from which the Kubernetes nodes pull images is needed")
	case (k.Certificate == "") != (k.Key == ""):
		return yamlfile.Field("kubernetes", "give both certificate and key, or neither")
	}
	return nil
}

// Beside resolves the paths against the file that they are written in.
func (k KubernetesAccess) Beside(file string) KubernetesAccess {
	k.Kubeconfig, k.Certificate, k.Key = beside(file, k.Kubeconfig), beside(file, k.Certificate), beside(file, k.Key)
	return k
}
