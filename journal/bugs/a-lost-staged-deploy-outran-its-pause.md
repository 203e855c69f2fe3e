# A lost staged deploy ran though its repetition was paused

**Showed** to a tester of restores. Its migration ran while status said "paused".

**Cause.** No order can name a lost generation.

**Fix.** The cluster withdraws a lost staged deploy once a later one, which is due no later, is held back.

**Cost.** A required one still runs, unless it is waived.

**Test.** `TestALostStagedDeployDoesNotRunInThePlaceOfAPausedOne`.
