# Replacing a controller with no round trip

## The problem
Two controllers can now go on alone ([keepers.md](keepers.md)), but a second death would still stop rollouts until somebody installed a computer.

## Options
| Option | Verdict |
|---|---|
| Five voters | They bear two deaths with no replacement, but every commit and every release is on five disks, and the ground's group would need the same code |
| Raft's own change of members | It needs a leader, which is what is missing after two deaths. And the rule for old disks, which reads both peers, would have to know which two |
| Any machine becomes a controller | The radio hands datagrams to a fixed list of addresses, a controller needs the quota's disk, and the cluster's keys would reach a computer that runs apps |
| Named standbys that take one of three places | Chosen |

The keepers' value says which controller holds each of the three places. A thin layer over the LAN renames peers by place, so Raft, custody and the depot are unchanged:
to them a standby is a replica that has come back empty, which they already bear. The process starts again to take or leave a place, so nothing is switched while it runs.

Two controllers have a session by place only while they hold the same voters. Without that, one replica could take the old holder for a place while another took the new, and both could lead in one term.

## Who holds the keys
Controllers and standbys, from their installation. Handing the keys to a standby only when it is named was considered. It protects nothing: a stolen standby has a certificate
of the site, and could have itself named. And it would fail when it is needed most, with the last controller gone too.

## When all three voters are gone
At first standbys did not take over: one that was merely cut off would take a place, be replaced as silent, and take it again. Now each keeper's answer says whether it has a voter in reach,
and standbys take over only if none has. They first drop the silent keepers. Without that, their own restart left a cluster of three machines waiting for the ground in 20 runs of 20.

## Measured
Simulated, with three voters, two standbys and no ground; 20 seeds each, on three and on six machines. The time is from a deploy, just after the last fault, to its hook.

| Controllers dead for good | Median | Longest |
|---|---|---|
| One | 0.3 s | 1.9 s |
| One, then a power cut | 0.5 s | 0.5 s |
| Two or three, ten minutes apart | 1.8 s | 1.9 s |
| Two, ten minutes apart, then a power cut | 0.5 s | 0.5 s |
| Two at once | 306 s | 306 s |
| Three at once | 313 s | 313 s |

We tried to measure five voters by raising the count of replicas. That build went on with three of five dead, since the rule for old disks is written for three, so its figures mean nothing.
By reasoning, five would win only the row of two at once, and would stop for good at the third death. After a power cut with one dead they need a new epoch, where a standby needs none.

## Not built
A standby holds no app's releases until it takes a place.
