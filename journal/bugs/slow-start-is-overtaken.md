# A newer generation's hook began before an older instance

**Showed** [in a fault run](../checks-of-4.0.md#two-further-runs). After a blackout each fork took 0.9 s, and a hook that was ordered 0.6 s after an instance began 0.27 s before it.

**Cause.** Permits were given in order, but a permit is used some time later: after directories, mounts, a change of the data's owner and two forks. The same could happen between two machines.

| Option | Verdict |
|---|---|
| The runtime makes one app's starts in order | It mends one machine only, and processes and containers are two runtimes |
| The shim refuses a permit that is over two seconds old | A machine that is always that slow would start nothing, and the hook would still have to wait those seconds out |
| Ask for the permit once all but the fork is done | The secrets come with the permit, and the data must not change hands without one |
| **The controller gives no newer permit while an older start is on its way** | Built. It is one wait, and no rule about which release runs |

The controller notes each permit that it gives. The agent reports `Starting` until the runtime has seen the command begin, which also tells a new leader.

**Cost.** One more message on the LAN for each start. A deploy waits only if an older generation is starting just then, and for no longer than that takes.

**What is left.** The wait ends after 30 s, or when the machine is out of reach, since a start that hangs on a dead mount must not keep its own fix away. That is the limit of a machine that freezes. Beside an agent of 3.1, the wait ends when that has taken its permit. The simulator's starts take no time, so no seed tries this.

**Tests.** `TestNothingNewerBeginsBeforeAStartThatIsSlow`, `TestANewLeaderWaitsForASlowStartToo` and `TestAStartThatHangsHoldsNothingUpForLong`.
