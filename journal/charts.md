# Running charts with nobody there

## The problem
The first runtime was one server-side apply for each object, and a prune. Small checks against a real API server showed what that gets wrong:
a pre-delete hook ran at install, a Job with a time to live ran again at each restart of the agent, a key dropped from `stringData` stayed, a purge took another app's custom objects,
and a failed release that had grown a claim could not be reverted, because the claim came before the Deployment and would not shrink.
Under Helm a person mends such things with `--force` or `kubectl delete`. Here that person is a round trip away.

## Changes that the server refuses
A table of immutable fields would be out of date with each Kubernetes release, and the ground does not know what a cluster has. So the server is asked. After a 422:

1. A dry run creates the manifest. The name is checked last, so a 409 means that the manifest is sound and only the change is not. Otherwise nothing is touched.
2. The live spec is applied as ours, and then the manifest. That drops defaults which no manager owned, such as `rollingUpdate` under `Recreate`, and keeps the object and its pods.
3. The object is deleted and made again, but only if it is of a built-in kind whose manifest is all there is to it.

A whole-object update would also have done step 2, but it resets an autoscaler's replicas. It was not built.
At a handover, taking over all of the earlier author's fields would delete a Secret's keys that the manifest does not list. So only the fields that both have set change hands.

## When to prune
Helm prunes straight after applying. Pruning only after readiness is safer, since old pods keep their settings, but it deadlocks when the old object has what the new one needs.
Both are done: an object goes early if it governs others, or shares a port, address, route or claim with the release.
A revert first undoes webhooks, since a dead one can refuse the write to the inventory itself.

## Hooks
Refusing hooks would have refused ingress-nginx and kube-prometheus-stack. Helm's events are derived from the inventory's list of good versions, which is a stack:
a set would take the second deploy of a version that had been rolled back for a rollback, and skip its migration.

## A custom object with no status
"Not ready until it has a status" would fail every chart with a ServiceMonitor, whose definition allows a status that need never be written.
"Ready at once" passes an object that no controller has seen. A `Ready` column in the definition is taken as a promise; the others get a short wait.

## Libraries
Stripped binaries, and the bytes that packages allocate at start (`GODEBUG=inittrace=1`), which every idle agent pays:

| | Binary | Allocated at start | Kept |
|---|---|---|---|
| With `distribution/reference`, for image names | 33.0 MB | 1.93 MB, of which it has 0.41 | Yes |
| With kstatus too (`cli-utils` 0.37.2) | 43.9 MB | 2.10 MB | No |

kstatus adds a third to a program that crosses the links at each upgrade. It also counts a Job that has only started as current, and ignores a condition's own `observedGeneration`.
Its conventions, `Stalled` and `Reconciling`, took four lines.

## Real charts
60 charts from ingress-nginx, podinfo, prometheus-community and CloudPirates were rendered by Helm 4.2, with each image replaced by a stub, and taken through install,
restart, upgrade, rollback and purge on Kubernetes 1.34 with no nodes. The upgrade had the same objects, so it tried hooks and not changes. 58 passed. One renders an Ingress that the server refuses, and one's APIService needs a running pod.
The first run found that two charts could not bring the same definition, which Helm allows.
