# Restoring a replica

## The problem

After the crew retired a database's machine, the replica started empty on another. The examples' PostgreSQL did not start at all, since only a new generation's hook runs `initdb`. So it took a contact, a deploy and a dump loaded by hand, although the site had the dump all along.

## Who decides

| Option | Result |
|---|---|
| A kind of hook, claimed by the leader | Rejected on paper. A hook runs at most once, and a restore must run until it has worked. It would need a leader, and a record for each replica that a loss of the keepers would take |
| The app's own start script, given the file at every start | Each start would fetch gigabytes, and each app would have to tell half a load from a whole one |
| The agent, with the permits that it asks for anyway | Chosen. Only it can see that the directory is empty. The controller adds the newest crate to each permit |

The only new stored state is one tag beside the data. A permit lasts two seconds and a fetch may take minutes, so each step spends one permit and asks again. That was meant to keep Ordered. It also means that the directory is inspected again between the fetch and the command, so a disk that is mounted meanwhile is found and not written over.

## What counts as no data

My first rule was "no files". A command that loads into a host volume leaves none, and would have put the old dump over live data at every start. The rule is now that nothing has run there, or that files which were there have all gone. The second holds only for an app with no writable volume.

Rule C has lost data wait for a person, and the key is for sites where nobody answers for hours. The line is drawn at the tags:

| The home has | Likely cause | Choice |
|---|---|---|
| Neither tags nor files | A new disk | Restore, and raise `data-lost`. With no copy, wait as before |
| Tags, and no directory | A disk that is not mounted | Wait. A restored database would take writes, and fork from the real one |

## Half a restore

| Option for what a failed try leaves | Result |
|---|---|
| Run the command on it again | Every script would begin with `rm -rf`, even on a disk that was mounted since |
| Delete it | A person may have been mending it by hand |
| Set it aside | Chosen. Each try may leave a database's worth, so there are three |

The runtime syncs the data before it tells of a success, so the example loads with `fsync=off`. My first version called `syncfs`, and tests that had taken 24 s took 200 s on a busier machine. With 1 GB of others' writes pending, 1,000 files took 6.1, 4.1 and 0.4 s that way, and 0.2 s each time by 32 calls of `fsync` at once.

A hook and an instance can both be waiting. With one shared rest, the instance's permit would have come first every time and starved the hook. Only the one that is next asks for permits now.

## A misspelt box

A warning at submission would be wrong for the usual first commit, where the backup job needs the database and so comes after it. The cluster says in status that the box has no file. That also catches a backup job which has never worked.

`restore` lets one app read another's files, so the deployer must be a viewer of both.

## Checks, and time

| Check | Result |
|---|---|
| From `site retire` to the replica's start, with `cp` as the command, on a busy machine | 0.40, 0.35 and 0.34 s for 1 MB; 13.6 and 9.1 s for 1 GB |
| 600 seeds, bent towards stateful apps, retirements and new disks, with a restore wherever it could go | None broke a rule of restores |
| The fault run, 13 retirements and emptied disks in each of two runs | Each came back on the last dump |
| A third run, between those | The replica had not written a new dump within two minutes. That build still called `syncfs`, and a power cut of its machine took 80 s. The host's disk was also under the outbox's reserve. The same seed passed without either |
