# The checks of 4.0

## After the six rules

Most of these ran side by side, at loads of 100 to 380 on 32 cores, with up to a quarter of the time taken by the host. That was a mistake of planning, and it weakens whatever depends on timing.

| Check | Commit | Result |
|---|---|---|
| The soak, 80 minutes | edecc83c, before any rule | 254 releases, no fault |
| CI | b3b759eb | Three tests of `cmd/lodestar` failed, and the linter. Two tests asserted bugs that had been fixed, and one showed a wrong refusal of a reference |
| CI, stopped once its tests with real processes had passed | 95a6bcd1 | No failure until then |
| The end-to-end cases, without those on timing, sizes and missing features | 95a6bcd1 | 650 of 666 |

The 16 cases that failed:

| Cases | Why |
|--:|---|
| 5 | Limits, and the deploy that was never sent |
| 3 | Large releases and slow disks, which are not yet worked on |
| 1 | A tool was missing |
| 3 | They passed alone. Two could not be set up under that load, and the third is not traced |
| 1 | It needs 3.1 in the place of 2.0, and then passes |
| 2 | `silent-cluster-returns-after-a-restore` and `following-mirror-follows-the-moved-ground` failed with 3.1 too, under that load |
| 1 | `site-that-was-away-finds-the-moved-ground` failed twice, as the last did: the new computer did not answer in time. A copy with diagnostics passed. It is not traced |

## Testers

Two testers, who wrote none of the code, used the rules together on real processes, and made 15 finds. Ten came from this release's own changes, and seven of those from [repeats](a-change-is-fixed.md). What is not fixed is in the known issues. Neither tried Kubernetes, sign-on, Landlock, gateways or wrong clocks.
