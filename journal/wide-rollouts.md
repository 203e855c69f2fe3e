# A rollout over thousands of machines

## The problem
Each machine's news brought a step, and each step planned the whole app again. A machine sends about five pieces of news in its turn, so the cost was the number of machines squared. The profile of 1,600 had 76% in `step`, two thirds of that in `place.Want`.

## Options
| Option | Verdict |
|---|---|
| A quicker `Want` | Not tried. It lowers the constant only |
| A `Want` that keeps its seats between steps | Not tried. Its inputs come from every app and machine, so each would need a rule for what it outdates |
| Let news gather for 20 µs a machine before a step | Kept. It mends an install, where all start together. One at a time, news never gathers |
| Follow the last plan for as long as it only takes turns | Kept, as `place.Round` |

A round is dropped by anything that called for a step before, but for a seated machine's good news. So there is no list of what outdates it to keep true. Its steps pass the same stages as any, with only the slots that have news, and its moves come from the same code.

## Figures
Processor milliseconds a machine, for `lab sim` to install an app on all, and upgrade it one at a time with `minHealthy: 10s`. They include the simulated agents. Each is one run, on three cores of a busy computer.

| | 200 | 1,600 | 5,000 |
|---|--:|--:|--:|
| Before | 3.2 | 19.6 | Not run |
| Rounds, and a rest between steps, which an install's round passed by | 1.6 | 5.7 | Not run |
| An install keeps its round | 1.3 | 1.9 | 4.4 |
| The keeper looks only at its roster, not at every machine | 1.1 | 1.6 | 3.6 |

Only apps on 32 machines or more are paced. With that set to two, all of the package's tests and 60 fresh seeds passed.

## What is left
The cost is not flat. A whole step is taken each minute, to notice the waits that have begun, and each report plans once. Both grow with the rollout's length times its width. A stateful app, a rollback that hurries, and an app that reserves resources on bounded machines have no rounds, and only the rest between steps.
