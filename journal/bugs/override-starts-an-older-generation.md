# An override started an older generation

**Found by** drawn seeds, and on real processes by a tester of the manual's limits. A standby that was off during a deploy took over, and started the generation before.

**Cause.** An override held back only hooks, though the site knew that it had given up records.

**Fix.** Its doubt now bars every beginning and start (`Doubt.BarsStarts`), until the ground answers or the keepers return. `site override --start-anyway` is the crew's word that they take the risk, and the ground audits it. A standby that was up to the end waits too: it cannot tell the first computer's death from a cable that broke before a deploy.

**Cost.** A plain override starts apps a round trip later. A crew with no link needs the flag, and so do scripts that relied on the old default. That includes the testers' cases `standby-has-the-fallback-of-a-probation`, `takeover-waits-for-its-own-copy-of-the-dump` and `standby-that-is-added-later-can-take-over`, which take over with the link cut.

**Then the rest.** The answer barred the older generation only if the ground had a report of the newer one. Saved seed 50005470 showed that, and later a tester on real processes. Now it sets the floor of all that was sent, as after any other loss, unless the crew has said `--start-anyway`. That costs an app with a deploy on its way, or staged: it starts nothing until that begins. `rollout-stuck` says so, and `queue cancel` or any new generation ends the wait. Once the floor is set, the flag does not lift it. An app of which the ground has no report gets none: with it, three saved seeds with a restored ground left every app down for good. The checker `checkFloors` now takes an override, between a deploy and its floor, as a way to forget it, if the ground had a report of the app.

**Tests.** `TestAnOverrideStartsNothingOlderThanAGenerationThatWasNeverReported`, `TestAnOverrideWithOnlyAnOldDiskStartsNothingOlder`, `TestAStandbyThatMissedAGenerationStartsNothingUnlessTheCrewInsists`. The simulator's checker no longer excuses an older start after an override.
