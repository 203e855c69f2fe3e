# A stand-in for 2,000 sites

## The problem
The simulator charges protocol logic no time, so it cannot show a ground that stalls. A real fleet of 2,000 sites and 50,000 machines does not fit on one computer. The goals for a wide fleet are nearly all about the ground's own time, so `lodestar lab ground` keeps the ground real and plays everything else.

## The design
- **The three replicas are real processes.** One more process plays every relay and cluster. Each is a real store-and-forward node with its own keys and socket, and a store in memory.
- **A cluster has no machines.** It runs a generation once the intent and all its pieces have arrived, and reports a second later. Releases are 2 kB. So links, builders and failed rollouts are not measured.
- **The fleet is awkward on purpose.** One site in five has no contact, so its work waits. One window in ten is with another relay, so no relay's sites can be planned alone. A few apps and sites get most releases, which come whether or not earlier ones were answered.
- **A site that is out of contact does not run.** A node answers whoever it hears, whatever the plan says, and at first such sites took their work.
- **A probe times urgent work.** One app on the ground's own neighbour is rolled back at different moments of each release to all. A notice that this site has is one that the ground has put on the wire.
- **Every answer is checked** against what was saved, what the site did, and that reader's row before.

## Against the goals
[The figures](earlier-figures.md#a-ground-with-2000-sites) are from one run with 20 apps on each site. The goals were set for 100, so **none is shown to be met at full size.**

| Goal | At a fifth of the rows |
|---|---|
| An urgent rollback during a release to all: saved in 250 ms, on the wire in 500 ms | Missed. One sample of each two met it; the other did not, alone or in waves |
| Saving in 250 ms at p99 | Missed, though the median is far below it |
| Saving a release to all in 1 s | Missed in every timed phase |
| A release to all shown in 10 s | Met by one sample, and narrowly missed by the other |
| A plan of 500,000 contacts in 3 s, with no election | No election, and 43 ms over |
| 2 kB for one changed contact | Met, but for a fleet's first change |
| The first screen in 200 kB and 1 s | Met |
| A rollback 2 s after the leader dies | Met |
| Five times the day's mean rate for half an hour; 3,000 sites | Not run. The steady phase lasted 30 s |

The slow rollbacks fit [a release to all being decided in one turn](splitting-the-loop.md), but they were not profiled. Release 2.0 was not run against the stand-in.

## The next wall
We expected the first install of 100 apps to take two or three minutes. It was stopped after 474 s, with 52 apps shown. Twenty apps take under 3 s each, and these took about 9 s each, with more than four times the memory. So the cost of a pair seems to grow with the pairs that are under way or already there. The replicas used 4.8 of their 24 cores, which points to one loop. [The cause was found later](full-size-ground.md), and was another. That run was on a slightly earlier build than the run with 20 apps.

## What the work for scale cost in lateness
[Pooled over fresh draws](earlier-figures.md#lateness) at equal costs, `rush` and `storm` are within 3.5% of release 2.0 in the published columns. The p99 of bulk releases in `storm` rose from 818 to 904 minutes. Urgent releases in `day-small` are 6% later, so the same 60 draws were played on four builds between the two releases, oldest first:

| Build | Urgent p99 | Urgent mean | Mean of all |
|---|--:|--:|--:|
| 7d2481f | 291 | 8.3 | 20.0 |
| 7e7854a7 | 291 | 8.1 | 19.0 |
| 2e55000e | 306 | 8.0 | 18.8 |
| 382a49f6 | 310 | 8.7 | 19.7 |

The means scatter by 6% or more with no trend. The step in the p99 came between the second and third builds, along with planning in slices. It is not traced.
