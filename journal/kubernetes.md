# Kubernetes as a runtime

## The problem
The controllers roll out instances on machines, and an instance's stop means that it is gone. Kubernetes objects are on no machine, and deleting them at
each upgrade would be an outage. A second kind of rollout in the controllers would have had to repeat ordering, reverts, holds and recovery.

## One instance that applies and follows
The instance applies the manifests and is healthy when they are; its stop deletes nothing. A revert is then only another start.
Removal needed one new thing: a bare stop may be a drain, so the slot calls `Withdraw` only on an order that settles a generation with no such instance, and stays busy until that has worked.
The controllers also tell one machine in reach to call it, since those that ran the app may be away (`bugs/kubernetes-removal-without-its-machine.md`).

What the app owns is a ConfigMap in the cluster, written before anything is applied, so any machine can take over. Pruning by label alone would need a list call for every kind,
and would delete copies that others made. Deleting needs both the inventory and the label. The inventory also fences: a machine that was cut off, or a purge that arrives after a new deploy, finds a newer generation and does nothing.

## What went wrong on the way
- **Splitting files at `---` lines lost objects silently**: after `--- {…}`, in concatenated JSON, and in files with CR line ends. A lost object is a pruned one.
  The first version (46a9e72) did so; a test of the ways that files are saved showed it. Files now go through a stream decoder, and a missing `---` is refused.
- **Jobs cannot be changed**, and the first version changed theirs by itself: the registry's address differs between machines, and the variables' Secret is renamed at each deploy.
  A Job now carries one hash of what was asked and one of what was applied.
- **A StatefulSet does not recover from a revert**: its controller waits on the broken pod. Nobody is there to delete it, so the runtime does.
- A misspelt field in a server-side apply is answered with 500, and so is a webhook that is down. At first every 500 failed the release; now the words decide.

## The client
Apply, get, delete and one list need discovery and a kubeconfig, which is about 400 lines. client-go was not built or measured. Both runtimes together, with kubectl's YAML parser:

| | Before | After |
|---|---|---|
| The stripped binary | 30.52 MB | 31.16 MB |
| An idle agent's private memory (`RssAnon`; three agents, 12 s after `lab up`) | 5.4 to 6.5 MB | 5.8 to 6.6 MB |
| Its resident memory, with the binary's shared pages | 26.1 to 27.8 MB | 26.9 to 27.7 MB |

Health is polled at the pace of any other check, and not watched: a watch for each object needs resumption logic, and saves a request every 10 s.

## Testing
The plan was for the test to write workloads' status. That would have tested the readiness rules against our own idea of the controllers,
so the real controller manager runs too, and the test plays only the kubelet. No pod has ever really run, and skopeo stands in for containerd.
