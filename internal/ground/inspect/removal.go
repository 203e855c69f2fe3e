package inspect

import (
	"slices"

	"lodestar/api"
	"lodestar/internal/content/filetree"
	"lodestar/internal/runtime/kube"
)

// Removal says what would become of a Kubernetes release's objects. If the app is removed already, only its data is left.
func Removal(files filetree.Tree, purge, removed bool) (r api.Removal, _ error) {
	opened, err := kube.Open(files)
	if err != nil {
		return r, err
	}
	objects, err := opened.Objects()
	sort := func(name string, goes bool) {
		if goes {
			r.Deletes = append(r.Deletes, name)
		} else {
			r.Keeps = append(r.Keeps, name)
		}
	}
	for _, object := range slices.DeleteFunc(objects, kube.Object.IsTest) {
		ref, events := object.Ref(), object.HookEvents()
		if ref.Name == "" {
			ref.Name = object.Text("metadata", "generateName") + "*"
		}
		name, before, after := ref.String(), slices.Contains(events, "pre-delete"), slices.Contains(events, "post-delete")
		if before && !removed {
			r.Before = append(r.Before, name)
		}
		if after && !removed {
			r.After = append(r.After, name)
		}
		switch {
		case object.Kept() || ref.Type() == "Namespace":
			sort(name, false)
		case kube.IsData(object):
			sort(name, purge)
		case !removed && !before && !after:
			sort(name, true)
		}
		// A hook's event may never have come, and a Job may have expired.
		if (len(events) > 0 || object.Get("spec", "ttlSecondsAfterFinished") != nil) && slices.Contains(r.Deletes, name) {
			r.Unsure = append(r.Unsure, name)
		}
		if len(object.List("spec", "volumeClaimTemplates")) > 0 {
			sort("the claims of "+name, !object.Kept() && purge)
		}
	}
	return r, err
}
