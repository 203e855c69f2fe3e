# Piles of waiting generations

**Problem.** Waiting is the normal state, and everything that waited was in play. With 800 releases waiting for a silent cluster a deploy
held up all reads for 381 ms, and the ground kept every release and patch: about 0.5 TB for one winter.

The ground cannot tell a cluster that hears nothing from one that hears everything and is not heard. The first wants one merged patch
when it returns. The second wants each small patch now, and may be running any of them. Every choice below has to serve both.

## What was tried, in order

Processor seconds of `lab sim` for the busiest cluster of `deep-ops` (590 deploys a day to 65 apps, 30 GB), on a loaded machine. In contact, a day takes 10.

| Design | Planned absence | Outage | Commit |
|---|---|---|---|
| Shelve superseded steps, fold long paths, plan every deploy | 25 a day over 10 days | 28 a day over 4 days | b256f8c |
| Also make patches late (14 days ahead), or in batches of four hours | Stopped after 9 minutes of a 30-day run | 25 a day over 10 days | d8ff4d9 |
| 7 days ahead, with batches in that week too | 8 a day over 30 days | The same | aa945d1 |

We expected bounding the pile to be enough. It made the planner cheap, and left the cost in the scheduler: a bounded pile is still 30 GB
of patches, booked again at each change of the shipment. Only not shipping it helped. In an outage the ground must go on shipping, and a
third of the time was the relays' walk over their unacknowledged pieces, which is the scheduler's matter.

## Choices

- **The ledger spills steps; a view alone would not do.** Filtering in the planner's demand needs no new format, but the pair's record is
  written whole at each deploy, and a rollback's refusal depends on which releases are kept, so it must be decided in the log.
- **One window of 32 for everything** was the first design, and was dropped before it ran. The busiest app gets 161 deploys a day, so about 80 are
  in flight on a healthy link, and the release that a cluster settles on would often have been deleted. Hence 256 in contact, and 16 when silent.
- **The quota does not shrink.** Shelved holdings become one nameless holding with the same sum, since an unheard cluster may have them all.
- **A fold is rare on purpose.** An unheard cluster is sent it for nothing. Folding every 16 versions of 1% would send six times the bytes, by
  arithmetic. It waits for 32 dead steps, or twice the release's size.
- **A batch may cost five hours.** At 12, an unheard cluster with two windows a day had a fifth of its releases a window late (mean 153 minutes).
  At 5, none is over 20 minutes late.
- **Urgency lapses after 14 days** once superseded. Most apps have one urgent deploy in a winter, and all would rank with the fix of the day.
- **Room is judged at submission, not at upload**, because an upload does not say how urgent it is. A refused upload is dropped at once. The first
  reserve was a tenth of the disk up to 8 GiB, which would have refused a 1 kB deploy on a laptop with 7 GB free. It now follows the largest release.
- **Reads take turns, and share rows and guesses.** With 300 watchers and 300 unbuilt patches on three cores, an urgent rollback took 0.4 s, against 0.3 s with none.
  The first version booked several guesses for one cluster, of which the scheduler took one, and `status` failed. Only real processes showed it.

## The same change to six apps

We blamed the intake's rest after a success. Without it the last app still took 37 s, for two other reasons.

- A patch of whole chunks did not name its target, so the six had one id, and the later ones were taken to have arrived with the first. It now ends with a frame that names it.
- One run in three still took 27 s. The test deploys an old release again. The ground took the youngest release that the cluster held for a safe base, and the
  cluster keeps the one last *deployed*. The patch arrived after its base had gone, and waited for the next report.

## Required, staged and held piles

These may all still run, so they stay. A deploy's work was first quadratic in them, and then linear: 27 ms of the leader's processor behind 100 required
generations, and 64 behind 800. Sending only the first 64 would make it constant, and cost a round trip for each 64, so we did not.

We had blamed the planner. A profile showed five causes of about equal size, and each needed its own mend.

| Cause | Mend |
|---|---|
| The pair's record was written whole | Older steps are stored in pages of 32, which a deploy leaves alone |
| Every waiting intent was read, encoded and posted again | The outbox posts only what is new, while the pair has merely grown |
| The quota built an intent for each step, twice for each deploy | One pass, remembered until the pair changes |
| Finding the rollback target read every staged, held or failed step in the history | The pair notes the last spilled step that could bear on it |
| Each deploy, and each patch built, planned, shipped and booked the whole pile | Behind 64, a deploy that cannot begin soon waits 4 s for each, unless that loses a window. Built patches are taken up together |

Allocations of the whole simulated fleet for one deploy, behind 100 and 800 required generations for a cluster that is away, went from 9,071 and 40,829 to 3,326 and 3,354.
Only real processes showed a sixth cause: the command line asks for a forecast before it uploads, and that booked the pile too.

Processor time of all three real replicas for one deploy to two clusters and its patch, in ms (`TestADeployBehindAPile`, one run at a load of 50):

| Pile | 100 waiting | 800 | After a restore | The restore's own work |
|---|---|---|---|---|
| Ordinary | 60 | 54 | 60 | 2.0 s |
| Required | 52 | 61 | 65 | 5.3 s |
| Staged | 50 | 60 | 64 | 4.9 s |
| Held | 54 | 55 | 58 | 5.9 s |

During the restores, `status` took at most 29 ms. What still grows is a few passes over the steps in memory, at about a microsecond a step on each replica, and
the turn of the planner that the test's last, urgent deploy forces. A failed generation now bars a rollback to the same release only while it is among the app's last 64 failures,
or the cluster keeps that release.

## Branching from a sent patch

After a rollback to a release that a merged patch skips, the cheapest path left 300 MB at the relay unused. A patch back from that one's target is now tried too.
On 24 draws, urgent p99 and mean lateness in minutes went from 409 and 33.3 to 361 and 32.4 on `ack-loss`, and from 306 and 25.9 to 306 and 26.2 on `day-small`.

## Presuming delivery to save time
576e6f5 presumed any piece delivered after a day's silence, to keep a pile out of each booking. The test of a winter then showed its price: after an
outage, 47 generations of a quiet app ran a window (12 hours) late, and so did 18 for a cluster that hears but is not heard. Sending presumed pieces
as spare copies for longer mended only the first. Lateness is the measure, so only a relay that is two thirds full presumes anything. [Outages](outages.md) has what was done in its place.
