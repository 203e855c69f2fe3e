package kubernetes

import (
	"context"
	"errors"
	"strings"
	"testing"

	"lodestar/internal/runtime/kube"
)

// older makes no Service that names a resourceVersion, as Kubernetes 1.22 does not.
type older struct{ *fake }

func (o older) Write(ctx context.Context, w kube.Write) (kube.Object, error) {
	if w.Ref.Kind == "Service" && o.objects[w.Ref] == nil && w.Body.Get("metadata", "resourceVersion") != nil {
		return nil, errors.New("resourceVersion should not be set on objects to be created")
	}
	return o.fake.Write(ctx, w)
}

func TestAServiceIsMadeOnAnOlderServer(t *testing.T) {
	f := newFake()
	c := f.converger(step{generation: 1, manifests: []string{object("v1", "Service", "web", "spec: {ports: [{port: 80}]}")}}.desired())
	c.server = older{f}
	if err := f.rest(t, c); err != nil {
		t.Error(err)
	}
}

// immutable lets nobody change a Run's spec.
type immutable struct{ *fake }

func (i immutable) Try(ctx context.Context, w kube.Write) (kube.Object, error) {
	if live := i.objects[w.Ref]; w.Ref.Kind == "Run" && live != nil && w.Verb == kube.Applying && live.Text("spec", "worker") != w.Body.Text("spec", "worker") {
		return nil, errors.Join(kube.ErrUnfit, kube.ErrInvalid)
	}
	return i.fake.Try(ctx, w)
}

func TestATakeoverPassesAnObjectThatCannotChange(t *testing.T) {
	f := newFake()
	for _, registry := range []string{"first:1", "next:1"} {
		desired := step{generation: 1, manifests: []string{object("a.example/v1", "Run", "run, annotations: {lodestar/wait: 'false'}", "")}}.desired()
		desired.Holder, desired.Registry = registry, registry
		desired.Objects[0].Set(registry+"/shop@sha256:"+strings.Repeat("a", 64), "spec", "worker")
		c := f.converger(desired)
		c.server = immutable{f}
		if err := f.rest(t, c); err != nil {
			t.Errorf("on %s: %v", registry, err)
		}
	}
}
