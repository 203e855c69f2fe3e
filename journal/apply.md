# Applying a directory

**Problem.** A fleet's wanted state lived in shell history. A pipeline could not simply repeat `deploy`: each run made a generation, ran the hook
and, with secrets, restarted the app.

## Where to compare
| Option | Why not |
|---|---|
| A trial for each app, reading its `changes` | 2,000 forecasts and requests, and a trial needs the release's chunks counted |
| The client reads what is wanted, and compares | It cannot compare secrets, unless the ground hands out something to test guesses against |
| Comparing inside the ledger's rule | A log entry for each unchanged app, on every commit |

So the ground compares, as a read, a hundred apps a request, and for each cluster apart. A cluster that is added to the targets then restarts nothing elsewhere.
The deploy that follows carries `ifGeneration`, so two pipelines cannot both save it. None of the three was built or timed.

Sealing is random, so each secret also gets a MAC under a key derived from the ground's exchange key, which no rotation changes. A plain hash would let a backup's reader guess passwords.

The first draft compared releases alone, and was wrong twice. An image's release is its inflated form, which is dear to make and depends on the quota.
A registry's image is pulled for the architectures that a cluster has reported, so its release changes after the first report, with no change to any file.
A generation now keeps what each release was made from: the archive's release as given, or the image's digest.

## Figures
Three ground replicas on loopback, two clusters, one secret for each app, on 32 shared cores at a load of 60 to 160. Wall times are noisy.

| 2,000 apps, each with its own artifact | First apply | Unchanged, three runs | The client's processor time | Pinned to two busy cores |
|---|---|---|---|---|
| A directory with one script | 97 s | 1.0 to 1.2 s | 0.7 s | 0.9 s |
| A tar.gz of one of 143 Debian programs; 489 MB, and 1.1 GB unpacked | 359 s | 2.7 to 3.6 s | 8.8 s | 11.9 s |

The time was that of unpacking the artifacts, at about 130 MB a second on each core, and it missed the 10 s asked for.

| To spare the unpacking | Why not |
|---|---|
| A cache by size and time of change | It can call a changed file unchanged, and a fresh checkout has new times |
| A cache on the client, by the archive's hash | Never wrong, but a pipeline starts without it |
| The archive's hash among a generation's sources | An archive that is packed again with the same files makes no generation, so its new hash would never be kept |
| **The app's claim keeps the release of each archive, by the archive's hash** | |

Only the last was built. Every byte is still read. The file is hashed again after unpacking, in case it changed meanwhile. Only an app's own claim is believed,
since whoever may write it may deploy that app anyway.

2,000 tar.gz files of 100 Debian programs, 440 MB and 1.07 GB unpacked. The client and all three replicas were pinned to two cores, each with a spinning process,
on a machine at a load of about 100. Three runs each.

| | Wall | The client's processor time |
|---|---|---|
| Unpacking each | 13.3 to 13.7 s | 7.1 s |
| Hashing each | 3.7 to 4.0 s | 0.9 s; 1.6 s without SHA instructions |
| The same as directories, which are read as before | 5.5 to 5.7 s | 2.0 s |

A first series, with the replicas at a low priority, gave 15, 7 to 9 and 8 to 16 s. Archives that a pipeline packs afresh with new times gain nothing.

## What may be pruned
The danger is a directory that merely lacks the other apps: another team's, a subdirectory, a scratch copy.

| The set is | Fails when |
|---|---|
| All that was ever applied | Two repositories share a ground |
| The directory's path | A pipeline checks out in a new place each time; or two check out at `/workspace` |
| A name that the user must give | The plain command does nothing useful |
| That of the files already applied under the same relative paths | A copy holds only some of them |
| **The path, unless a name is given; elsewhere, a refusal that asks for the name** | Two repositories with a file in common check out in one place, and give no name |

The fourth was built first, and testers broke each rule on files that it was given: a commit that deletes a file looks just like a directory that never had it. Where the last errs otherwise, it prunes too little.
An app whose recorded file still exists is never pruned, so no rule for skipping other programs' YAML can remove anything.

A claim is its own command, apart from the generation, because adopting an app, moving its file or changing its selector may change no cluster.

## A rollback is undone
`apply` could leave alone a cluster that was rolled back by hand. Then the repository would silently stop being the truth. It deploys, and says that it undid a rollback.

## `--release`
The proposer turns it into ordinary releases before the log, so the ledger gained no rule, and the release is measured and inspected against the new spec.
The version comes with the release. Taken from the file, it would have put the new version's name on the old files.
