# Going back, judged by every short history

## The problem

For three releases running, most wrong answers were in rollbacks, cancellations and reverts. Testers found 17 more in 4.0, and none needed over four commands. The drawn tests lacked the acts, and their judges had been taught the product's own answers: two listed histories demanded a wrong one.

## The search

`cluster/search_test.go` plays every history within some bounds on a real ledger, controller and agents. The model in `search_model_test.go` judges it, and [the manual](../docs/rollouts.md#which-release-runs) states that model. A refused command is not played, so each family must keep 97% of the histories that 4.0 accepts.

| Family | Histories that 4.0 accepts | Wrong in 4.0 | Accepted now | Wrong now |
|---|--:|--:|--:|--:|
| `deep` | 25,479 | 4,295 | 25,065 | 8 |
| `slow` | 25,681 | 6,482 | 25,681 | 26 |
| `pairs` | 9,851 | 3,708 | 9,851 | 18 |
| `hooks` | 708 | 183 | 708 | 0 |

`pairs` was last run whole before the fixes for partners that stay. The figures for 4.0 are by the first model, and most of them only fail to name what a return restored. The last whole run of `wide` had 62 wrong of 50,419, against 5,775 of 50,560. Those were returns to or from a hotfix on probation, and their simplest now pass.

The model was changed where it was silent or wrong. A deploy falls back past an undone release only as far as the one that the cluster remembers. An undoing that fails may leave the whole undone commit. And the model first took the cluster's word on whether a return has a probation, which hid [a bug](bugs/return-ends-a-probation.md) until a tester found it.

## The choices

| Question | Chosen | Not chosen |
|---|---|---|
| Where does a chosen return keep its target? | In the step's own origin and release, so that shipping, quota and rights need no new code. `Step.Certain` hides it from what operators are told | A field beside them. 4.0 could skip that, but some 60 readers would each need an accessor. The price is that targets wait for the ground's level 5 |
| What if a deploy supersedes a rollback? | It carries the marks, and the fallback changes as it begins | Making it wait. A mistaken rollback would then run its down-migration |
| What if the cluster has forgotten a good release that is newer than the ground's target? | The rollback fails | Taking the target, which was built first. A drawn history then started old code on the forgotten release's data |
| What served before a loss of disks? | The floor already shows that something later than the fallback succeeded | A new field in the answer |
| An undoing onto a group that has not passed? | It is a group too, in which only the returns' own failures count | Refusing it. Counting any failure of a member was tried first, and reverted one app for the failure that was being retried |

## The last causes, and three more families

The causes that the table leaves were [ended one by one](bugs/last-wrong-short-histories.md). The model became stricter for that: a deploy now falls back past undone releases to any good one whose release is still on the cluster.

| Family | Bounds | Histories | Wrong |
|---|---|--:|--:|
| `pairs` | Whole | 9,849 | 8. Three were mended after that run, and five end otherwise with late reports |
| `crew` | Whole | 4,173 | 0 |
| `waves` | Three commands and an event | 762 | 0 |
| `files` | Whole | 1,383 | 8. Seven follow a loss of all disks, and one ends otherwise with late reports |

`deep`, `slow` and `wide` were not played whole again, since two busy cores play 25 histories a second. Their shares pass, and so does each simplest history that was known to fail.

## What is left

- The search has no failure that is left in place before its end, and no jobs, and nothing arrives in mid-rollout. `way_back_test.go` draws jobs.
- It runs both ends as this program. Steps that 4.0 stored have ledger tests only.
- The histories that still go wrong are listed in `search_known_test.go`, and in the README.
