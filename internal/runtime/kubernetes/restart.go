package kubernetes

import (
	"context"
	"errors"
	"strconv"
	"strings"

	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/wire"
	"lodestar/internal/runtime/kube"
)

// putPod makes a Pod that serves anew when the app is restarted, as no controller will.
// One that was handed over is left, since its manifest may not be all of it.
func (in *instance) putPod(ctx context.Context, pod, live kube.Object) (kube.Object, error) {
	restart, was := strconv.FormatUint(in.Restart, 10), live.Text("metadata", "annotations", restartAnnotation)
	pod.Set(restart, "metadata", "annotations", restartAnnotation)
	if pod.Text("spec", "restartPolicy") == "Never" || pod.Text("spec", "restartPolicy") == "OnFailure" {
		return in.putWork(ctx, pod, live)
	}
	// Release 7496711 marked no Pod.
	if in.Restart != 0 && was != "" && was != restart && !live.Deleting() && live.Text("spec", "restartPolicy") == "Always" {
		v, err := in.held(ctx)
		if err != nil {
			return nil, err
		}
		if !v.wasHandedOver(live) && !live.Kept() {
			return nil, in.discard(ctx, live)
		}
		in.say("left %v running, since it was handed over or is marked to be kept", live.Ref())
	}
	return in.put(ctx, pod, live)
}

// putWork replaces a Pod that runs once if its images have changed. The server would take that change, and run nothing.
// It goes by a note, since a move or a webhook also changes their names.
func (in *instance) putWork(ctx context.Context, pod, live kube.Object) (kube.Object, error) {
	var images []string
	for _, container := range containers(pod) {
		images = append(images, strings.TrimPrefix(container.Text("image"), in.runtime.config.Registry.String()))
	}
	work, was := digest.Of(wire.Encode(images)).String(), live.Text("metadata", "annotations", workAnnotation)
	if pod.Set(work, "metadata", "annotations", workAnnotation); was == "" || was == work || live.Deleting() {
		return in.put(ctx, pod, live)
	}
	if err := in.client.CouldCreate(ctx, pod); err != nil {
		return nil, err
	}
	return nil, in.replace(ctx, pod, live, errors.New("it runs once, and its images have changed"))
}
