package spec

import "lodestar/internal/platform/yamlfile"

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
// Like a node's data directory, they go by the text of that file's path.
func (k KubernetesAccess) Beside(file string) KubernetesAccess {
	k.Kubeconfig, k.Certificate, k.Key = joined(file, k.Kubeconfig), joined(file, k.Certificate), joined(file, k.Key)
	return k
}
