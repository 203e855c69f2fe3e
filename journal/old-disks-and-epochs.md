# Old disks and new epochs

**Problem.** Stock Raft loses committed entries when a member returns with an old disk. The rule against that (read both peers, copy the
best log to its end, spend the vote) had passed a search of a small model. It needed real code, and a way out when a peer is gone for good.

## The checks can fail
Each row is one deliberate break, run against the package's tests. "Random" is how many of 100 schedules of 40 overlapping faults failed (`-seeds 100`, at 7724284).

| Break | Random | Also caught by |
|---|---|---|
| Acknowledge without fsync | 95 | `TestCrashAtEveryStep` |
| Trust any disk that is not empty | Raft panics, "tocommit out of range" | `TestOldDiskCannotOutvoteASavedCommand` |
| Read one peer, not both | 15 | the same, and `TestCrashAtEveryStep` |
| Copy only to the commit index | 11 | `TestOldDiskKeepsItsUnusedAcknowledgements` |
| Do not spend the vote | 0 | `TestForgottenVoteIsNotCastAgain` |
| Go on with two empty disks | 0 | `TestEmptyDisksNeverStartAGroup` |
| A returning member is not recorded by the others | 0 | `TestReformOutlivesADeadMember` |
| A barrier that asks nobody | 92 | `TestAnyReplicaWritesAndReads` |
| A copy that is not of one moment | 0 | `TestLogIsCompactedAndALaggardGetsACopy` |

Two of these passed every test at first. A double vote needs a candidate that holds a vote but has not yet won, because a winner's first
entry is copied and then outranks the rival; the test now holds it there with a full disk. A smeared copy was hidden because the test's
commands could be replayed harmlessly; they now append.

## How a new epoch begins

| Option | Verdict |
|---|---|
| One survivor runs alone | Rejected: "saved" would mean one disk, and two survivors that cannot see each other would both run |
| Raft's own membership changes | Rejected: they need the quorum that is missing |
| Any two stop their logs; the lower index copies the better log and appends the epoch's entry | Chosen. Two of three have left the old group, so it is fenced |

Raft always has three voters. Beside it, each disk lists who may have voted in the epoch, and a start reads those. The third member
may vote only once both others have stored its name. Without that list, a cluster with one dead controller would need a round trip to the
ground after every restart of another.

## What random schedules found
Five reforms at drawn moments among 40 faults, checking that no epoch ever has two histories. Every failure that was traced involved a lost disk as well.

| Version | Failures | Cause |
|---|---|---|
| A request waits until a second replica appears (13117e8) | 34 of 5,000 | A replica that missed the epoch began it again, with one that had been wiped since |
| A request lives only as long as the sessions that it found | a panic within 10,000 | An old copy of the founder's disk listed only itself, and so read nobody |
| The founder names a partner from the start | 11 of 20,000 | A wiped replica followed a founding that had been abandoned for another |
| No partner; a founding that two have not agreed on is joined only by its witnesses, or after reading both peers | 2 of 20,000 | Two epochs in a row with different pairs, and the common member forgot the second |
| A disk that is not of the epoch always reads both peers (9098c70) | 0 of 20,000, then 7 of 50,000 | An abandoned founding came back and displaced a working group. In one of the three that were traced, the check was at fault: it filed a new epoch's inherited entries under the old one |
| A founding that two have not agreed on counts as an empty disk | over 10 of 50,000 | Its holder discarded the only copy of an entry |
| ...unless it holds more than it would copy | over 10 of 50,000 | Between two rival foundings, the third replica joined one and then the other |
| It stays with the first, and a rival that has had a leader is preferred | 0 of 50,000 | |

Stopping at 20,000 clean seeds would have left a loss of saved commands in place. Without reforms, 10,000 schedules are linearizable.

That version still had a hole. If A and B ran one epoch, B and C a later one, and B's disk went back to within the first, nothing on A's or
B's disk showed that there had been a second. They resumed the first, and what they saved was discarded when C returned. We first wrote this
down as a limit, since it needs five things at once. That was wrong: it loses saved intents, and closing it costs only time. Now every start
reads both peers, whatever its epoch's list says, and `TestAnOldDiskCannotReviveAnEarlierEpoch` holds it there. The price is the one above:
with one replica dead for good, each restart needs a new epoch. On 400 drawn fleets it changed no verdict.

An interrupted founding uses up its epoch number, and the caller must ask for another. Two drawn fleets in the simulator met this.

## An answer that had gone stale
A controller that was split from the other two pleaded alone, and kept the answer until a second was adrift. We had reasoned that it had had no leader since its plea. But the
other two had: hours later, with one of them dead and the other wiped, the old floor was used and a hook ran twice. An answer now counts only while some peer has been adrift and in
session ever since the plea, for then no majority can have acted. The price is a round trip more when the second controller comes late.

## A vouch that outlived the survivor
In seed 1004418 a backup was restored on one replica, which lost power 1 ms after the vouch. The wish had reached the two empty ones. They began the epoch
between them, and the restored replica later discarded everything to join them. The ground refuses a vouch when only empty disks are in reach, but checked that only at the call.
The random schedules had missed it, because they allow a reform to lose entries once a disk is lost.

The wish now carries the rank of the best log in reach at the call, and nobody founds from less. The group waits for that replica, and for another vouch.
