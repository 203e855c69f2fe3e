# Deciding quota inside the state machine

## The problem
A deploy over quota must be refused when it is submitted, and two that each fit alone must not both pass. So the decision has to
be a command in the log. But the state machine cannot read manifests: a replica may not have the release yet, and every replica
must decide alike. And what it knows of the cluster is hours old.

## Options
| Option | Outcome |
|---|---|
| Check before proposing | Two replicas can each pass one of a racing pair. Not built |
| Keep chunk lists in the ledger, and count the exact union | A 4 GB release has some 60,000 hashes, or 2 MB of log. Not built |
| Count every release whole | Ten small upgrades in flight would cost ten archives, and the scenarios promise four. Not built |
| The proposer measures, and the ledger keeps an upper bound | Chosen |

The proposer measures the release's size, and what it adds to the newest release of each target. The ledger keeps those two
numbers for each release that a cluster may hold. When one in the middle is dropped, its addition passes to the next, capped at
that release's size; the sum stays an upper bound on the union. If the base changed between measuring and committing, the whole
size counts. Every error is towards refusing.

## The cap of four copies
Scattered edits make most chunks of a version new, so we expected the sum to pass four archives and refuse deploys that the
scenarios call valid. The share is therefore capped at four times the largest release, which is what a cluster holds at once.

That guess was wrong for every workload tried. With the cap lifted at 7255b07, `lab sim` refused nothing in `day-small`, `chaos` or
`ack-loss`, and a few commits later none of 150 drawn seeds failed: a quota covers all of a cluster's apps, and few are busy at
once. The cap stays because it makes "four archives are enough" true by construction, for a cluster with one app too.

## What is given up
- Chunks that two apps share count twice.
- Superseding a release that never left the ground frees nothing until the next report. The ledger does not know what a link has
  sent, and telling it would put a log write before every first transmission.
- Many required generations in flight are still charged four copies, although the cluster keeps each until it has run.

## Piles of required deploys
25c844c charged one more copy for each required generation that waits, which mended the last point above, and was then said to refuse valid
deploys under faults. Twenty draws each of `chaos`, `rush`, `storm` and `day-small` showed no refusal, and neither did eight of `chaos` with four
apps and a tenth of the deploys required. One app did: 30 required changes of 10% for a silent cluster, under four archives and twice the
changes, were refused at the 20th.

Each release on its way counted twice, once for room to receive it. With the cap of four copies lifted, nothing bounded that room. It is now at
most three copies, so a share is at most four archives and the chunks that were added. All 30 fit. Below level 3 the old sum stands.
A first idea, to charge each waiting release only for its distance from the one before, was dropped unbuilt: a return to an older release has no such bound.

The simulator also counted a whole archive whenever the replica that was asked had lost the base, where the real depot asks its peers for the
manifest. That is mended. Scattered edits can renew more than twice their size in chunks. Such a pile is still refused, since the cluster does store it.
