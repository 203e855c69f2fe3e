# An app could get more than its own rights

**Showed as** `set-id-file-gives-no-other-user` and `release-is-private-while-it-is-installed`. Under Landlock, apps could also list each other's files.

**Cause.** Processes could run set-id programs, which a container can leave in its data. A release was written with mode 755 and closed afterwards, and those that 7496711 laid out stayed open. The Landlock rules left listing alone.

**Fix.** Every command starts with `no_new_privs`. A release is closed from its first file, and the older ones are closed at the agent's start. Listing is one of the rights that Landlock withholds.

**Cost.** `sudo`, and a `ping` that relies on its file, no longer work in an app. Under Landlock an app cannot list the directories above the node's own, since a rule for one holds for all below it.

**Tests.** `internal/runtime/process/rights_test.go`, `TestAnInstalledReleaseIsClosedToOtherUsers`.
