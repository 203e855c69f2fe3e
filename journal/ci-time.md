# The time that the checks take

## The problem

`.ci/run` took 1,238 and 1,397 s on a 32-core machine that others were using. Its steps ran in turn, and `go test` ended with three packages running on a core or two each: `cluster` (640 s) had 559 tests
and none parallel, `lab/draw` took 673 s, and `lab/sim` 630 s. One test was most of the last, 68 s without the race detector, and could not be parallel because it counts the process's allocations.

## Changes

- Tests under virtual time are parallel, in seven packages. Each case of the allocation test runs in a process of its own, with the same limits.
- From 16 cores on, the steps run side by side. Those that only compute are niced, so that tests with real deadlines keep their processors. `smoke` waits for those tests.
- The Kubernetes tests run in thirds. `t.Parallel` would have started some twenty control planes at once.

Two runs then took 1,168 and 1,137 s, at loads of 100 to 350, so the aim of ten minutes is not shown. The tests with real processes ended at 633 s in the second, and the rest was niced work waiting for a
processor. A quiet run has yet to be timed.

## Not kept

| Tried | Result |
|---|---|
| `GOGC=600` | 32.5 against 34.3 processor seconds for one simulator test, at twice the memory |
| Looking for a hot spot under `-race` | It is the detector itself. `cluster` takes 37 s without it |

Running `cluster`, `lab/draw` and `dtn/link` without the detector would save the most, and each of their tests has one goroutine. But parallel tests do show state that nodes share by mistake, so it stayed until 4.0.

## 4.0: a sample under the detector

Runs had grown to 916 to 1,188 s, at loads of 200, and each saved seed added to that. The six packages that run under virtual time now run whole without the detector, and every eighth test runs with it, beside the one that plays sites on several goroutines. Without it they and the ledger's and status's tests took 20 processor minutes. The steps that can each fill the machine take turns on three quarters of it, where they ran side by side.

## Failures under a load of 200 to 600
- **A stray instance was killed with no stop signal.** Its grace began before the search of all processes, which by reading can outlast it; the test took 46 s. The grace now begins after the first search. No test forces so slow a search.
- **The manual's `lab sim` block ran out of its four minutes** twice under the race detector. It is six seconds of work without that.
- **A submission waited 4.1 s for a frozen leader,** against the test's 3 s, which is checked only without the race detector.
- **Not traced:** once, in `TestThisVersionMixesWithTheReleasedOneInEveryRole`, a healthy program on trial under 2.0's guard got SIGKILL. That guard sends it only after SIGTERM, and none was logged. Process ids were being reused quickly, so a kill by a stale id from another fleet on the machine is our guess. `Pdeathsig` was a second suspect: Linux sends it when the *thread* that forked ends, and Go ends a thread on which a locked goroutine returns. All three uses had that flaw, and now fork on a lasting thread (`procs.StartTethered`). It does not explain this kill, though: only the runtimes end threads, and a guard starts none.

## 4.1

CI took 1,835 s. The 500 seeds are only about 2,000 processor seconds, with no hot spot; they ended late because they yield to the tests with real processes. These changes were not timed apart:

- A test that waits by starting a program pauses for twice as long as that took, up to half a second. Each such test had kept a processor busy.
- `go test` no longer repeats `go vet`, and the older releases are built after their shared libraries.
- The open bugs' scripts run beside `smoke`, which mostly sleeps.
- Drawn searches stay out of the race detector's sample, and run whole without it. One fell into the sample as tests were added, and took 26 minutes.
- The tests of `replica` start at once. They had begun near the end, and run for minutes on an idle machine.
