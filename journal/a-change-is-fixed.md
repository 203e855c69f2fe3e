# A change is fixed when it is saved

## The problem

When a group failed, the commit that mended it had to bring back the apps that were reverted. Reports are hours late, so 3.1 added those to the change once it heard. That gave rows 59, 85, 103 and 113: a second canary's report found the waves already moved, `wait --change` judged a list that grew, and a revoked token's stored grants were used.

## The rule

Until the ground has heard that a group has passed, a change to one member takes the others along as *repeats*, in the same transaction. The cluster decides what a repeat means. The stored grants, `AwaitsMending`, `MayMend` and `Difference.RevertedWith` are gone.

## Options

| Option | Verdict |
|---|---|
| `apply` adds the repeats from its files, as the design proposed | It would delete more, but `apply -f one.yaml`, API clients and clients of 3.1 would lose the mend. A file's secrets are sealed anew and a checkout's modes may differ, so the repeat would restart the app |
| The ledger adds them at the save | Chosen. It copies the release, the sealed spec and the signature, under the caller's present grants. It is no shorter than `resend.go` was |
| No repeat in later waves, whose gate follows the canary's repeat instead | Not built. An undo of the mend would take the app back on the canary alone |

## What the drawn test showed

`TestDrawnCommitsDoTheSameHoweverLateTheirReportsAre` plays two or three apps through three or four commits on a real controller, once for each set of reports that the ground may have missed. While it also compared every start and hook, the versions failed this many of 1,500 seeds:

| Version | Seeds | What was wrong |
|---|--:|---|
| A repeat is an ordinary member | 16 | An app that came only for want of a report joined two independent changes, and had a failed release tried again |
| It stands aside if its earlier partners have passed, and joins no others | 17 | It lost its ties to a partner that was known to have failed, and "no group" also meant "aside" |
| It keeps its ties, and `Aside` is a field | 5 | Three had a failed hook, which the ground left out if it knew. It now always lets the cluster decide. In two, a failed release was tried once more, with the same end |

The test now compares what runs in the end, and the wait's answer. It also demands that a repository whose files are all sound comes to run. With no repeats at all, the comparison alone failed 3 of its 60 seeds. The simulator's seeds draw one-app commits too; 21 of 162 such seeds had a repeat.

I first meant a repeat to leave a release alone that had failed by its own fault. But the ground cannot know that in time, and the commit that fixes a database must try again the app that failed on it. So the whole group is tried again, as Files that failed together already were. A hook that has failed is never repeated.

The design also dropped `Joined`, the earlier generations that a wait follows. An existing test showed a false success: a mended database settled, and was then reverted for an app in its first install, which no change repeats. `Joined` stays, without the generations that had failed first.

A shared case found that a repeat ended a pause which a restored ground had lost. A generation from before a restore is now repeated only once it has begun.

## What a tester found

Within ten minutes, five faults, all from treating a repeat as a deploy of its own:

| Fault | Fix |
|---|---|
| A pause, or a cancellation, stopped only the repeat, and the release ran under its first number | An order is for a deploy and all its repeats |
| The undoing of the change ran the unchanged app's hook, as a rollback | It runs none where the version stays |
| After a lost disk, the repeat failed for a hook that it would never have run | A floor is asked about the first generation's hook |
| A site of 3.1 took the repeat for its own fallback, so its group reverted without it | Below level 4, only a reported revert is repeated. The design had this for hooks alone |

## Cost

A generation for an unchanged app, while its group's verdict is unreported. On probation, that begins again. Below level 4, a mend that is saved before its failure is heard of needs a second `apply`.
