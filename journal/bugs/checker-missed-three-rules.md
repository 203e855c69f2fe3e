# The checker of commands missed three rules of the manual

**Found by** drawn seeds 41900607 and 41900679. The product was right in both.

| Cause | Fix |
|---|---|
| Looks that differed only in a job's failing runs were merged. So a canary whose 434 runs had all failed was expected to open its wave | Failing runs begin a new look |
| A deploy that follows an unsuccessful one with `onFailure: hold` [is left in place too](../../docs/rollouts.md). The checker expected a revert | It expects none if the held generation ran something, and only deploys that never succeeded came between |
| A scheduled run [waits for a healthy instance](../../docs/apps.md) of what it needs. The checker expected runs | It expects none if that service is shown as failed, and had no healthy instance in the whole time in which a run was due |

**Tests.** The saved cases 41900607 and 41900679.
