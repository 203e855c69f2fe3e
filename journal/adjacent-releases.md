# Only adjacent releases meet

## The problem
25c844c could run beside 7496711 in every role. The ledger kept both releases' rules, with proposer checks to make up for the older ones.
Keepers presumed on machines that had none, and intents were veiled or withheld. Eight known issues needed such a mixture, and a third level would have multiplied it.

## What was done
The code for a *running* 7496711 went: 1,188 lines out and 405 in, and of tests 1,587 out and 398 in. What it *stored* still opens.

| Question | Options | Choice |
|---|---|---|
| A restored backup has lost a raise, and would send in the clear | Keep `withhold.go`; raise at open; always encrypt | Always encrypt. Every program that can be met decrypts at any level, with keys that it always had. Raising at open would send out a restored ground's old charter |
| Replicas stopped at different places in 7496711's log, and apply the rest by new rules | Send the leader's whole key space through the log; copy from whichever has applied most; compare, and copy if unlike | The last. The first command carries the leader's digest, and a replica that differs marks itself and takes an ordinary whole copy. Copying from a peer that does not lead could drop committed entries |
| How a rule changes without `Raised()` | Named flags; a table of functions; an interface | An interface with two empty types. Flags are `Raised()` renamed, and a table makes an initialisation cycle. The old bodies sit in `previous.go`, and a test keeps `level.Third` out of other files |
| Where an early upgrade is stopped | At `deploy`; in the candidate | The candidate, since the ground that takes the deploy is still the old program |

If the replica that leads had itself fallen behind, it applies those last commands by the new rules, and may refuse one that was accepted. So the manual has the replicas checked first.

## Wrong guesses
- The candidate first went by the level that its judge had noted. A wiped agent on 25c844c looks for no level above 2, so at level 3 it noted level 1, and never upgraded again. We added the agent's own note. A rehearsal then showed that a standby notes no level at all. Only voters, relays and the ground check now, by the charter, since the others try a program after the voters.
- The remedy was a full paragraph. The old judge cuts a note short, and the command to run was what it lost.

## What is left
A relay may keep 7496711's package, so patch format 1 is still made for its upgrade, and `dtn` still tests level 2. Such a relay cannot give up a program that dies before it has read its configuration.
`Pair.Shipped` was to go, and stays in `previous.go`: 25c844c never converted the steps that it serves, and a replica beside that one must not.
