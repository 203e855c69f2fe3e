# Small requests cost the ground much

| Showed as | Cause | Fix |
|---|---|---|
| `stranger-costs-the-ground-little`: 400 kB, 21 s | The refusal joined 45,000 mistakes, copying the message for each | It names ten, and counts the rest |
| `many-secrets-hold-up-nobody`: others waited 9.9 s | Each secret was sealed to each target on the loop, even for a caller already refused | Nothing is sealed, or measured, for a refused deploy, nor if the result could not enter the log. Sealing is off the loop |
| `archive-past-the-limits-is-refused-early`: 3 GB | Links and the sum of the names were checked after the whole archive | They are checked entry by entry |
| `small-archive-cannot-exhaust-a-replica`: 3.2 GB | Each name was a slice of its 1 MB extended header, and kept it alive | Names are copied |

**Cost.** Paths and links share the limit of 256 MiB, which a manifest's reader already held paths to.

**Tests.** `TestSmallRequestsGetSmallAnswersAndMistakesAreRefused`, `TestSecretsAreNotSealedForADeployThatCannotBeSaved`, `TestNamesAndLinksMeetTheirLimitsAsTheyAreRead`, `TestAnEntryDoesNotKeepItsExtendedHeader`.
