# Numbers for releases

The manual named releases by commit, 23 times for the first. Its upgrade steps were 91 unordered lines.

| Option | Verdict |
|---|---|
| 0.1, 0.2, 0.3 | The packages that are out are `0.20270107...`, so apt would take 0.3 for a downgrade |
| Dates | They say nothing of what may run beside what |
| **1.0, 2.0, 3.0: the number is the highest level** | It sorts above the old packages, and there is one number to learn. A test keeps the two equal |

The build's time and commit follow a `+`, so that a later commit is still an upgrade for apt.

The changelog's steps are not described by a test, but read by one: it types them at a fleet of 1.0, through 2.0, to this release, in 27 s. Two lines are stood in for: `packaging/build` by the program, and `apt install` by a restart from it. The package now goes on before the raise, not after, so that a replica which is wiped in between can read the ledger.
