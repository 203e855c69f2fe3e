# A standby to another hub never rested, and a failed one lost its proxy

**Showed** as two known issues of 3.1. A standby that called a relay, behind a better bearer to the ground, idled away 14 MB a month of a budget of 5. And a free bearer could take the `HTTPS_PROXY` of a standby that had never answered, for up to two hours.

**Cause.** Each rule about a site's bearers looked only at those to one hub. The proxy's rule also waited for the standby's next check.

**Fix.** The site judges across hubs, and its calls say whether the standby rests. The bit says "rests", not "awake": hubs are upgraded before sites, and a site of 3.1 that never said "awake" would have been cut off. A bearer that takes up a tunnel has failed standbys checked at once.

**Options.** The ground could summon a standby to another hub, as it does its own. But work that no route takes is in no queue, so the scheduler would have needed a new state. Instead such a standby rests only while the better bearer takes all that it would. Refusing the set-up was rejected: a provider's gateway at its own relay is ordinary. The first try at the proxy skipped the check while the standby was in debt, which after any long outage it is; it now has its own pace.

**Not done.** Binding a `via` network to its interface would break a controller that routes by source address to another interface. `via: wwan0` does that already. A router's own fallback cannot be seen by any node, and stays among the bearers' stated limits.

**Cost.** A standby to the ground stays silent while the better bearer's relay answers but has lost the ground. A hub of 3.1 shows a resting standby as down.

**Test.** `TestAStandbyToAnotherHubRestsUntilItIsNeeded`, `TestAStandbyToAnotherHubStaysAwakeForWhatTheBetterBearerRefuses`, `TestAProxyThatReturnsIsCededToAStandbyThatHadNeverAnswered`. On real processes, the standby carried 0 bytes in 15 idle minutes.
