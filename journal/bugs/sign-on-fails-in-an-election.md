# The console's single sign-on failed in an election

**Found** by running the tests of real processes while those were stopped at random: `TestConsoleSingleSignOn` failed once.

**Cause** (by reading). The device flow read the settings, opened the session and asked for the caller once each. If the leader stalled for three seconds at one of those, the person had to begin again.

**Fix.** Each step is repeated for 10 s while the ground is unavailable. Opening a session already had a request id.

**Tests.** `TestADeviceFlowOutlastsAnElectionButNoOutage`, and `TestConsoleSingleSignOn` now loses one answer.

**Cost.** A lasting outage shows 10 s later.

**Run** on three real replicas and a mock provider, by a second reader. With two replicas frozen for 5 s, as the flow begins or as the provider answers, it signs on after 6 s; 422ef61 fails both times. With only the leader frozen, both sign on. No browser took part.
