package kubernetes

import (
	"context"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"

	"lodestar/internal/cluster/agent/mask"
	"lodestar/internal/runtime/kube"
)

// sealedAnnotation lists which variables in an app's Secret are secrets, with spaces between.
const sealedAnnotation = "lodestar/sealed"

// withoutSecrets makes a text fit for a log or a ConfigMap.
func withoutSecrets(text string, secrets mask.Mask) string {
	return strings.ToValidUTF8(string(secrets.Apply([]byte(text), 0)), "?")
}

// troubles says what ails a pod. It may be of another version, or a removal's hook,
// so its last words are masked with the secrets that it was given itself.
func (in *instance) troubles(ctx context.Context, pod kube.Object) []string {
	lines := kube.Troubles(pod)
	if len(lines) == 0 {
		return nil
	}
	secrets, err := in.secretsOf(ctx, pod)
	if err != nil {
		return []string{fmt.Sprintf("%v is in trouble, and its secrets cannot be read to mask what it says: %v", pod.Ref(), err)}
	}
	for i, line := range lines {
		lines[i] = withoutSecrets(line, secrets)
	}
	return lines
}

func (in *instance) secretsOf(ctx context.Context, pod kube.Object) (mask.Mask, error) {
	var names, values []string
	for _, container := range containers(pod) {
		for _, source := range container.List("envFrom") {
			if name := source.Text("secretRef", "name"); strings.HasPrefix(name, environmentPrefix(in.App)) && name != in.environmentName() && !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
	}
	for _, name := range names {
		secret, err := in.client.Get(ctx, kube.Ref{APIVersion: "v1", Kind: "Secret", Namespace: pod.Ref().Namespace, Name: name})
		if err != nil {
			return nil, err
		}
		sealed, listed := secret.Get("metadata", "annotations", sealedAnnotation).(string) // release 7496711 lists none
		for key := range secret.Map("data") {
			if slices.Contains(strings.Fields(sealed), key) || !listed && !strings.HasPrefix(key, "LODESTAR_") {
				value, _ := base64.StdEncoding.DecodeString(secret.Text("data", key)) // the API server has checked it
				values = append(values, string(value))
			}
		}
	}
	return append(mask.Of(values...), in.Mask()...), nil
}
