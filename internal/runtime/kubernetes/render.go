package kubernetes

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/image"
	"lodestar/internal/protocol/wire"
	"lodestar/internal/runtime/kube"
)

const restartAnnotation = "lodestar/restart"

// render returns the release's objects as this cluster runs them.
func (in *instance) render() ([]kube.Object, error) {
	opened, err := in.runtime.open(in.Release)
	if err != nil {
		return nil, err
	}
	objects, err := opened.Objects()
	objects = slices.DeleteFunc(objects, kube.Object.IsTest)
	for n, object := range objects {
		if object.Ref().Name == "" { // each version gets a name of its own, on whichever machine
			name := fmt.Sprintf("%.58s%.5s", object.Text("metadata", "generateName"), digest.Of(wire.Encode([]any{in.version(), n})).String())
			object.Set(name, "metadata", "name")
		}
		if object.Ref().Type() == "Secret" {
			encodeStringData(object)
		}
		// A chart writes that for a value that is not given. Applied, it would scale to one.
		if isScalable(object.Ref()) && object.Get("spec", "replicas") == nil {
			delete(object.Map("spec"), "replicas")
		}
		// What kubectl get writes would pin an object to one that is long gone.
		for _, field := range []string{"uid", "resourceVersion", "managedFields"} {
			delete(object.Map("metadata"), field)
		}
		kube.EachImage(object, func(holder kube.Object) {
			found, findErr := opened.Find(holder.Text("image"), runtime.GOARCH)
			if err = cmp.Or(err, findErr); found != nil {
				pinned := in.pin(found)
				holder["image"], in.images[pinned] = fmt.Sprintf("%v/%s", in.runtime.config.Registry, pinned), true
				if holder["imagePullPolicy"] == "Never" { // no node has it under that name
					holder["imagePullPolicy"] = "IfNotPresent"
				}
			}
		})
		if pod := podOf(object); pod != nil {
			in.adapt(object.Ref().Type(), pod)
		}
	}
	return objects, err
}

// pin is how an image of the release is named after the registry's address.
func (in *instance) pin(own *image.Image) string { return fmt.Sprintf("%s@%s", in.App, own.Digests[0]) }

// version tells apart what Helm would call revisions. A restart is no new one.
func (in *instance) version() string {
	return digest.Of(wire.Encode([]any{in.Release, in.environmentName()})).String()[:16]
}

// encodeStringData does what the server would. There, a key that a later release
// drops from stringData would stay in data, since nobody had applied it there.
func encodeStringData(secret kube.Object) {
	for key := range secret.Map("stringData") {
		secret.Set(base64.StdEncoding.EncodeToString([]byte(secret.Text("stringData", key))), "data", key)
	}
	if secret.Map("stringData") != nil {
		delete(secret, "stringData")
	}
}

// dropOverridden keeps the last of a container's variables of one name, which is
// the one that counts. Charts repeat them, and a server-side apply refuses that.
func dropOverridden(container kube.Object) {
	variables := container.List("env")
	var kept []any
	for i, variable := range variables {
		name := variable.Text("name")
		// A later value may be built on this one.
		later := variables[i+1:]
		used := slices.ContainsFunc(later, func(v kube.Object) bool { return strings.Contains(v.Text("value"), "$("+name+")") })
		if used || !slices.ContainsFunc(later, func(v kube.Object) bool { return v.Text("name") == name }) {
			kept = append(kept, map[string]any(variable))
		}
	}
	if len(kept) < len(variables) {
		container["env"] = kept
	}
}

// podOf returns a built-in workload's pod template, or nil.
func podOf(object kube.Object) kube.Object {
	switch object.Ref().Type() {
	case "Pod":
		return object
	case "apps/Deployment", "apps/ReplicaSet", "ReplicationController", "apps/DaemonSet", kube.StatefulSet, kube.Job:
		return object.Map("spec", "template")
	case cronJob:
		return object.Map("spec", "jobTemplate", "spec", "template")
	}
	return nil
}

// adapt adds nothing that differs between generations or machines, since any
// change to a template restarts its pods.
func (in *instance) adapt(kind string, pod kube.Object) {
	pod.Set(in.App, "metadata", "labels", ownerLabel)
	if in.Restart != 0 && (strings.HasPrefix(kind, "apps/") || neverRolls(kind)) {
		pod.Set(strconv.FormatUint(in.Restart, 10), "metadata", "annotations", restartAnnotation)
	}
	for _, container := range containers(pod) {
		dropOverridden(container)
		if container["terminationMessagePolicy"] == nil { // it puts a failure's last lines in the pod's status
			container["terminationMessagePolicy"] = "FallbackToLogsOnError"
		}
		if name := in.environmentName(); name != "" {
			sources, _ := container["envFrom"].([]any)
			container["envFrom"] = append(sources, map[string]any{"secretRef": map[string]any{"name": name}})
		}
	}
	if neverRolls(kind) {
		text, _ := json.Marshal(pod) // it came from JSON
		pod.Set(digest.Of(text).String()[:16], "metadata", "annotations", templateAnnotation)
	}
}

// environmentName names the Secret with the app's variables, if it has any. The
// name changes with them, so pods restart, and old pods keep the old values. It
// comes from the sealed secrets, so it gives none away.
func (in *instance) environmentName() string {
	if len(in.Spec.Env)+len(in.Spec.Sealed) == 0 {
		return ""
	}
	return fmt.Sprintf("%s%.12s", environmentPrefix(in.App), digest.Of(wire.Encode([]any{in.Spec.Env, in.Spec.Sealed})).String())
}

func environmentPrefix(app string) string { return "lodestar." + app + "." }

// environments returns that Secret for each namespace in which placed objects have pods.
func (in *instance) environments(objects []kube.Object) (secrets []kube.Object) {
	name, namespaces, data := in.environmentName(), map[string]bool{}, map[string]any{}
	for _, object := range objects {
		if name != "" && podOf(object) != nil {
			namespaces[object.Ref().Namespace] = true
		}
	}
	for key, value := range in.Env {
		if key != "LODESTAR_GENERATION" && key != "LODESTAR_MACHINE" {
			data[key] = base64.StdEncoding.EncodeToString([]byte(value))
		}
	}
	for _, namespace := range slices.Sorted(maps.Keys(namespaces)) {
		secret := kube.Object{"apiVersion": "v1", "kind": "Secret", "metadata": map[string]any{"name": name, "namespace": namespace}, "data": data}
		secret.Set(strings.Join(slices.Sorted(maps.Keys(in.Spec.Sealed)), " "), "metadata", "annotations", sealedAnnotation)
		secrets = append(secrets, secret)
	}
	return secrets
}
