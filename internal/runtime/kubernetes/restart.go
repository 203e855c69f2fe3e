package kubernetes

import (
	"context"
	"strconv"

	"lodestar/internal/runtime/kube"
)

// putPod makes a Pod that serves anew when the app is restarted, as no controller will.
// One that was handed over is left, since its manifest may not be all of it.
func (in *instance) putPod(ctx context.Context, pod, live kube.Object) (kube.Object, error) {
	restart, was := strconv.FormatUint(in.Restart, 10), live.Text("metadata", "annotations", restartAnnotation)
	pod.Set(restart, "metadata", "annotations", restartAnnotation)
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
