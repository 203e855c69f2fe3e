package plan

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"

	"lodestar/internal/cluster/agent/mask"
	"lodestar/internal/runtime/kube"
)

// sealedAnnotation lists which variables in an app's Secret are secrets, with spaces between.
const sealedAnnotation = "lodestar/sealed"

// WithoutSecrets makes a text fit for a log or a ConfigMap.
func WithoutSecrets(text string, secrets mask.Mask) string {
	return strings.ToValidUTF8(string(secrets.Apply([]byte(text), 0)), "?")
}

// troubles says what ails a pod. It may be of another version, or a removal's hook,
// so its last words are masked with the secrets that it was given itself.
func (p *planner) troubles(pod kube.Object) []string {
	lines := kube.Troubles(pod)
	if len(lines) == 0 {
		return nil
	}
	secrets, err := p.secretsOf(pod)
	if err != nil {
		return []string{fmt.Sprintf("%v is in trouble, and its secrets cannot be read to mask what it says: %v", pod.Ref(), err)}
	}
	for i, line := range lines {
		lines[i] = WithoutSecrets(line, secrets)
	}
	return lines
}

func (p *planner) secretsOf(pod kube.Object) (mask.Mask, error) {
	var names, values []string
	for _, container := range kube.Containers(pod) {
		for _, source := range container.List("envFrom") {
			if name := source.Text("secretRef", "name"); strings.HasPrefix(name, environmentPrefix(p.App)) && name != p.Environment.Ref().Name && !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
	}
	for _, name := range names {
		secret, err := p.get(kube.Ref{APIVersion: "v1", Kind: "Secret", Namespace: pod.Ref().Namespace, Name: name})
		if secret == nil {
			return nil, cmp.Or(err, fmt.Errorf("the Secret %s is gone", name))
		}
		sealed, listed := secret.Get("metadata", "annotations", sealedAnnotation).(string) // with no list, any may be one
		for key := range secret.Map("data") {
			if slices.Contains(strings.Fields(sealed), key) || !listed && !strings.HasPrefix(key, "LODESTAR_") {
				value, _ := base64.StdEncoding.DecodeString(secret.Text("data", key)) // the API server has checked it
				values = append(values, string(value))
			}
		}
	}
	return append(mask.Of(values...), p.Secrets...), nil
}
