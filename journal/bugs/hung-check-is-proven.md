# A release that hung before `minHealthy` had passed was proven

**Found by** the tester of clients and connectors, in plain use. An app answered for 6 s of the default 10, and then deadlocked. It went to every replica and was `running`.

**Cause.** The proof was a timer, and a check that hangs is given 5 s. That check was then also excused as a proven instance's first miss.

**Fix.** Each check that passes is told to the agent, and the first after `minHealthy` is the proof. Misses are excused only after such a check. The agent keeps the count, since a later generation can change `minHealthy` and keep the instance. The tester's script now ends in `failed`, and a revert.

**Tests.** `TestOnlyACheckThatPassesAfterMinHealthyProves`, `TestACheckThatHangsPastMinHealthyIsNotExcused`, `TestChecksThatPassAreToldAndSlowDownGradually`.

**Cost.** A proof comes one check later: up to a second, and the time that the check takes. Checks slow down gradually after it, which adds a few. Each wakes the agent's loop. An instance with no check is as before.
