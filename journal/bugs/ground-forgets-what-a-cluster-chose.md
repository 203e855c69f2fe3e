# The ground deleted files by the `keep` of a deploy that was rolled back

**Found by** a tester of histories of commands, on real processes, and then by the search (`staged deploy deliver rollback`).

**It showed** after any return that the cluster chose, `--to last-good` too. The ground trimmed an outbox by the undone deploy's `keep`. It pruned Files and apps that were in use, and formed no group of two Files. `wait` said that a deploy which ran was taken back. `deploy --release running` restarted what `--to last-good` had left. Code that was deployed again got a model that had failed.

**Cause.** Such a step named no release, for good. Each reader of specs passed over it, and stopped at the undone deploy.

**Fix.** The step has the ground's target at once. The outcome names what the cluster ran, and `choice.note` makes the step a named one. Where no report names it, as with 4.0 at either end, `keepInForce` counts every release that may run. It also waits for a group to pass before it goes by a lower `keep`. The search then found that two of the other fixes had opened new ways past an undone release: the failure of a deploy that superseded a rollback, and of a return on probation. Those count too.

**Cost.** A few bytes in the outcome of each return. All but the `keep` and `--release running` need the ground at level 5, and 4.1 on the cluster.

**Tests.** The search's `ground-` rules, and `ledger/choice_test.go`.
