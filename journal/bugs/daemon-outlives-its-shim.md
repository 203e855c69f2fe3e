# A daemon outlived its instance if the shim was killed

**Found by** the tester of clients and connectors, with the real nginx. A second one started on the same data, and the first ran on after `removed`.

**Cause.** With no shim, processes were found by their session or their environment. A daemon leaves the one, and its title writes over the other.

**Fix.** The shim sets its soft limit on file locks to a number above 2^62 that follows from the instance's ID. Linux has ignored that limit since 2.4, every descendant inherits it, and `/proc` shows it. The tester's script passes.

The app's user was rejected as the sign. It is shared with the app's hook, with every app under an agent without root, and with the same app of a second agent on one computer. A control group needs root.

**Test.** `TestADaemonWithItsOwnSessionAndEnvironmentEndsIfItsShimIsKilled`.

**Cost.** `ulimit -x` shows that number in an app. What 7496711 started, and a process that sets that limit itself, are found only as before.
