# A later command brought back what was undone, or dropped what was not

**Found by** a tester of histories of commands, on real processes, and by the search.

**It showed** in five ways:

- `--to last-good` kept the release that a rollback on its way was to leave.
- A deploy superseded a rollback and failed, and the cluster reverted to the undone release.
- A cancellation dropped an earlier removal or deploy, if a paused one lay between.
- After 24 cancellations in one silence, the first cancelled deploy stayed.
- An accepted rollback failed at the cluster, which had been emptied by a removal, or had two undone good releases.

**Cause.** What a command undid travelled only in its own intent, in a list that dropped its oldest. The ground knew a target, and did not send it.

**Fix.** `--to last-good` lists what is still undone. A deploy carries the return that it `Overtakes`. Each choice carries the ground's target as `Otherwise`, which waits for its release, needs, group and window as a named one does. A full list refuses. So do two corners around a removal, which no intent can express.

**Cost.** A chosen return's intent now has a spec. Four refusals are new, and docs/rollouts.md lists them. The target needs the ground at level 5.

**Tests.** The search, `TestHistoriesThatOnceWentBackWrongly` and `ledger/choice_test.go`.
