package kubernetes

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"lodestar/internal/runtime/kube"
)

// hanging never answers some reads.
type hanging struct {
	server
	hangs func(kube.Ref) bool
}

func (h hanging) Get(ctx context.Context, ref kube.Ref) (kube.Object, error) {
	if h.hangs(ref) {
		<-ctx.Done()
		return nil, errors.Join(kube.ErrUnavailable, ctx.Err())
	}
	return h.server.Get(ctx, ref)
}

func (h hanging) Version(ctx context.Context, ref kube.Ref) (string, error) {
	if _, err := h.Get(ctx, ref); errors.Is(err, kube.ErrUnavailable) {
		return "", err
	}
	return h.server.Version(ctx, ref)
}

// refusing turns reads of one object away at once, as a balancer may.
type refusing struct{ server }

func (r refusing) Get(ctx context.Context, ref kube.Ref) (kube.Object, error) {
	if ref.Name == "web" {
		return nil, kube.ErrUnavailable
	}
	return r.server.Get(ctx, ref)
}

func TestOnlyAHangOfItsOwnObjectsIsHeldAgainstARelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, hung := newFake(), false
		c := f.converger(step{generation: 1, manifests: []string{configMap("web")}}.desired())
		must(0, c.check(t.Context()).Verdict)
		for name, test := range map[string]struct {
			server server
			outage bool
		}{
			"one object":                {hanging{f, func(ref kube.Ref) bool { return ref.Name == "web" }}, false},
			"every request":             {hanging{f, func(kube.Ref) bool { return true }}, true},
			"all from a check's middle": {hanging{f, func(ref kube.Ref) bool { hung = hung || ref.Name == "web"; return hung }}, true},
			"a prompt refusal":          {refusing{f}, true},
		} {
			c.server = test.server
			if err := c.check(t.Context()).Verdict; errors.Is(err, kube.ErrUnavailable) != test.outage || errors.Is(err, kube.ErrNotYet) == test.outage {
				t.Errorf("%s: got %v", name, err)
			}
		}
	})
}
