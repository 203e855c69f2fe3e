# A rollback or a cancellation went back to the wrong thing

**Showed as** `cancel-passes-a-staged-removal`, `cancel-after-a-vouch-spares-what-ran`, `cancel-does-not-remove-a-running-app`, `rollback-remembers-last-good`, `cancel-passes-a-release-that-was-turned-back`, `second-rollback-does-not-undo-the-first` and `cancel-keeps-a-staged-release-that-ran`. Also: a waived generation came back, `rollback -l` reinstalled a purged app, `queue cancel` with no targets undid a separate deploy, and `--to last-good` found nothing after a removal.

**Cause.** The target was the previous step that looked plain. Every staged removal counted as done and every staged deploy as not, rollbacks took nothing back, and finding no target meant "never installed".

**Fix.** `Ledger.effects` says of each step whether it came into effect, and the target, the test for a first install and the last good release are all read from that. A rollback takes back the deploys that it passes. A cancellation removes only when `firstInstall` has no doubt; otherwise the cluster keeps its last good release, or the command is refused. The old rule stays for unraised ledgers, whose proposer refuses where the two differ.

**Cost.** After a vouch, cancelling a first install on a cluster that has not been heard since leaves a failed generation in place of a removal. If the install succeeded unreported, it runs on.

**Tests.** `TestWhatARollbackOrACancellationReturnsTo`, `TestACancellationSparesWhatARestoredLedgerHasForgotten`, `TestACancellationWithNoTargetsUndoesOnlyTheLatestDeploy`, `TestARollbackByLabelReinstallsNothingUnasked`.
