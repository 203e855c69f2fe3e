# Machines decode for their controllers

## The problem
The strong coder takes about 14 processor seconds for each MB of patch. Three controllers of two cores decode 0.4 MB/s, and a window brings up to 1.25. Beside them stand tens of machines that are mostly idle.

## What is lent
| Option | Verdict |
|---|---|
| A whole patch | Not built. The machine would need the key, the bases and room for both, and one patch would still have one computer |
| A unit, with its sources | Chosen. It is a function from bytes to bytes, so the machine keeps nothing. A unit crosses a LAN in a tenth of the time that it takes to decode |
| A lane of a unit | Not built. Each lane needs the whole source, scanned, and the tables that follow need all lanes |

A unit is lent only if its estimate is over twice its crossing. So those of the swift coder never are. Opening and closing archives stays on the controller.

## Checking
| Option | Verdict |
|---|---|
| The release's hash, and another pass without those machines if that is wrong | Chosen. It needs no new format, and costs nothing while machines are right. A wrong one costs one more pass, once a day. Each unit's hash in the good pass names it |
| Two machines for each unit | Not built. It doubles the work, and a site may have one |
| A checksum of each slow unit, in format 4 | Added. A wrong machine then costs one unit, and not a pass, which takes minutes if it leaves no machine. It is 4 bytes, on units of 1 kB or more. The pass remains for the rest, and for a machine that forges one |

A patch is called bad only after a pass in which no machine had a part.

## Who may see what
Only the leader knows the machines' labels, and all three controllers apply. So the controller names the labels that each release needs, and asks machines for theirs before it sends a byte. A first install may draw on another app's release, so each unit lists its bases.

## Sparing the apps
A thread with a low priority keeps its P, and the goroutines of a unit's lanes would not inherit that priority. So a decoder is a process, at niceness 19, and the first to be killed for memory. It watches its own processor time, which tells of a busy machine in two seconds, where a deadline would take as long as the unit. Niceness counts only within a control group, so beside apps in groups of their own it can have one group's share.

## Figures
A fine-tune of 200 MB of weights, 109 MB in 24 units. The controller's side had one core, and so had each of three machines, over plain HTTP on loopback. Four cores could take 3.9 s.

| | Seconds | The controller's processor seconds |
|---|--:|--:|
| Alone | 17.9, 16.0 | 15.7, 15.9 |
| With three idle machines | 5.5, 5.6 | 5.5, 5.5 |
| With three whose apps want the whole core | 16.8 | 16.5 |

The controller is the limit: it decoded six units, and handled the other 18. The busy apps kept 97% of their cores over 14 s. In a whole fleet of real processes, an agent was frozen as it began a unit. That unit was on another machine 3.2 s later.

Simulated mean lateness, in minutes, on seeds 97001 to 97012 of `ack-loss`, and 97001 and 97002 of `deep-ops`. Machines have two cores, as controllers do.

| | `ack-loss` | `deep-ops` |
|---|--:|--:|
| Nominal costs | 35.0 | |
| Real costs, no lending | 44.0 | |
| Lending, if a program could be split as a tree is | 40.1 | |
| Lending, with a changed program as one unit | 41.3 | |
| The same, with eight patches at once in place of three | 41.4 | |
| Applying takes no time | 38.6 | |
| Later, with other work merged: nominal; real | 36.2; 42.1 | 17.7; 21.0 |

So real costs add 16 to 19%, where the aim was 15. On `ack-loss`, 10 of those points remain when applying is free. About 3 more are changed programs, each of which is one unit on one computer. The next step is to lend a unit's lanes, or to have the ground make smaller units for a site that lends.

## What failed
A late unit first got a second place only while no other unit waited for a first. Under a backlog that is never, and a test with a machine that took an hour took that hour.

A unit first went elsewhere only once it was late by its estimate. Where the controller is much faster than its machines, lending could then take three times as long as not lending. Now an idle controller repeats any unit that has been out for three seconds.
