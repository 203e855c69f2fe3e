# An override started an older generation

**Found by** drawn seeds, and on real processes by a tester of the manual's limits. A standby that was off during a deploy took over, and started the generation before.

**Cause.** An override held back only hooks, though the site knew that it had given up records.

**Fix.** Its doubt now bars every beginning and start (`Doubt.BarsStarts`), until the ground answers or the keepers return. `site override --start-anyway` is the crew's word that they take the risk, and the ground audits it. A standby that was up to the end waits too: it cannot tell the first computer's death from a cable that broke before a deploy.

**Cost.** A plain override starts apps a round trip later. A crew with no link needs the flag, and so do scripts that relied on the old default. That includes the testers' cases `standby-has-the-fallback-of-a-probation`, `takeover-waits-for-its-own-copy-of-the-dump` and `standby-that-is-added-later-can-take-over`, which take over with the link cut.

**What is left.** The answer bars the older generation only if the ground has a report of the newer one. Saved seed 50005470 showed that once the checker's excuse had gone, and so does `TestKnownBugAnOverrideStartsNothingOlderThanAGenerationThatWasNeverReported`. `addForgotten` could take the floor of every generation that was sent. An app with a held or staged deploy would then stay down after each takeover, so `--start-anyway` would have to lift that floor too. That is untried.

**Tests.** `TestAnOverrideWithOnlyAnOldDiskStartsNothingOlder`, `TestAStandbyThatMissedAGenerationStartsNothingUnlessTheCrewInsists`. The simulator's checker no longer excuses an older start after an override.
