package kubernetes

import (
	"context"
	"encoding/json"
	"errors"
	"strings"

	"lodestar/internal/digest"
	"lodestar/internal/kube"
	"lodestar/internal/wire"
)

// A Job's work is what the release asks of it. Its form also has the registry's
// address and the name of the variables' Secret, which change by themselves.
const (
	workAnnotation = "lodestar/work"
	formAnnotation = "lodestar/form"
)

// applyJob leaves a Job that has done the same work, and replaces one that has
// failed or differs, since Kubernetes lets nobody change it.
func (in *instance) applyJob(ctx context.Context, job kube.Object) (kube.Object, error) {
	text, err := json.Marshal(job)
	if err != nil {
		return nil, err
	}
	work := strings.ReplaceAll(strings.ReplaceAll(string(text), in.runtime.config.Registry.String(), ""), in.environmentName(), "")
	job.Set(digest.Of(wire.Encode([]any{work, in.Spec.Env})).String(), "metadata", "annotations", workAnnotation)
	job.Set(digest.Of(text).String(), "metadata", "annotations", formAnnotation)
	live, err := in.client.Get(ctx, job.Ref())
	same := func(annotation string) bool {
		return live.Text("metadata", "annotations", annotation) == job.Text("metadata", "annotations", annotation)
	}
	switch {
	case errors.Is(err, kube.ErrNotFound):
	case err != nil:
		return nil, err
	case live.Is("Complete") && same(workAnnotation):
		return live, nil
	case live.Is("Failed") || !same(formAnnotation):
		if err := in.client.Delete(ctx, live); err != nil {
			return nil, err
		}
	}
	return in.client.Apply(ctx, job)
}
