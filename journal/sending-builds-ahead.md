# Sending builds ahead

**Problem.** A release that misses its window waits hours for the next, although links are 70% idle and teams build long before they deploy. [A canary's release](sending-ahead.md) went ahead already, but two thirds of lateness belonged to deploys that no canary preceded.

## One mechanism
A pair has a list of prospects: the builds that operators named, and at most one canary's release. The planner gives each a lead, which a shipment lists by id and size, with no key. Relays and sites needed no change, so 3.1's serve.

The ledger keeps only the list, one record for each app. No other rule reads it, so a build cannot run or cause a refusal. A replica copies builds as best it can, apart from retention: they are in no backup, raise no alert, and go first when its disk fills.

## What the figures assume
They are simulated minutes with real costs. Leads have medians of 10 minutes for a quarter of apps, 3 hours for 45% and 18 hours for the rest, and 10 minutes for urgent deploys. The day's start cuts the median to 1.6 hours. A third of builds are never deployed. Each goes to every cluster that has its app. No contact time is added.

## Which base
No site may read a build that was not deployed to it, so no path passes through one. The first design therefore patched every build from what the cluster has. These are `day-small`, seeds 81001 to 81010, on which the choice was made. Release 3.1 has a mean of 29.2 there.

| Patches for waiting builds | Mean | Without seed 81001 | Link bytes |
|---|--:|--:|--:|
| Each from what the cluster has | 29.1 | 26.9 | 1.67 |
| And a deploy makes its own patch, if less of that would have to go | 27.3 | 24.9 | 1.68 |
| Each from the build before it, and the newest from what the cluster has too | 23.6 | 24.5 | 1.61 |
| Only from the build before it | 19.1 | 19.7 | 1.47 |
| **As the third, but with an allowance for each kind, and as the fourth once builds are seen to be deployed in order** | **22.8** | **19.5** | **1.54** |

A patch from the running release grows with each build, and loses its base as earlier builds are deployed. A follower is small and stays good, but serves only if its base is deployed first. The fourth row gives nothing to a team that builds each commit and deploys the last, which these draws lack and real pipelines do not. So the fifth was kept, at some cost in bytes.

Seed 81001 swings between 14 and 48 by itself. In the run that was traced, an urgent patch of 33 MB took a whole trunk window and so ran a window sooner, while dozens of routine pairs waited. Ten draws are good to about 0.1.

On seed 97001, with the first row: changing to a nearer base once one is deployed took 15.4 to 14.3, and saved 2% of bytes. Sending nothing to relays that have no contact with the cluster, or none before the next trunk window, changed nothing.

## Fresh draws
Each row is ten draws, against release 3.1 on the same ones. The gains include this release's other changes, such as faster decoding. No promise broke.

| Shape, and first seed | Mean in 3.1 | With builds sent ahead | Ratio | Target | Urgent p99 | Link bytes |
|---|--:|--:|--:|--:|--:|--:|
| `day-small`, 82001 | 18.6 | 14.9 | 0.80 | 0.7 | 123 to 13 | 1.60 |
| `storm`, 81001 | 25.3 | 20.5 | 0.81 | 0.7 | 268 to 345 | 1.34 |
| `rush`, 81001 | 30.7 | 26.2 | 0.85 | 0.7 | 355 to 344 | 1.45 |
| `eclipse`, 81001 | 77.6 | 64.9 | 0.84 | 1.05 | 306 to 2 | 1.47 |

**Three of the four miss their target,** and `day-small` passes the 1.5 that was allowed for bytes. `ack-loss` and `deep-ops` were not played. With no builds sent ahead, those draws of `day-small` give 19.9, or 1.07, with the same bytes. That is within the noise, and does not show that no shape is 5% worse.

The prototype reached 0.56 by letting a deploy pass through builds that were never deployed there. The mean is a few pairs that miss a window by hours, so one draw moves it by a tenth. The figures are from before the two fixes that end the list of mistakes.

## What still waits
- **Decoding** cannot begin before the key arrives. So a named build's patch that would take over 30 s to decode gets a lower effort, if the extra bytes arrive about as soon. On the one simulated draw that was compared it changed nothing. It was not timed on real programs.
- **Short leads.** A build that is made after the last window before its deploy gains nothing. Of the 47 pairs that were over 30 minutes late on seed 81004, 40 had a lead under 90 minutes, or no new build.
- **Skipped builds.** A cluster that is left out of one deploy cannot use the follower of that build.

## On real processes
`lab run` at speed 1: an app of 200 MB, a quarter of it new, behind a relay. The build was sent at 5 s, and an unused one at 20 s. The deploy came at 150 s. The next window opened at 180 s and held 2 MB of the 50 MB.

| | Instance started | After the window opened | Link bytes |
|---|--:|--:|--:|
| Sent ahead | 185.6 s | 5.6 s | 227 MB |
| Not | 362.3 s | 182 s, in the window after | 108 MB |

The least is the link's delay of 1 s, and a guessed 1 s for one pass over 200 MB to build and one to lay out. The rest was not divided. Each was run once, before followers existed, on a busy machine.

## Mistakes
- I first blamed seed 81001 on relays evicting what the ground believed them to have. A trace showed the urgent patch instead.
- Twice the size of a release of 50 bytes is less than a patch's header, so tiny apps were sent nothing.
- The simulator's check that no controller has an undeployed build, or its key, took a sixth of a run until it remembered its answers. It also assumed a pipeline in runs that tests build by hand, which broke them.
- A replica that does not lead learns what has arrived only from the cluster's next inventory, up to ten minutes later. That is left as it is.
- A build was never sent to a cluster that had its app, if another's first install was the smaller patch. The cheapest way was refused, and no other was tried.
- A patch that a deploy recalled was counted against the allowance which that deploy had just renewed.
