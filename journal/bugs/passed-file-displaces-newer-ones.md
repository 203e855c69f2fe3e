# A dump that had been too large displaced the newer ones

**Found by** a user's report: `reported/dump-that-was-too-large-displaces-no-newer-one`.

**Cause.** Each crate was put after its machine's last one, so that a clock which leaps reorders nothing. That is only right of a file that came after that crate. One that was too large, open, unreadable or hidden came before, and passed for the newest: `keep` deleted the others, and a restore loaded it.

**Fix.** A file gets its order when a later one passes it, and the agent stores that. Dating it by its age alone was rejected: a computer that boots in 1970 and sets its clock afterwards would lose its newest dump to `keep`. Only the oldest files are dated so, if they are too large or open when an agent starts, since 3.1 kept no such record. The first version of that put such a file before all that waited, so that a large dump which came while the agent was down lost to an older one; a tester found it.

**Tests.** `TestAFileThatLaterOnesHavePassedStaysBeforeThem`, `TestAFileThatWasPassedWithNoRecordIsDatedByItsAge`.
