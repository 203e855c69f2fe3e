# An upgrade that was replaced in its trial was shown as `unknown`

**Showed** to the second tester of operators' work, on the ground and on relays.

**Cause.** Such a site reported outcomes only of generations that had settled.

**Fix.** It reports the other as `superseded`.

**Test.** `TestAnUpgradeThatIsReplacedInItsTrialIsSuperseded`.
