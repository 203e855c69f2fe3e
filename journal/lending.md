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

## What failed
A late unit first got a second place only while no other unit waited for a first. Under a backlog that is never, and a test with a machine that took an hour took that hour.

A unit first went elsewhere only once it was late by its estimate. Where the controller is much faster than its machines, lending could then take three times as long as not lending. Now an idle controller repeats any unit that has been out for three seconds.
