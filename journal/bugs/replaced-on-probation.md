# The ground could not tell whether a replaced generation had passed its probation

**How it showed.** History said `running` of one that had not. One that had, between two contacts, opened no wave.

**Cause.** Only status told of a probation, and status is latest-wins. The outcome, which is delivered reliably, was given once, when the probation began.

**Fix.** The outcome is marked as on probation, and is given again without the mark when that ends. Marking it at the replacement instead would fail open: if that entry went with a lost log, an untried release would count as passed. The keepers know of the pass, so a new log tells it again.

History has a new state, `replaced`. `superseded` was the first thought, but scripts and the checker take that for "never ran".

**Cost.** One more outcome in a report that the pass sends anyway.

**The checker** had let any wave stay shut once the app had a newer generation anywhere, a canary lacked a replica, or the last process there had leaked. It now asks what the manual asks of each canary. Its excuse for a lone controller that judges an upgrade twice now needs the failing agent to have been away the first time.

**Test.** `TestAReplacedGenerationOpensItsWaveOnlyIfItHadPassed`, `TestAWaveMayStayShutOnlyAsTheManualSays`.
