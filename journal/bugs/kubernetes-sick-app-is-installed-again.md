# An app that was unready at the upgrade from 7496711 was installed again

**Found** by the tester of the last Kubernetes mends (find 1). The next deploy ran the install hook on the live app, skipped the migration, and was `running`. The fix in [kubernetes-upgrade-repeats-a-hook.md](kubernetes-upgrade-repeats-a-hook.md) had widened it.

**Cause.** An inherited version enters the inventory's good ones only once it is ready. With none there, the next version was taken for an install.

**Fix.** What follows an inherited version is an upgrade. A return to the agent's last good version is then a rollback, although the inventory never saw it ready.

**Cost.** No format changes. What displaces a first install that 7496711 had not finished is an upgrade too.

**Test.** `TestAnInheritedVersionThatIsNeverReadyWasStillInstalled`.
