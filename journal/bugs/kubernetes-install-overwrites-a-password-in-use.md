# Four more ways lost the password that a claim needed

**Found by** a tester of clients and connectors.

**How it showed.** The second try of a failed install overwrote it, and so did a handover from Helm, and a kubeconfig whose namespace had no inventory. A removal deleted one that a later release had made a hook.

**Cause.** Only a version that had been ready counted as having data. Any first deploy was an install. A removal went by the live Secret's annotation.

**Fix.** An install looks for data that is there. A handover of Helm's workload is an upgrade, and a good version whose workload is there runs no hook. A Secret that has become a hook is marked as one.

**Cost.** To correct a password after a failed install with a claim, purge.

**Test.** `TestWhatTheWayBackNeeds`: `undone`, `TestWhatChartsDo`: `helms`, `became`, `unlisted`.
