# The checker took a displaced release for the last good one

**Found** by drawn seed 53000734: "the hotfix of generation 23 took the app back from the code of version 9 to that of 8".

**Cause.** The checker was wrong. Version 9 had run for 0.4 s of its 10 s of `minHealthy` when the broken version 10 displaced it. That failed, and reverted to version 8, the last good release. An hour later the hotfix put its settings on what ran. The checker held version 9 to be proven from the moment that its one instance started.

**Fix.** A version does not count as proven if a broken deploy began within a second of its last instance's start. The product is unchanged.

**Cost.** None.

**Test.** `TestTheSavedCasesKeepThePromises/53000734`.
