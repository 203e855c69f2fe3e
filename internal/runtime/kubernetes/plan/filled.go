package plan

import (
	"fmt"
	"reflect"
	"slices"
	"strings"

	"lodestar/internal/runtime/kube"
)

// A chart's Job may fill in a value for which its manifest has a placeholder, such as a key. A restart, a move or a revert
// applies that manifest again, and runs no Job. Nothing says who wrote a value, so the time tells a Job's from a change by hand.

// addedKeys stands among the hashes for the keys that an install's Job may have written with no placeholder.
const addedKeys = "keys"

// filledHash stands for a field for as long as manifests have the same placeholder there.
func filledHash(field kube.Field, manifest kube.Object) string {
	return fieldHash(append(slices.Clone(field), fmt.Sprint(field.In(manifest))))
}

// changedByOthers lists the fields of a manifest to which someone else has given another value.
func changedByOthers(manifest, live kube.Object) []kube.Field {
	return slices.DeleteFunc(kube.OthersFields(live), func(field kube.Field) bool {
		return field.In(manifest) == nil || reflect.DeepEqual(field.In(manifest), field.In(live))
	})
}

// noteFilled records the values that others have changed in an object while its version was rolled out. A
// Secret's empty key counts whenever it was filled, also by the app itself.
func (p *planner) noteFilled(manifest, live kube.Object) {
	if writer(live) != p.Version || kube.PodOf(manifest) != nil {
		return
	}
	name, mayBeAtWork := manifest.Ref().String(), p.want.hasWork && p.inv.Change.isNew() && (!p.inv.Change.Ready || p.was.JustReady)
	var hashes []string
	for _, field := range changedByOthers(manifest, live) {
		placeholder, hash := field.In(manifest), filledHash(field, manifest)
		if passingFields.MatchString(field.String()) {
			continue
		}
		mayBeAJobs := mayBeAtWork || p.wentUnnoted(field, live)
		if isEmptyKey := placeholder == "" && manifest.Ref().Type() == "Secret"; mayBeAJobs || isEmptyKey || slices.Contains(p.inv.Filled[name], hash) {
			hashes = append(hashes, hash)
		}
	}
	if kube.OthersWrote(live) && (mayBeAtWork && p.inv.Change.Event == install || slices.Contains(p.inv.Filled[name], addedKeys)) {
		hashes = append(hashes, addedKeys)
	}
	p.inv.Filled[name] = hashes
	if hashes == nil {
		delete(p.inv.Filled, name)
	}
}

// wentUnnoted reports whether a Job may have written a field in a rollout that release 3.0 made, or whose notes it dropped.
func (p *planner) wentUnnoted(field kube.Field, live kube.Object) bool {
	return p.want.hasWork && p.inv.UnnotedUntil != "" && kube.LastWritten(live, field) <= p.inv.UnnotedUntil
}

// leaveFilled takes out of a manifest the placeholders that have been filled in, and lists them.
func (p *planner) leaveFilled(manifest, live kube.Object) []kube.Field {
	hashes := p.inv.Filled[manifest.Ref().String()]
	if len(hashes) == 0 || manifest.Annotation(takeAnnotation) == "true" && writer(live) != p.Version {
		return nil
	}
	isLeft := p.inv.Change.goesBack() && writer(live) != p.Version
	return slices.DeleteFunc(kube.OthersFields(live), func(field kube.Field) bool {
		namesItsPods := isLeft && strings.Contains(field.String(), "selector")
		return namesItsPods || !slices.Contains(hashes, filledHash(field, manifest)) || !field.Unset(manifest)
	})
}

// leaveFilledKeys takes out of a hook's Secret the empty keys that someone has filled in.
func leaveFilledKeys(hook, live kube.Object) {
	if hook.Ref().Type() != "Secret" {
		return
	}
	for key, value := range hook.Map("data") {
		if managers := kube.Managers(live, "data", key); value == "" && managers != nil && !slices.Contains(managers, kube.FieldManager) {
			delete(hook.Map("data"), key)
		}
	}
}
