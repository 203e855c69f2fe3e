package kubernetes

import (
	"context"
	"encoding/json"
	"slices"
	"strings"

	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/wire"
	"lodestar/internal/runtime/kube"
)

// A Job's work is what the release asks of it. Its form also has the registry's
// address and the name of the variables' Secret, which change by themselves.
const (
	workAnnotation = "lodestar/work"
	formAnnotation = "lodestar/form"
)

const expiry = "ttlSecondsAfterFinished"

// putJob leaves a Job that has done the same work, and replaces one that has
// failed or differs, since Kubernetes lets nobody change it.
func (in *instance) putJob(ctx context.Context, job, live kube.Object) (kube.Object, error) {
	text, err := json.Marshal(job)
	if err != nil {
		return nil, err
	}
	work := strings.ReplaceAll(strings.ReplaceAll(string(text), in.runtime.config.Registry.String(), ""), in.environmentName(), "")
	job.Set(digest.Of(wire.Encode([]any{work, in.Spec.Env})).String(), "metadata", "annotations", workAnnotation)
	job.Set(digest.Of(text).String(), "metadata", "annotations", formAnnotation)
	same := func(annotation string) bool {
		return live.Text("metadata", "annotations", annotation) == job.Text("metadata", "annotations", annotation)
	}
	// It must not expire before its outcome has been seen.
	delete(job.Map("spec"), expiry)
	switch {
	case live == nil || live.Deleting():
	case live.Is("Complete") && same(workAnnotation):
		return live, nil
	case live.Is("Failed") || !same(formAnnotation):
		return nil, in.discard(ctx, live)
	}
	return in.put(ctx, job, live)
}

// complete records that a Job or a hook has done its work, and then lets it expire.
func (in *instance) complete(ctx context.Context, name string, live kube.Object, expiresIn any) error {
	if !slices.Contains(in.change.Done, name) {
		if err := in.record(ctx, func(v *inventory) { v.Change.Done = append(v.Change.Done, name) }); err != nil {
			return err
		}
	}
	if expiresIn == nil || live.Ref().Type() != kube.Job || live.Get("spec", expiry) != nil {
		return nil
	}
	live, err := in.client.Get(ctx, live.Ref())
	if err == nil {
		_, err = in.client.Patch(ctx, live, expiresIn, "spec", expiry)
	}
	return err
}
