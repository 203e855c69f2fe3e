# A former secret showed in metrics after an agent's restart

**Showed** to a tester of roles. An app had its first connection string as a label, and any viewer read it in the samples.

**Cause.** Only a permit told the agent of former secrets, and an adopted instance gets none.

**Fix.** They are in the instance's record, beside its present secrets, and come back with it.

**Cost.** While an instance lives, its machine has the former secrets in the clear too. An instance that release 3.0 started has none in its record, until it is restarted.

**Test.** `TestAnAdoptedInstancesScrapeShowsNoFormerSecret`.
