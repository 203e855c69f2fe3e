# An app's last words were lost if its log was slow

**Found by** a model, reading the runtimes' tests for what a stall would do to them. It was not seen in a run.

**Cause.** Once a command has ended, its shim gives the output's pipe two seconds, since a stranger may hold it open. A read after that deadline fails even if the pipe has bytes. So if one write to the log took two seconds, or the shim was not run for that long, whatever was still in the pipe was dropped.

**Fix.** After the deadline the shim reads the pipe once more, without waiting, and takes all that it can hold.

**Test.** `TestLastWordsAreKeptThoughTheirTimeHasPassed`. Without the last read, the log has 0 of 3,300 bytes.

**Cost.** None, unless the deadline passes. Then there is one more write to the log.
