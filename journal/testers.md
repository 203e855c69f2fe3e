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
| The last three | 4d697a6 | 3 | 2 |

A few finds repeat another tester's. Most took only plain use, and the fault run had passed on the commit where the first 54 were found. It draws faults, and few unusual orders of commands. No tester came back with nothing, so more are likely, above all in Kubernetes, in `apply --prune`, and after a restore.

The two fixes of 8d40d25 have had no tester. Those to links, slow disks and a relay's upgrade were mostly read, and not run.

## Leads that nobody has followed

- A data directory's copy of its tags is written off the loop, and may race a purge.
- A zip that is marked as made on Unix may still have names in a code page.
- No test shows that a node starts the watch for its own hang.
