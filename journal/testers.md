# What the testers found

Each tester was a model that had written none of the code, and was given the manual, the promises and the known bugs. A find counted once it repeated on unchanged programs, as real processes, and passed with its trigger left out. Each bug's file in [bugs/](bugs/) says who found it.

| Tester | Began at | Finds | Brought in by a fix |
|---|---|--:|--:|
| The core | 01b98e3 | 20 | |
| Clients and connectors | 01b98e3 | 19 | |
| The operator's tools | 01b98e3 | 15 | |
| The controller's fixes | 0cee1db | 12 | 3 |
| The ledger's and `apply`'s fixes | d150a20 | 9 | 1 |
| The runtimes' and links' fixes | 7de0ed1 | 7 | 3 |
| The next twelve fixes | e016d23 | 6 | 2 |
| The next, on clusters | 3c28994 | 9 | 3 |
| The next, on the ground | 3c28994 | 4 | 2 |
| The next | 9fad597 | 6 | 4 |
| The next three | 4d697a6 | 3 | 2 |
| The core, a second time | 36b6d56 | 17 | |
| Clients and connectors, a second time | 36b6d56 | 14 | 1 |
| The operator's tools, a second time | 36b6d56 | 7 | 1 |
| The ground's fixes | a4a3b69 | 7 | 4 |
| The controller's fixes | 422ef61 | 11 | 7 |
| The fixes to Kubernetes | 422ef61 | 10 | 6 |
| The agent's and other fixes | 422ef61 | 6 | 3 |
| The fix for agents on 7496711 | 7b9aa3c | 4 | 1 |
| The mends of those, but for the next two rows | 34ee671 | 8 | 8 |
| The mends to Kubernetes | After 3c55009 | 6 | 6 |
| The mend for agents on 7496711 | After f191fd8 | 3 | 1 |
| The last mends | 91b59d8 | 3, and a gap in the tests | 1 |

A few finds repeat another tester's. Most took only plain use, and the fault run had passed on the commit where the first 54 were found. It draws faults, and few unusual orders of commands. No tester came back with nothing, so more are likely, above all in Kubernetes, under `onFailure: hold`, in placement, and beside agents on 7496711. Of the 55 finds in the eight rows before the last, a fix had brought in 36.

The fixes to `import`, to the count of hangs and to a trial with no leader were at first only read, as were 0b9df64 and 618f6e5. All five have since been run on real processes, and their bugs' files have the results.

A lossy gateway had not delivered after 330 s at real speed, which was a lead. It costs only time: a gateway gives no word of a lost piece, so inventories must show it, and a contact that stays open brings one an hour. With every seventh bundle lost, two releases of 1 MB ran after 56 and 60 minutes of fleet time.

## Leads that nobody has followed

- A data directory's copy of its tags is written off the loop, and may race a purge.
- A zip that is marked as made on Unix may still have names in a code page.
- No test shows that a node starts the watch for its own hang.
- In a second upgrade from 7496711, twelve agents seemed to upgrade at once, despite `maxUnavailable: 1`.
- An agent that restarts just after `remove lodestar` goes back a minute later, while status already says `removed`.
- A claimed hook that waits for a needed app may start under a hold that the crew has set meanwhile.
- With no good release, a replaced replica that returns to a held failure may never be stopped.
- A directory with hard links gave another release than its copy, once.
- An agent whose disk hangs while its session stays up may hold up a rollout.
