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

Running `cluster`, `lab/draw` and `dtn/link` without the detector would save the most, and each of their tests has one goroutine. But parallel tests do show state that nodes share by mistake, so it stays.
