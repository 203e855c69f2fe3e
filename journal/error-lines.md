# Error lines that come unasked

A healthy app that misbehaved cost a round trip for the last 32 KiB of its log, which might not hold the error.

## Where lines are matched

| Option | Verdict |
|---|---|
| In the shim, as they are printed | Misses nothing, but a new pattern needs a restart, and the shim needs a way to the agent |
| In the agent, from the log's files | Chosen. It reads each minute, and at each start and end. The files are masked already, so no pattern can test a guess at a secret. An app that prints over 4 MiB a minute can outrun it, which is told |

`logs --since` needs times, and logs had none. A time before each line would change what users and 3.1 read. So a file beside the log has eight bytes for each second in which the app printed.

## What went wrong on the way

- A file was known by its inode and first second. A test that rotated twice in a second got the same inode again. Each file now has a random number.
- Seed 305 turned a service into a job and back. The place in the service's log was forgotten meanwhile, and 124 lines were counted twice. Old places are now kept.
- The fault run showed one line twice after a power cut. The place was in the agent's store and the event in the recorder's, which is synced apart. Both are now in the recorder's.
- Dropping a byte that is not UTF-8 would join what lay on both sides, unmasked. It becomes `?`.

## The budget

Equal fixed shares need the number of apps, and waste most of the budget. One bucket for all lets the noisiest empty it. So an app may spend while it has spent less than all have left, as in a switch's shared buffer: one alone gets half, and a newcomer always finds room. In `TestANoisyAppTakesHalfTheBudgetWhoeverLeadsAndHidesNothing`, 1.5 MB of lines in a day cost under 41 KiB, and all of a quiet app's lines and all exits arrive.

A new leader reads what was spent from its shelf. The budget for the minutes around events did not, and the fault run counted 81 kB in 2.8 hours under kills, where a day has 32. It now does.

Lines have their own room in the four other places where events compete: an app's allowance, a machine's queue, a leader's full disk, and an answer. They share the events' pages, so on a link that carries less than the budget they can delay older events. A leader that dies loses its count of unsent lines, for up to an hour.
