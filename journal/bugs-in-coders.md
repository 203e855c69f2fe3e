# When a coder has a bug

The ground opens whatever users deploy: archives, compressed streams, disk images, executables. Those readers are about 12,000 lines of index arithmetic. A build is taken up by whichever replica leads, so one file that made a reader panic would have ended all three replicas in turn, and again at each restart.

| Option | Verdict |
|---|---|
| Trust the fuzzers | Not enough. They have found no panic, but a few minutes on each reader proves little |
| Build in a child process | Not built. It would also contain a fatal error, but the budgets of memory and the chunk store are shared within the process |
| Turn a runtime error into a failed build, on every goroutine that runs a coder | Chosen. A failed difference already falls back to whole chunks, and a patch that fails on a cluster is already rejected and replaced |

The fuzz tests accept only the errors of malformed input, so a panic that has become an error still fails them.

Go's fuzzer spent most of its time shrinking each new input, since the seeds are whole files: some targets stood at no executions a second for minutes. `-fuzzminimizetime=1x` made that thousands.
