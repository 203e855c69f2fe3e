# Installing, upgrading and restoring, from the manual alone

A model that had read only the README, the manual and the changelog did an administrator's four tasks with 236ddf6b. That build lacks the ground's standby. Every node was on one computer's loopback, on four cores, at a load of 100 to 500. A shell loop restarted each node, since systemd did not run there.

## Installing

| Check | Result |
|---|---|
| `packaging/build`, `dpkg-deb -x`, `lab demo` | Ran to its end in 40 s, and left nothing in its folder |
| `git clone file://…`, `go install`, the clone deleted, `lab demo` | The same, in 42 s |
| `systemd-analyze verify --root`, on the package over a copy of the system's units | No complaint about any of the eight units |
| A ground, a relay, a cluster and a site of one computer | A web server was deployed, upgraded and rolled back on both sites. Each start put 300 kB in an outbox. All six files came home, and the three that were hashed were right |

## From 2.0 to 3.0

The 2.0 fleet had nine nodes, a stateful app of two replicas that each wrote once a second, an app with a secret, and a job for every minute.

| Step | Result |
|---|---|
| Upgrade. A ground replica, the relay, a controller and an agent were each killed in their trials, with their parents, and that ground replica once more | Succeeded in 11 minutes |
| `remove lodestar` from all three sites at once | All nine processes were 2.0 again within 7 s, by `/proc` |
| Upgrade again, with no kills | Succeeded in 9 minutes, and needed no signature |
| Replace the ground's installed program, raise the levels, back up | Level 3 everywhere at the first attempt |

The stateful replicas kept their processes for all 25 minutes, and no two of their writes were over 2 s apart. The job ran once in each of those minutes. After the raise, a restarted instance had the right secret, and a new release of the stateful app found its data.

## Restoring from a mirror

The 3.0 fleet was mirrored twice with a `backup` token. After one more deploy and three more files, the ground's replicas were killed and their data deleted. The restored history was the same as at the backup, line for line, and so were the eight files, byte for byte. A rollback to a release from the mirror ran on both sites. `generation-lost` named the later deploy.

## What was wrong, or left the reader guessing

| Finding | What was done |
|---|---|
| The package puts the changelog, the pages and the monitoring files in one directory, which broke 41 links between them, such as the upgrade page's to the breaking changes | `packaging/build` rewrites them. `TestThePackagedPagesLinkToEachOther` failed before that. Links to the journal, the examples and the console's picture still lead nowhere, since the package lacks those |
| The three files that came home after the backup were gone, with no alert, though each cluster keeps its newest crate. Only the limits of the promises said so. Crate numbers jump, which the pages on restoring and outboxes did not say | The page on restoring says both. The product is unchanged |
| `backup` reported 11 releases where `storage` showed 3. It counts crates, and its page did not mention outboxes | The page says so. The output is unchanged |
| Twenty minutes after the restore, on open links, `events` still said "events have yet to arrive". The manual promised them again once "overdue" | The source had to be read: overdue is a round trip and 40 minutes, and is noticed with the site's next parcel. The page gives the time. The fleet was stopped before then, so the gap was not seen to close |
| The manual did not say to clone, how to try a package without installing it, or that `outbox get` may need `--cluster` | Each has a sentence |
| While the ground's replicas ran both releases, one `status` showed the cluster's waiting row of `lodestar` as `unknown`, with "no report". Before and after, it was `waiting`, with a report five or six minutes old | No report was lost. Any replica answers `status`, and for a first install in a later wave 2.0 says `unknown` where 3.0 says `waiting`. A second upgrade, polled every second or two, showed only `unknown` with three replicas on 2.0, both while they were mixed, whichever led, and only `waiting` with all on 3.0. Once its wave opened the row read `unknown` until the next report, as any first install does on its way. The changelog had missed the change, and the manual had no line for `unknown`. The product is unchanged |

## The end-to-end cases

374 cases that are kept outside the repository ran once against de5e8036, 14 at a time, at a load of about 300 to 900 on 32 cores. All had passed with 19a2076. **356 passed, and 18 failed.** Each of those was then run once with both programs side by side.

| Then | Cases |
|---|---|
| Both passed | `many-secrets-hold-up-nobody`, `restore-keeps-revocations`, `health-probes-spare-the-gateway-session` |
| Both missed the same limit of time, at a load near 600 | `viewers-import-holds-up-nobody`, `transfer-survives-a-change-of-address`, `hotfix-passes-a-waiting-upgrade` |
| Neither could be set up, or finished | `archive-past-the-limits-is-refused-early`, `refused-imports-leave-nothing-on-the-ground`, `silent-cluster-does-not-fill-its-relay`, `image-for-one-processor-goes-to-its-machines`, `many-large-specs-do-not-crash-the-agent`, `distant-replicas-stay-quick`, `foreign-certificate-at-one-address`, `forecast-counts-the-trials-that-remain`, `lost-generations-are-alerted`, `restore-keeps-the-newer-plan`, `silent-cluster-returns-after-a-restore` |
| 19a2076 passed, and de5e8036's fleet was not up in 60 s | `hold-stops-a-restart` |

Starting those last 24 runs at once was a mistake. The load passed 1,300, so they show nothing. Load is the likely cause throughout, but **15 cases have not been seen to pass with this build.** The cases of `backlog` and `scale` need a quiet machine, and were not run.

## On two cores
In a fresh clone of 40213e3c, the demo passed in 106 s with its build. The tests take about an hour and a half, so they were run in parts, each on two cores of its own and at commits from 40213e3c to a9eee1d0. Every package passed, but **no single run covered them all.** The longest were `cmd/lodestar` and `lab/draw`, at 34 and 31 of the 60 minutes allowed.

Two things had to be run again. Three packages lost their build when we pruned Go's cache under them. And `protocol/message`'s test got a SIGKILL after 0.7 s, as a compiler and another test had in one run of CI. Seven minutes of tracing every SIGKILL on the machine showed no stray one, so the sender is unknown. Process ids wrapped about once a minute.

`TestWhatUndoingAFailureLeaves` failed once under load: a TLS handshake took over 10 s, and the tests' kubelet never pulls twice. Nothing was changed for it.
