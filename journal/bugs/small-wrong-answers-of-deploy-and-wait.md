# Three small wrong answers of `deploy` and `wait`

| Case | Cause | Fix | Test |
|---|---|---|---|
| `hook-and-check-are-in-artifact` | A missing health check was allowed, since an instance might write it | It is refused like a missing command. A release's directory is not to be written | `TestOnlyWhatCannotStartIsRefused` |
| `secret-in-archive-is-not-shipped` | Only a file that held just the secret was found | The command also names a file of up to 64 KiB that has it among other text. It does not refuse, since a secret may be an ordinary word | `TestASecretAmongOtherSettingsIsNamed`, `TestADeployWarnsOfAFileThatHoldsASecret` |
| `timed-out-wait-gives-true-age` | A watch does not repeat a row that has only aged | A wait that times out reads its rows again | `TestAWaitThatTimesOutGivesTheAgeAsOfThen` |

**Cost.** A deploy with secrets reads its small files once more. A wait may end up to three seconds after its timeout, if the ground does not answer.
