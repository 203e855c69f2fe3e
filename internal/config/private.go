package config

import (
	"os"
	"path/filepath"
	"slices"
)

// Private lists what no app may read: the node's own files, and the whole of
// init's output if the node is run from inside it.
func (n Node) Private() []string {
	kubernetes := n.Kubernetes.Beside(n.Path())
	paths := []string{n.Dir, n.Data, filepath.Join(n.Dir, secretsFile.name), kubernetes.Kubeconfig, kubernetes.Key}
	for dir := filepath.Dir(n.Dir); dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if _, err := os.Stat(filepath.Join(dir, authorityFile.name)); err == nil {
			paths = append(paths, dir)
		} else if _, err := ReadRoster(dir); err == nil {
			paths = append(paths, dir)
		}
	}
	paths = slices.DeleteFunc(paths, func(path string) bool { return path == "" })
	for i, path := range paths {
		paths[i] = filepath.Clean(path)
	}
	return paths
}
