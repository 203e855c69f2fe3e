# Tests that were replaced since 3.0

A wrong test may be replaced only by one as strict, checked by someone else. This is that check of each change since ab0cebf to an existing test, checker, saved case, workload or promise. The reader was a model that wrote none of them. Verdicts are by reading, unless a test is named as proof. The reader's own four changes have had no second reader. `scenarios` is unchanged.

## Tightened

| Change | Verdict |
|---|---|
| `usage`: a replica may start empty after a purge | Right, since the old rule demanded purged data back. But it also excused a dump from between the purge and the next start, and nothing forbade loading a purged one. Both are now findings, unless a clock was wrong or the cluster may have lost its record. Planted in `TestAPurgeBarsTheDumpsBeforeItAndExcusesNoOther` |
| `score`: a rollback may pass over a deploy that waited under the crew's hold | Right by the present manual. But any unknown generation in the answer stood for the preinstalled one, and a hold counted that ended before the deploy could arrive. Neither does now. Planted in `TestARollbackMayPassOverOnlyWhatAHoldKeptFromBeginning`. It allows the passing, and does not demand it |
| `test/faults`: the operator runs `keys resume`, and secrets may be refused until then | Right by the present manual. But the excuse began with the time whose changes could be lost, and now begins at the disaster. Tried on planted calls, not in a fault run. The run no longer tries a lasting suspension |
| The promise that old code gets no new Files | It came to cover more Files, but gained exceptions that 3.0 did not have for the newest. The words of 3.0 are back for those. In the cluster's test rig, both releases kept them with the controllers wiped before a rollback, after it, or both |

The other edits to the promises narrow or delete exceptions.

## The lab

| Change | Verdict |
|---|---|
| `usage`: `nobodyKnows` needs an old disk | Stricter, and planted both ways |
| `sim`: the administrator runs `keys resume` | As narrow as its cause: one refusal, of a secret, after a vouching. The deploy must still arrive. The old workload was right for 3.0, which has no such step, so this is a cost of the fix. These runs would miss a suspension that never ends by itself |
| `sim`: a purge spares the files that wait in an outbox | Stricter: they must come home |
| `sim`: a fetched file is made part by part, and a crate is dated by its files | As strict |
| `sim`: a restore's write outlives its agent | As strict. It is made again only for a command that survived and had not synced, and it can still be lost with the power |
| `standin` unguards intents | As strict: a real cluster does so |
| `stage`: `site restored` may find no state | As strict. That was no error in 3.0, and other errors still count |
| Seed 22001445, and `TestAFileThatIsHandedOverAgainCountsOnceTowardsKeep` | Stricter: unchanged, and now they must pass |
| Seeds 77000562, 77000968 and 77001506 | New, and expected to fail. No checker excuses them |

## Other tests

| Test | Verdict |
|---|---|
| `TestRollbackAndCancelAgreeWithANaiveModel` | The old histories are all still drawn. Its excuse for a refusal now covers an inherited hold, and still needs a failure that was left in place. Reverting there broke the rule of 3.0 that older code starts on no further machine |
| `TestWhatARollbackOrACancellationReturnsTo`, `TestACancellationSaysWhatElseItUndoes` | As strict. One row of each demanded a guess, which was an exception to the promises |
| `TestNoReleaseIsChosenPastAGenerationThatWasLost` | As strict. Two rows let old code follow a lost migration. A new row keeps it from refusing always |
| `TestAWaiverEndsNoPauseThatWasLost` | As strict: nothing is sent, so the pause stands. The added pause was a known issue |
| `TestThePreviousReleaseFindsNoAppInAnIntentForARaisedSite` | Stricter for a raised site, and it checks the other level too |
| `TestClustersSharePatchesOnlyThroughReleasesThatEachWasDeployed`, and six tests of sending ahead | As strict. They demanded that a site build a release that was never deployed to it. The quota and both bounds are checked. The count of 25 builds is gone, as a cost of the fix |
| `TestAFileReplacesOnlyWhatItCovers` | Stricter. One row had next week's plan make a paid link free today |
| `TestAPartialBackupReplacesOnlyOneThatHasNothingThatItLacks` | As strict. The plain name went against the manual of 3.0 |
| `TestWhatARemovalWouldDoInKubernetes` | As strict. It had a plain removal delete data |
| `TestPruneRemovesOnlyWhatItsDirectoryDropped` | Stricter: a refusal, and then the old demand with `--set` |
| `TestAMeterCountsOnlyWhatRoseInItsWindow` | As strict. Two rows had a rate of 0 where PromQL has none, or NaN |
| `TestAClusterClaimsNoLevelWhileAControllerHasYetToGoBack` | Stricter. It awaited `removed` while the upgrade still ran |
| `TestTheStandbyOfOneControllerKeepsWhatMayStartAndNoMore` | As strict. A revert may start the earlier release, which must go one deploy later |
| `TestAReplicaThatKeepsCrashingCostsTheKeepersNoMoreRecords` | Looser, as a cost of noticing younger images: four records in 20 minutes, where there were none. A record for each crash still fails it |
| `TestKnownBugADiskThatGoesBackByAMinuteIsNamed` | Stricter: it was half an hour, and six minutes must now be noticed |
| `TestCodeOnProbationKeepsItsModelWhenAThirdAppFailsTheNextCommit` | Stricter: it must now pass |
| `TestARestoreThatKeepsFailingSaysWhyAndWaitsForAPerson` | As strict. It left half a restore where `data adopt` would start on it |
| `TestARestoreOutlivesItsAgentAndHalfOfOneIsNeverServed` | The same demands, once the agent is back. `TestARestoreThatEndedWithNoAgentThereIsNotTakenForWhole` has the other order |
| The tests of PostgreSQL's return, of a full outbox, of the changelog's steps and of receivers' limits | Stricter: more is asked of each |
| Rigs and tables in `cluster`, `ground`, `contact`, `message`, `boxdir`, `forward` and `kubernetes` | They follow new signatures, or gain rows. No expectation changed |

## A further reading

Another reader checked those tightenings, `found_none` in the fault run, and the helper `isHeldUp`, and accepted each. These gaps remain:

- After a start on a full disk, `found_none` misses a loss that leaves the same oldest file.
- `surelyPurged` needs a look that shows the removal, so it misses a purge that arrives with the next deploy. Any skew of a controller's clock turns it off.
- No rule demands that secrets be suspended after a restore, or that this ends by itself.
