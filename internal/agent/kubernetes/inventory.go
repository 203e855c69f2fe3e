package kubernetes

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"lodestar/internal/kube"
)

const (
	// ownerLabel is on all that an app owns. Without it, nothing is changed or deleted.
	ownerLabel      = "lodestar/app"
	inventoryKey    = "inventory"
	inventoryFormat = 1
)

// inventory lists what an app may have made. An object enters it before it is
// applied and leaves after it is deleted, so no crash can orphan one.
type inventory struct {
	Format int `json:"format"`
	// Generation and Holder are those of the last instance to apply anything.
	// They keep a machine that was cut off from undoing newer work.
	Generation uint64     `json:"generation"`
	Holder     string     `json:"holder"`
	Objects    []kube.Ref `json:"objects"`

	app    string
	client *kube.Client
	stored kube.Object
}

func loadInventory(ctx context.Context, client *kube.Client, app string) (*inventory, error) {
	v := &inventory{app: app, client: client, stored: kube.Object{"apiVersion": "v1", "kind": "ConfigMap"}}
	v.stored.Set("lodestar."+app, "metadata", "name")
	if err := client.Place(ctx, v.stored); err != nil {
		return nil, err
	}
	ref := v.stored.Ref()
	stored, err := client.Get(ctx, ref)
	if errors.Is(err, kube.ErrNotFound) {
		return v, nil
	} else if err != nil {
		return nil, err
	}
	if err := json.Unmarshal([]byte(stored.Text("data", inventoryKey)), v); err != nil {
		return nil, fmt.Errorf("%v is not an inventory: %w", ref, err)
	}
	if v.Format > inventoryFormat {
		return nil, fmt.Errorf("%v has format %d, and this version reads up to %d", ref, v.Format, inventoryFormat)
	}
	v.stored = stored
	return v, nil
}

// save fails if anyone else has written since the inventory was loaded.
func (v *inventory) save(ctx context.Context) error {
	v.Format = inventoryFormat
	text, err := json.Marshal(v)
	if err != nil {
		return err
	}
	v.stored.Set(string(text), "data", inventoryKey)
	saved, err := v.client.Save(ctx, v.stored)
	if err != nil {
		return fmt.Errorf("%v: %w", v.stored.Ref(), err)
	}
	v.stored = saved
	return nil
}

func (v *inventory) add(ref kube.Ref) {
	v.Objects = append(slices.DeleteFunc(v.Objects, ref.Same), ref)
}

// holdsData reports whether deleting an object would delete what no release can bring back.
func holdsData(ref kube.Ref) bool {
	return slices.Contains([]string{"PersistentVolumeClaim", "PersistentVolume", kube.Definition}, ref.Type())
}

// prune deletes the objects that are not to be kept, the last applied first.
// What it has done is saved, even if it fails.
func (v *inventory) prune(ctx context.Context, keep func(kube.Ref) bool, deleted func(kube.Ref)) (err error) {
	before := len(v.Objects)
	for i := before - 1; i >= 0 && err == nil; i-- {
		if ref := v.Objects[i]; !keep(ref) {
			if err = v.delete(ctx, ref, deleted); err == nil {
				v.Objects = slices.Delete(v.Objects, i, i+1)
			}
		}
	}
	if len(v.Objects) == before {
		return err
	}
	return errors.Join(err, v.save(context.WithoutCancel(ctx)))
}

func (v *inventory) delete(ctx context.Context, ref kube.Ref, deleted func(kube.Ref)) error {
	live, err := v.client.Get(ctx, ref)
	if err == nil && owner(live) == v.app {
		if err = v.client.Delete(ctx, live); err == nil {
			deleted(ref)
		}
	}
	if err == nil || errors.Is(err, kube.ErrNotFound) || errors.Is(err, kube.ErrUnknownKind) {
		return nil
	}
	return fmt.Errorf("deleting %v: %w", ref, err)
}

func owner(object kube.Object) string { return object.Text("metadata", "labels", ownerLabel) }

func withdraw(ctx context.Context, client *kube.Client, app string, generation uint64, data bool) error {
	v, err := loadInventory(ctx, client, app)
	if err != nil || v.Format == 0 || v.Generation > generation {
		return err
	}
	v.Generation, v.Holder = generation, ""
	if err := v.save(ctx); err != nil {
		return err
	}
	if err := v.prune(ctx, func(ref kube.Ref) bool { return !data && holdsData(ref) }, func(kube.Ref) {}); err != nil || len(v.Objects) > 0 {
		return err
	}
	return client.Delete(ctx, v.stored)
}
