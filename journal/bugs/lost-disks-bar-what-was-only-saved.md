# After a loss of all disks, a generation that was only saved counts as begun

**Found by** reading the limits, and shown on real processes by a tester. **It is still open.** An app stays down until a staged generation is due, and a deploy that never reached the site skips its hook.

**Cause.** The floor of the new epoch is the newest generation that had leave to begin.

## The staged generation

| | First history | Second history |
|---|---|---|
| Before the loss | Generation 2 waits for its time | The site is out of contact, and its clock is two weeks fast. Generation 2 runs |
| After it | Empty disks, and a right clock | The same, since the computers were installed afresh |
| Right action | Start generation 1 | Start nothing older than 2 |

The ground and the site hold the same bytes in both. Lowering the floor by the clocks was once built, and [taken back](../after-a-loss.md#floors), since Ordered must not rest on one. Two other designs were rejected on paper:

- Start the good release under the floor's number. Apps would see a generation two weeks before its time, and in the second history old code would still follow new.
- Have the ground save the good release and the staged one again, under new numbers. In the second history that is a rollback which nobody ordered, and the hook runs twice. An operator can do just that with `queue cancel` and `deploy --at`.

## The hook

In one history the relay is off, and the site loses its disks. In the other the relay hears the ground but is not heard: it delivers the deploy, the hook runs, and the site then loses its disks. The ground has sent the same datagrams and heard nothing. Only the relay knows, and relays are not trusted. Running the hook would break "at most once".

**Tests.** `suspected/app-returns-behind-a-staged-generation`, `suspected/hook-that-was-never-sent-is-run`.
