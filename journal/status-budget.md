# A budget for status and the logbook

**The problem.** On free links a real machine sent 11 to 23 kB a day, where the simulator said 213 bytes. Nearly all was the logbook's samples, which the simulator never took, and which had no budget. The aim was 3 kB for a machine with four apps.

A scenario's `samples: true` now has the simulator take them. Its gauge makes up the same series as the real one, to as many digits.

Simulated: one idle site with four apps on each machine, always in contact, for a day. The bytes are all that the site sent, with headers and acknowledgements. Each is one run.

| Bytes a day for a machine | 3 machines | 20 | 50 |
|---|--:|--:|--:|
| No samples at all | | 1,138 | |
| Minutes only near events, or when asked | | 6,432 | |
| And each hour, only the series that changed most | 17,691 | 3,838 | **2,369** |

The second row also had one deploy to all 20 machines, which the others did not.

On real processes, 20 such machines sent **2,860** bytes a day each. That is three hours of fleet time at 60 times the real clock, at which samples are still a minute apart, and by the controllers' own count. Their apps only slept. It was not run on the real clock.

## What each change does

- **Minutes stay at the site.** They were already a tier of their own. The ground asks with a span of time, in the message that asks for lost pages. One with `remoteWrite` keeps a span open three days ahead, so Prometheus gets what it did. A new leader knows of no span, says so in its first parcel, and is asked again.
- **That was not enough.** An hour's extremes take 10 bytes a series, and a machine with four apps has 16: 3.8 kB a day by themselves. So an hour has room for four series a node, and takes those that changed most. The rest merge into the next hour's, which loses no extreme.
- **Near events** has a budget too, or an app that crashes all day would send its minutes all day.
- **A first sample counts as near an event,** or a new site's plots would be empty for an hour.

## What is left

A site costs about 45 kB a day whatever its size. Half of that is there with no samples, and the rest is the hourly parcel and its 16 series. So a site of fewer than about 30 machines is over 3 kB for each. Sending a quiet site's page every few hours would save most of the second half, and leave `events` complete only to then. That was not built.

Events have no budget in bytes, only their limit of one a minute for each app. An app's own metrics come every hour, since its file asks for them.
