# The crew's revert undid two generations

**Seen.** Reverting a generation that only changed `replicas` went back to the release before (`crew-revert-undoes-one-generation`).

**Cause.** `settle` kept the earlier good version only if its ID differed, and the ID leaves out whatever restarts nothing.

**Fix.** Every generation that runs makes the one before it the crew's fallback.

**Cost.** Reverting a deploy that changed nothing changes nothing.

**Test.** `TestCrewsRevertUndoesOneGeneration`.
