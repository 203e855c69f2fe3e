package kubernetes

import (
	"context"
	"encoding/json"
	"slices"

	"lodestar/internal/runtime/kube"
)

// A release may set a field that someone else had, such as a Secret's key. Going back would drop it, so its
// value is first noted in a Secret beside the object, which Kubernetes deletes with that.

const borrowedKey = "borrowed"

type borrowed struct {
	Fields []kube.Field `json:"fields"`
}

// noteBorrowed comes before a new version's manifest is applied to an object. One that has just been handed over has a whole copy.
func (in *instance) noteBorrowed(ctx context.Context, v *inventory, manifest, live kube.Object) error {
	ref := manifest.Ref()
	if live == nil || live.Deleting() || v.Change.Ready || in.Reverts || holdsData(ref) || runsOnce(ref) || lists(v.Adopted, ref) {
		return nil
	}
	fields := kube.Borrowed(manifest, live, ownerLabel)
	if len(fields) == 0 {
		return nil
	}
	earlier, _, err := in.readBorrowed(ctx, live)
	if err != nil {
		return err
	}
	for _, f := range earlier {
		if f.IsManaged(live) && !slices.ContainsFunc(fields, func(newer kube.Field) bool { return slices.Equal(newer.Path, f.Path) }) {
			fields = append(fields, f)
		}
	}
	if err := in.record(ctx, func(v *inventory) { v.Borrowed = append(slices.DeleteFunc(v.Borrowed, ref.Same), ref) }); err != nil {
		return err
	}
	return in.saveBorrowed(ctx, live, fields)
}

// returnBorrowed follows an apply, so that it cannot hold one up. If the version is one that the app goes back
// to, the fields that it has dropped get their values again. Any other has dropped them on purpose.
func (in *instance) returnBorrowed(ctx context.Context, v *inventory, manifest, live kube.Object) error {
	if !lists(v.Borrowed, live.Ref()) {
		return nil
	}
	fields, secret, err := in.readBorrowed(ctx, live)
	if err != nil {
		return err
	}
	kept := slices.DeleteFunc(slices.Clone(fields), func(f kube.Field) bool { return !f.IsIn(manifest) })
	due := slices.DeleteFunc(slices.Clone(fields), func(f kube.Field) bool { return f.IsIn(manifest) || f.IsManaged(live) })
	if len(due) > 0 && v.Change.goesBack() {
		// Under the name of an earlier return, it would drop the fields of that.
		if _, err := in.client.ApplyAs(ctx, kube.FieldManager+"-returned-"+v.Change.Run, kube.WithOnly(live, due)); err != nil {
			return err
		}
		in.say("gave %v back the fields that others had set", live.Ref())
	}
	switch {
	case len(kept) > 0 && len(kept) == len(fields):
		return nil
	case len(kept) > 0:
		return in.saveBorrowed(ctx, live, kept)
	case secret != nil:
		if err := in.client.Delete(ctx, secret); err != nil {
			return err
		}
	}
	return in.record(ctx, func(v *inventory) { v.Borrowed = slices.DeleteFunc(v.Borrowed, live.Ref().Same) })
}

func (in *instance) readBorrowed(ctx context.Context, live kube.Object) (_ []kube.Field, secret kube.Object, err error) {
	if secret, err = in.readBeside(ctx, live, borrowedKey); secret == nil {
		return nil, nil, err
	}
	var stored borrowed
	err = decodeInto(secret, borrowedKey, &stored)
	return stored.Fields, secret, err
}

func (in *instance) saveBorrowed(ctx context.Context, live kube.Object, fields []kube.Field) error {
	text, err := json.Marshal(borrowed{fields})
	if err != nil {
		return err
	}
	return in.saveBeside(ctx, live, borrowedKey, kube.Object{borrowedKey: text})
}
