package kubernetes

import (
	"context"
	"io"
	"path/filepath"
	"testing"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/platform/loop/looptest"
	"lodestar/internal/runtime/health"
	"lodestar/internal/runtime/kube"
)

func TestACheckThatCannotReachTheServerIsNotHeldAgainstTheRelease(t *testing.T) {
	r := &Runtime{config: Config{Loop: looptest.New(t, 1)}, client: kube.NewClient(filepath.Join(t.TempDir(), "absent"))}
	in := newInstance(r, agent.Instance{}, io.Discard)
	in.followed = []*followed{{Ref: kube.Ref{APIVersion: "apps/v1", Kind: "Deployment", Name: "web"}}}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	health.Watch(ctx, in.Instance, 1, func(limited context.Context) error { return in.check(ctx, limited) }, func(event agent.Event) {
		if cancel(); event.Healthy || !event.Refused {
			t.Errorf("got %+v", event)
		}
	})
}
