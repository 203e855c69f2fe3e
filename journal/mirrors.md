# Backups that follow the change

## The problem
A backup was always whole, needed an admin, and began again after any failure. It is one compressed stream, so after a change of 1 MB restic stored 232 MiB again.

## The form
| Option | Why not, or why |
|---|---|
| The chunk store's packs, as the design proposed | Opening a store writes to it. So `verify` could not run beside `--follow`, nor on a read-only snapshot. Not built |
| A chain of increments | It needs compacting, and one lost file ends the chain. Not built |
| **A file for each chunk** | Readers need no lock and no index, and deleting a damaged file mends it. It costs two syncs a chunk, which 64 writers share |

With 1 GB of releases, on four busy cores and in one run, the first update took 9.1 s and `verify` 2.8 s. After a change of 1 MB, an update took 0.43 s and restic 0.14 added 1.6 MiB. With no change it added 10 KiB. `TestWhatResticStoresOfAMirror` repeats that.

The ledger is copied whole whenever it has changed. That does not follow the change, and was not timed at 200,000 rows. Shipping the log would, but a mirror that had been away would then need both forms.

## Who is expected to back up
An alert after any backup would wake everyone who makes one a week, and nothing could end it. So a token with the role is the statement that backups are due, and holds the time of its last. The client says when one is whole, since the ground cannot see the mirror's disk.

An entry in the audit log changes the ledger, so auditing each update would have an idle ground copied for ever. Mirroring is audited, and noted as whole, once an hour.

## A ground that knows less than its mirror
After a fire someone may found an empty ground, or restore last month's file, while the timer still runs. So a mirror takes only a later state of the same history. After any restore or vouching a person must give the old ledger up.

## A mirror that has lost a file
One missing chunk kept the ledger and every other release from being restored. Going on by default was turned down: a store that is merely not mounted would then fill the replica with a ledger and no releases. So `restore` still refuses, and names `--partial`, which reads the mirror twice.

A follower took its directories' times after its own writes, and so never saw a deletion that fell among them. Looking at every chunk again after each update would cost a `stat` for each. It now lists the directories if their times have changed, counts the files that it has seen, and copies again before it reports success.
