package kubernetes

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/content/image"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/runtime/kube"
)

// removal is what a removal needs of the last good version, which it is not given.
type removal struct {
	Hooks    []kube.Object `json:"hooks"`
	Deadline time.Duration `json:"deadline"`
}

const removalKey = "removal"

// removalRef names the Secret that holds it. Hooks may be Secrets themselves.
func (v *inventory) removalRef() kube.Ref {
	ref := v.stored.Ref()
	ref.Kind = "Secret"
	return ref
}

func (in *instance) storeDeleteHooks(ctx context.Context, v *inventory) error {
	if len(in.deleteHooks) == 0 {
		return nil
	}
	text, err := json.Marshal(removal{in.deleteHooks, time.Duration(in.Spec.Rollout.Deadline)})
	if err != nil {
		return err
	}
	ref := v.removalRef()
	in.owned = append(in.owned, ref)
	v.add(ref)
	if err := v.save(ctx); err != nil {
		return err
	}
	_, err = in.client.Apply(ctx, kube.Object{
		"apiVersion": ref.APIVersion, "kind": ref.Kind, "data": kube.Object{removalKey: text},
		"metadata": map[string]any{"name": ref.Name, "namespace": ref.Namespace, "labels": kube.Object{ownerLabel: in.App}},
	})
	return err
}

func (in *instance) loadDeleteHooks(ctx context.Context, v *inventory) error {
	if !lists(v.Objects, v.removalRef()) { // the account may have no right to Secrets
		return nil
	}
	secret, err := in.live(ctx, v.removalRef())
	if secret == nil {
		return err
	}
	var stored removal
	text, err := base64.StdEncoding.DecodeString(secret.Text("data", removalKey))
	if err == nil {
		err = kube.Decode(text, &stored)
	}
	if err != nil {
		in.say("going on without the hooks: %v", about(secret, err))
	} else {
		in.deleteHooks, in.Spec.Rollout.Deadline = stored.Hooks, spec.Duration(stored.Deadline)
	}
	return nil
}

// serveImages points a stored hook at this machine for the images that it has. The one that stored it may be down.
func (in *instance) serveImages(hook kube.Object) {
	r := in.runtime
	r.openInstalled()
	kube.EachImage(hook, func(holder kube.Object) {
		_, pinned, _ := strings.Cut(holder.Text("image"), "/")
		if slices.ContainsFunc(r.images(), func(served *image.Image) bool { return in.pin(served) == pinned }) {
			holder["image"], in.images[pinned] = fmt.Sprintf("%v/%s", r.config.Registry, pinned), true
		}
	})
}

// withdraw is Helm's uninstall. It can be repeated after a failure at any point.
func (r *Runtime) withdraw(app string, generation uint64, data, undoes bool) error {
	ctx, in := r.ctx, newInstance(r, agent.Instance{App: app, Generation: generation}, io.Discard)
	v, err := loadInventory(ctx, in.client, app)
	if err != nil || v.Format == 0 || v.Generation > generation || v.Reverted >= generation {
		return err
	}
	if log, err := os.OpenFile(r.LogPath(app, false), os.O_WRONLY|os.O_APPEND, 0); err == nil {
		defer log.Close()
		in.log = log
	}
	wasHeld := v.Holder != ""
	failed := wasHeld && (undoes || v.Generation == generation) // a controller on 7496711 may not say
	if v.pass(generation, ""); wasHeld {
		v.Change, v.Good, v.Scales, v.Taken = change{Run: fmt.Sprint("removal ", generation), Back: failed}, nil, nil, nil
	}
	if failed {
		v.Adopted, v.Marks = slices.Clone(v.HandedOver), slices.DeleteFunc(v.Marks, mark.isReady)
	}
	in.change, in.purges = v.Change, data
	in.Spec.Rollout = spec.DefaultApp().Rollout
	in.restoreAdmission(ctx, v, nil)
	if err := errors.Join(v.save(ctx), in.loadDeleteHooks(ctx, v)); err != nil {
		return err
	}
	for _, hook := range in.deleteHooks {
		in.owned = append(in.owned, hook.Ref())
		in.serveImages(hook)
	}
	prune := func(due func(kube.Object) bool) (err error) {
		if v, err = in.held(ctx); err != nil {
			return err
		}
		return in.prune(ctx, v, func(live kube.Object) bool { return (data || !isData(live)) && due(live) })
	}
	// Hooks need the app's variables, and perhaps other hooks' objects, to the end.
	last := func(live kube.Object) bool {
		return holdsData(live.Ref()) || len(live.HookEvents()) > 0 || live.Ref().Kind == "Secret" && strings.HasPrefix(live.Ref().Name, v.removalRef().Name)
	}
	for _, step := range []func() error{
		func() error { return in.restoreMarks(ctx, nil) },
		func() error { return in.record(ctx, func(v *inventory) { v.Marks = nil }) },
		func() error { return in.runHooks(ctx, in.deleteHooks, preDelete) },
		func() error { return in.removeCustom(ctx, prune) },
		func() error { return prune(func(live kube.Object) bool { return !last(live) }) },
		func() error { return in.runHooks(ctx, in.deleteHooks, postDelete) },
		func() error {
			in.owned = nil
			return prune(func(kube.Object) bool { return true })
		},
	} {
		if err := step(); errors.Is(err, errOvertaken) {
			return nil
		} else if err != nil {
			return err
		}
	}
	if len(v.Objects) > 0 || v.Format == 0 {
		return nil
	}
	return in.client.DeleteUnchanged(ctx, v.stored)
}

// removeCustom deletes custom objects, and gives their finalizers a while to run
// before their controller, which may be the app's own, goes too.
func (in *instance) removeCustom(ctx context.Context, prune func(func(kube.Object) bool) error) error {
	var leaving []kube.Ref
	err := prune(func(live kube.Object) bool {
		if isCustom(live.Ref()) {
			leaving = append(leaving, live.Ref())
		}
		return isCustom(live.Ref())
	})
	if err != nil {
		return err
	}
	limited, cancel := context.WithTimeout(ctx, in.deadline()/3)
	defer cancel()
	_ = in.await(limited, func() error {
		leaving = slices.DeleteFunc(leaving, func(ref kube.Ref) bool {
			live, _ := in.client.Get(limited, ref)
			return !live.Deleting()
		})
		if len(leaving) > 0 {
			return kube.NotYet(fmt.Errorf("%v: it is being deleted", leaving[0]))
		}
		return nil
	})
	return nil
}
