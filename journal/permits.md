# Nothing starts without a fresh permit

## The problem
A cluster must never start an older generation after a newer one, nor run a hook twice or late. The usual guard is a fence: each order
carries the leader's term, and an agent drops older ones. That stops a deposed leader. It does not stop an order that was valid when it
was sent and then waited in a frozen machine, nor an agent whose disk is old or empty and has forgotten its fence.

## Options
| Option | Result |
|---|---|
| Fence on term and index alone | Built as a mutation (every start goes ahead unasked). Four tests fail, among them the machine that freezes and wakes a generation later, and the machine with an old disk |
| The agent syncs each order before it acts | Not built. It puts an fsync before every start, blocks on a full disk, and still trusts a disk that can be old |
| Ask before each start | Chosen. The leader confirms with a quorum that it still leads. The permit is good for 2 s from the asking, by the agent's own monotonic clock |

The files are checked first and the permit is asked last, so only a fork lies between the permit and the start. A machine that freezes
inside that fork can still start late. Its successor generation cannot have run a hook meanwhile, because an open hook blocks it, and the
late instance is stopped when the machine is heard again.

A hook is tied in the log to one incarnation of one agent, which remembers in memory that it ran it. A restarted agent is another
incarnation and is never sent that hook. So the agent waits for its disk nowhere.

## What the checks catch
Each guard was removed in turn, and `go test ./internal/cluster` run.

| Removed | Caught by |
|---|---|
| The permit's lease | `TestAgentThatFreezesBeforeAHookNeverRunsItLate`, `TestAgentThatFreezesBeforeAStartWakesAGenerationLater` |
| The hook's incarnation | `TestHookOutlivesItsAgentButNotItsMachine`, `TestDrawnFaults` |
| Waiting for an open hook | `TestAgentThatFreezesBeforeAHookNeverRunsItLate` |
| Waiting for a whole release | `TestNewestWholeGenerationWinsAndTheRestAreRecorded` |
| The plea's nonce | `TestPowerCutWithOneControllerDeadForGood` |
| The quorum before a permit | `TestLeaderThatIsCutOffPermitsNothing` |
| The agent's fence | `TestAgentIgnoresADeposedLeadersOrders` |
| The record's revision | `TestDecisionFromAnOldRecordIsNotApplied` |
| Dropping old intents | `TestReplayedIntentDoesNothing` |

The last four tests were written because of this exercise. Three of those guards could go with no test failing, since permits or the
machines' own generations masked them, and the fourth was caught only by accident. The floor's ban on hooks is checked in two places, and
removing one changes nothing.

## Wrong guesses, found by drawn seeds
- *A machine may restart whatever it was last given.* It may have been given a generation and lost power before starting it, and that
  generation may have been displaced since. Only what really ran may be restarted.
- *Without a leader, old machines may restart the old release while a rollout is under way.* After a power cut that started generation 10
  behind 11, and a machine with an old disk went back. Refusing would leave most replicas down for the hours that a new epoch takes.
  Now the machine that got furthest tries its version, and the others follow if it is proven.
- *After a new epoch, lost replicas may be replaced if every machine is in reach and none knows a newer generation.* It passed thousands of
  seeds. Then the one machine that had run the newer generation was wiped, and was given the older one. The rule was taken out: an app behind
  its floor only restarts what it has.
- *A hook leaves no mark that matters.* With all controllers wiped just after a hook, nothing knew that its generation had begun.
  The hook now raises its machine's generation. That broke the rule that a machine at the settled number may restart what it has: one that
  died under the hook came back with the number and the old release. So the version is compared too.
- *Machines need remember only their version.* Wiped controllers then retried a broken release with nothing to turn back to, and stopped the
  healthy instances too. Machines now remember how each generation settled and what it left running, and are believed up to the
  ground's floor. When the only replica's machine was wiped as well, nobody knew, so the floor also names what the ground last saw running.
