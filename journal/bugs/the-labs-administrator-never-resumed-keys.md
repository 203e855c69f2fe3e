# The simulator's administrator skipped a step of the restore

**Found by** CI: drawn seeds 172, 218, 312 and 472, and the saved case 3019261. A deploy was "refused although it is within the quota".

**Cause.** The quota had no part. Each deploy had a secret, and came before every site had answered a [restored ground](a-restored-ground-forgot-revocations.md), which must refuse it. The manual then says to run `keys resume`, and the simulated administrator did not.

**Fix.** On that refusal the administrator resumes the keys, and the operator tries again. The checker is unchanged, so the deploy must still be saved and delivered. The refusal is still a finding with no vouching, with no secret, or after a resumption.

**Cost.** These runs do not show that a suspension ends by itself.

**Tests.** `TestTheSavedCasesKeepThePromises/3019261`.
