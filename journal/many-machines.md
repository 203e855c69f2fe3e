# Real processes against the simulator

**Problem.** The scheduler was tuned in a simulator that models patches, disks and links. Its figures count only if real processes agree.

They do. `deep-ops` on 197 machines gave the same routine p99 as the simulator, and a mean 2.4 minutes higher ([figures](../docs/real-runs.md)).
We expected the ground's single event loop to fall behind at 100 times real time. Its leader used about one core, and the slowest save
took 3.5 wall seconds. On fresh draws of `day-small` real runs beat the simulator (means of 16, 35 and 15 against 25, 40 and 23, at an
earlier commit), and on `day-small` itself (17.0 against 24.7). We did not trace why. Real links carried 9% fewer bytes there, so the
simulator's model of patch sizes is the first suspect.

## What went wrong
- We meant to divide sizes by 10. Each machine had 24 GB free, so we divided by 20. Even so, a ground replica had used 11 GB before the first op.
- A run of one 1 GB release onto 190 machines never began: copying files to the hosts outlasted the start time that we had given them. That figure exists only from one process with limited uplinks.
- With 991 hosts, every cluster was shown settled by about 2.3 hours of fleet time, but the hosts took over three further wall minutes to end. Each waits for all the others, which is probably quadratic. Not fixed.
- In that run, three of 8,000 preinstalled instances restarted before time zero. The lab records all such events at zero, and both checkers then report two clusters as nearly down:

      {"ev": "start", "t": 0, "id": "site-01/31/1", "cluster": "site-01", "machine": 31, ...}
      {"ev": "stop", "t": 0, "id": "site-01/31/1"}
      {"ev": "start", "t": 0, "id": "site-01/31/2", "cluster": "site-01", "machine": 31, ...}

  All 200 machines of each have a start at zero. We left the record as it is. The hosts' logs were not kept, so the cause of the restarts is unknown.
- Its "power loss" was SIGKILL, since cutting a host's power would have taken that host's record too. Real power loss was tested on eight machines ([custody-by-state.md](custody-by-state.md)).

## The next limits
A ground replica's disk, and the time to replace many replicas one at a time. For lateness, link capacity: see [scheduling.md](scheduling.md).
