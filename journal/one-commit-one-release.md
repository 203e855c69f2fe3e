# One commit, one release

`artifact: .` shipped `.git`, with the pipeline's login, and each clone was a new release. A clone under umask 002 ran a one-off job again. The fix itself had to rerun nothing that 25c844c had applied. None of this was timed.

## Modes
| Option | Verdict |
|---|---|
| Every file is 0644 or 0755 | Breaks a key or a `.pgpass` that the pipeline made 0600, and changes the id of archives |
| Ask git for its modes | Needs git, and says nothing of built files |
| Only refuse, naming the modes | Two runners with different umasks could never share a pipeline |
| **In a checkout, undo the umask that `.git` itself shows** | Under 022 nothing changes. A mode that the umask does not explain stays |

Under umask 077, a chosen 0600 cannot be told from the rest, and becomes 0644. The release's directory is closed to other users either way.

## What is stored already
My first plan was for the client to offer the old id too. That serves only the very same directory: a fresh clone has another `.git`. So where only the release differs, the ground reads the wanted manifest, drops version control's files, and hashes it under six umasks.
That also covers tars and copies that have no `.git` to show that they are checkouts. It costs up to seven hashes of a manifest for each real change, off the loop. The client's old id stays for what the ground cannot work out: inflated images, and mixed modes under a strict umask.

## A cluster that has gone
Treating every empty selection as "remove everywhere" would let a misspelt label, with `--prune`, remove an app from the fleet. So it passes only if the app exists and its set does not know the file under other targets. A retired name is told from a misspelt one by the ledger's history.

## An interrupted apply
Claims were written once, at the end. Claiming before the deploy does nothing, since a claim holds only clusters where the app is wanted. Claiming after each leaves a gap. So the deploy carries its claim, and one transaction saves both.
