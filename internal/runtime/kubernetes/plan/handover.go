package plan

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"lodestar/internal/runtime/kube"
)

// An object that is handed over is copied before the app first changes it, so that
// a version which fails can give it back as it was. The copy is a Secret beside it,
// since the object may be one, and Kubernetes deletes it with the object.

const originalKey, appliedKey = "original", "applied"

// keptCopy is that Secret, which is nil if there is none.
type keptCopy struct {
	secret, original kube.Object
	// everApplied has all the fields that versions before the last have applied, and the items that any has dropped.
	everApplied kube.Object
}

func (d Desired) copyRef(live kube.Object) kube.Ref {
	name := fmt.Sprintf("lodestar.%s.before.%s", d.App, live.UID())
	return kube.Ref{APIVersion: "v1", Kind: "Secret", Namespace: cmp.Or(live.Ref().Namespace, d.Namespace), Name: name}
}

func (p *planner) copyOf(live kube.Object) (kept keptCopy, err error) {
	if kept.secret, err = p.get(p.copyRef(live)); kept.secret == nil {
		return kept, err
	}
	return kept, errors.Join(decodeKey(kept.secret, originalKey, &kept.original), decodeKey(kept.secret, appliedKey, &kept.everApplied))
}

// encodeKey and decodeKey keep a value as JSON under one key of a Secret.
func encodeKey(value any) string {
	text, _ := json.Marshal(value) // it came from JSON
	return base64.StdEncoding.EncodeToString(text)
}

func decodeKey(secret kube.Object, key string, into any) error {
	text, err := base64.StdEncoding.DecodeString(secret.Text("data", key))
	if err != nil || len(text) == 0 {
		return err
	}
	return kube.Decode(text, into)
}

// keepOriginal is nil once an object that the inventory does not list has been copied for this change, or cannot be.
func (p *planner) keepOriginal(live kube.Object) error {
	ref := live.Ref()
	if kube.HoldsData(ref) { // its changes may be one-way
		return nil
	}
	otherwise := fmt.Sprint(ref, " cannot be copied, so no revert will restore it")
	stored, err := p.get(p.copyRef(live))
	if err != nil || stored != nil && stored.Annotation(runAnnotation) == p.inv.Change.Run {
		return p.unlessLasting(err, otherwise)
	}
	original, secret := live.Clone(), p.copyRef(live).Object()
	delete(original, "status")
	delete(original.Map("metadata"), "managedFields")
	secret.Annotate(runAnnotation, p.inv.Change.Run)
	secret.Set(map[string]any{originalKey: encodeKey(original), appliedKey: ""}, "data")
	secret.Set([]kube.Object{referenceTo(live)}, "metadata", "ownerReferences")
	return p.optional(kube.Apply(secret), "", otherwise)
}

// noteHandover comes before a version is applied to an object, since the server forgets the fields that an apply drops.
// would is what the write of manifest leaves of live.
func (p *planner) noteHandover(live, manifest, would kube.Object) error {
	ref := live.Ref()
	if !p.inv.wasHandedOver(live) || !lists(p.inv.Objects, ref) || kube.HoldsData(ref) {
		return nil
	}
	p.inv.HandedOver = including(p.inv.HandedOver, ref)
	otherwise := fmt.Sprint(ref, " may not get back the fields that this version drops")
	kept, err := p.copyOf(live)
	ever := kube.WithDroppedItems(kube.EverApplied(withoutRemoved(kept.everApplied, live), live, OwnerLabel), live, manifest, would)
	if err != nil || kept.secret == nil || len(ever) == 0 || reflect.DeepEqual(ever, kept.everApplied) {
		return p.unlessLasting(err, otherwise)
	}
	return p.optional(kube.Patch(kept.secret, encodeKey(ever), "data", appliedKey), "", otherwise)
}

// withoutRemoved takes out of everApplied the items that the last manifest named, and that have gone. Someone else has removed those.
func withoutRemoved(everApplied, live kube.Object) kube.Object {
	named := strings.Fields(live.Annotation(fieldsAnnotation))
	return kube.WithoutAbsentItems(everApplied, live, func(field kube.Field) bool { return slices.Contains(named, fieldHash(field)) })
}

// giveBack is nil once what the app has applied to an object that was handed over is undone.
func (p *planner) giveBack(live kube.Object) error {
	otherwise := fmt.Sprint(live.Ref(), " stays as it was last applied")
	kept, err := p.copyOf(live)
	if err == nil && kept.secret != nil {
		err = p.restore(live, kept)
	}
	if err != nil || kept.secret == nil {
		return p.unlessLasting(err, otherwise)
	}
	if err := p.tendGivenBack(live); err != nil {
		return err
	}
	return p.optional(kube.Delete(kept.secret), "", fmt.Sprintf("the copy of %v stays", live.Ref()))
}

func (p *planner) restore(live kube.Object, kept keptCopy) error {
	writes, err := kube.Restore(live, kept.original, withoutRemoved(kept.everApplied, live), OwnerLabel)
	if len(writes) == 0 {
		return err
	}
	if err := p.keepScaledClaims(kept.original, live, kept.original.Number("spec", "replicas")); err != nil {
		return err
	}
	_, err = p.try(writes[0], fmt.Sprint("restore ", len(kept.everApplied)))
	if errors.Is(err, kube.ErrInvalid) && len(kept.everApplied) > 0 {
		p.note("%v does not get back the fields that were dropped, since they no longer fit: %v", live.Ref(), err)
		return p.restore(live, keptCopy{original: kept.original})
	} else if err != nil {
		return err
	}
	p.do(fmt.Sprint("restored ", live.Ref()), writes...)
	return notYet("it is being given back")
}

// tendGivenBack sees a set past the pods that the app left it, since nothing will follow it afterwards.
// Each has the deadline. When one has used that up, all that cannot run are deleted.
func (p *planner) tendGivenBack(set kube.Object) error {
	outdated, err := p.tend(set, true)
	if isLasting(err) {
		return p.unlessLasting(err, fmt.Sprintf("the pods of %v may still be the app's", set.Ref()))
	}
	if err == nil && len(outdated) == 0 && (!isTended(set.Ref()) || kube.Seen(set)) {
		return nil
	}
	if p.waited("the pods", set.Ref(), len(outdated)) < p.WallDeadline() {
		return notYet("its pods have yet to go back")
	}
	for _, pod := range outdated {
		if kube.CannotRun(pod) {
			p.tidy(fmt.Sprintf("deleted %v, which cannot run", pod.Ref()), kube.DeleteUnchanged(pod))
		} else {
			p.note("left %v, which may hold up its set until you delete it", pod.Ref())
		}
	}
	return nil
}
