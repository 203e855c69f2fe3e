package plan

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
	"lodestar/internal/runtime/kube"
)

const restartAnnotation = "lodestar/restart"

// Render is what an instance desires: its release's objects, as they run from a machine's registry.
func Render(in agent.Instance, opened kube.Release, registry string) (Desired, error) {
	d := Desired{
		App: in.App, Generation: in.Generation, Holder: in.ID, Environment: environment(in), Variables: in.Spec.Env, Restart: in.Restart,
		LastGood: in.Good || in.Reverts, Rollback: in.Rollback, Reverts: in.Reverts, Hotfix: in.Spec.Fix != 0,
		Abandon:  in.Abandon && !in.Reverts, // a revert would give up the hook of the very generation that asked
		Deadline: time.Duration(in.Spec.Rollout.Deadline), Registry: registry, Secrets: in.Mask(),
	}
	// That tells apart what Helm would call revisions. A restart is no new one.
	revision := []any{in.Release, d.Environment.Ref().Name}
	if in.Spec.Derived.Adapts {
		revision = append(revision, true)
	}
	d.Version = digest.Of(wire.Encode(revision)).String()[:16]
	d.FillsEnv = in.Spec.Derived.FillsEnv && d.Environment != nil
	objects, err := opened.Objects()
	d.Objects = slices.DeleteFunc(objects, kube.Object.IsTest)
	for n, object := range d.Objects {
		if object.Ref().Name == "" { // each version gets a name of its own, on whichever machine
			name := fmt.Sprintf("%.58s%.5s", object.Text("metadata", "generateName"), digest.Of(wire.Encode([]any{d.Version, n})).String())
			object.Set(name, "metadata", "name")
		}
		if object.Ref().Type() == "Secret" {
			encodeStringData(object)
		}
		kube.MendLists(object)
		// A chart writes that for a value that is not given. Applied, it would scale to one.
		if isScalable(object.Ref()) && object.Get("spec", "replicas") == nil {
			delete(object.Map("spec"), "replicas")
		}
		// What kubectl get writes would pin an object to one that is long gone.
		for _, field := range []string{"uid", "resourceVersion", "managedFields"} {
			delete(object.Map("metadata"), field)
		}
		err = cmp.Or(err, d.serveImages(object, opened, in.Spec.Derived.Adapts))
		if pod := kube.PodOf(object); pod != nil {
			d.adapt(object.Ref().Type(), pod)
			replaceVariables(pod, runsOnce(object.Ref()), in.Spec, d.Environment)
		}
	}
	return d, err
}

// replaceVariables has the app's own take the place of the chart's, which would override envFrom. Each
// entry stays in the list, or a workload that was handed over would keep the one that its maker gave it.
// Likewise its source is set to null. What runs once is made anew, and would run again if its manifest changed.
func replaceVariables(pod kube.Object, isMadeAnew bool, app spec.App, environment kube.Object) {
	for _, variable := range kube.Overriding(pod) {
		name := variable.Text("name")
		_, isPlain := app.Env[name]
		_, isSecret := app.Sealed[name]
		if !app.Derived.Adapts || !isPlain && !isSecret {
			continue
		}
		if variable["value"] != nil {
			variable["value"] = ""
		}
		source := map[string]any{}
		for kind := range variable.Map("valueFrom") {
			if !isMadeAnew {
				source[kind] = nil
			}
		}
		source["secretKeyRef"], variable["valueFrom"] = map[string]any{"name": environment.Ref().Name, "key": name}, source
	}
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

// adapt adds nothing that differs between generations or machines, since any
// change to a template restarts its pods.
func (d Desired) adapt(kind string, pod kube.Object) {
	pod.Set(d.App, "metadata", "labels", OwnerLabel)
	serves := strings.HasPrefix(kind, "apps/") || neverRolls(kind)
	if d.FillsEnv && serves {
		pod.Set("true", "metadata", "annotations", filledAnnotation)
	}
	if d.Restart != 0 && serves {
		pod.Set(strconv.FormatUint(d.Restart, 10), "metadata", "annotations", restartAnnotation)
	}
	for _, container := range kube.Containers(pod) {
		if container["terminationMessagePolicy"] == nil { // it puts a failure's last lines in the pod's status
			container["terminationMessagePolicy"] = "FallbackToLogsOnError"
		}
		if name := d.Environment.Ref().Name; name != "" {
			sources, _ := container["envFrom"].([]any)
			container["envFrom"] = append(sources, map[string]any{"secretRef": map[string]any{"name": name}})
		}
	}
}

func environmentPrefix(app string) string { return "lodestar." + app + "." }

// environment is the Secret with the app's variables, if it has any. Its name changes with them, so pods
// restart, and old pods keep the old values. That comes from the sealed secrets, so it gives none away.
func environment(in agent.Instance) kube.Object {
	if len(in.Spec.Env)+len(in.Spec.Sealed) == 0 {
		return nil
	}
	name := fmt.Sprintf("%s%.12s", environmentPrefix(in.App), digest.Of(wire.Encode([]any{in.Spec.Env, in.Spec.Sealed})).String())
	secret := kube.Ref{APIVersion: "v1", Kind: "Secret", Name: name}.Object()
	secret.Annotate(sealedAnnotation, strings.Join(slices.Sorted(maps.Keys(in.Spec.Sealed)), " "))
	lasting := maps.Clone(in.Env)
	delete(lasting, "LODESTAR_GENERATION")
	delete(lasting, "LODESTAR_MACHINE")
	for key, value := range in.Spec.ExpandEnv(lasting, nil) {
		secret.Set(base64.StdEncoding.EncodeToString([]byte(value)), "data", key)
	}
	return secret
}
