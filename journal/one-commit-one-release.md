# One commit, one release

`artifact: .` shipped `.git`, with the pipeline's login, and each clone was a new release. A clone under umask 002 ran a one-off job again. The fix itself had to rerun nothing that 25c844c had applied. None of this was timed.

## Modes
| Option | Verdict |
|---|---|
| Every file is 0644 or 0755 | Breaks a key or a `.pgpass` that the pipeline made 0600, and changes the id of archives |
| Ask git for its modes | Needs git, and says nothing of built files |
| Only refuse, naming the modes | Two runners with different umasks could never share a pipeline |
| **In a checkout, undo the umask that `.git` itself shows** | Under 022 nothing changes. A mode that the umask does not explain stays |

### Umask 077
There a chosen 0600 looks like the rest, and at first became 0644, which 25c844c had kept private. These options were reasoned through, and only the last was built.

| Option | Verdict |
|---|---|
| Never undo 077 | A submodule or a built file of another umask makes a mixed tree, which the ground cannot match, so a job runs again |
| Open the tracked files, and keep the others | Any built file makes such a mixed tree |
| Refuse | Stops a pipeline that 25c844c served |
| **Undo 077 only if git tracks every file that this opens** | Otherwise the whole tree keeps 077, which the ground matches under any umask. Without git's answer, nothing is opened |

A committed file that is then made 0600 under 077 still becomes 0644: that `chmod` changes no mode.

The index does not settle a file that is pulled under a stricter umask. It has 0644 both for that and for a committed key that was made 0640 or 0600, so going by it would open the key. Its ctime tells them apart only until `git status` refreshes it.

### A pull under a stricter umask
Earlier attempts looked for the difference in git's index, and the bug's test stood a `chmod` in for the pull, which nothing could tell from a chosen mode. A real pull leaves two other signs. These options were reasoned through, and the last was built.

| Option | Verdict |
|---|---|
| Compare without the bits of group and others | `chmod 600 key` would never be deployed by `apply`, and the ground would need the offered manifest |
| The file's ctime equals its mtime, so nobody has run `chmod` | Times move in ticks of 4 ms, or of a second. `git pull && chmod 600 key` would open the key now and then |
| Git's objects, refs, index or HEAD show that umask | One pull under 077 would open a key that was made 0600 a year before |
| **Both signs, and only what is committed and unmodified** | Each covers the other's gap. A checkout that never saw the umask opens nothing, whatever the timing |

Git is asked only if some untouched file has such a mode. `cp -a` and `chown -R` move every ctime, so a mixed checkout that is then copied keeps its modes, as before. So does an untracked file that is built under the stricter umask: it may be a key. I first asked for "committed" only under 077, and a tester showed four ways in which a key of 0640 was then opened, such as a rotation in place, which makes the two times equal again. The test now runs `git clone` and `git pull` under 16 pairs of umasks.

## What is stored already
My first plan was for the client to offer the old id too. That serves only the very same directory: a fresh clone has another `.git`. So where only the release differs, the ground reads the wanted manifest, drops version control's files, and hashes it under six umasks.
That also covers tars and copies that have no `.git` to show that they are checkouts. It costs up to seven hashes of a manifest for each real change, off the loop. The client's old id stays for what the ground cannot work out: inflated images, and mixed modes under a strict umask.

## A cluster that has gone
Treating every empty selection as "remove everywhere" would let a misspelt label, with `--prune`, remove an app from the fleet. So it passes only if the app exists and its set does not know the file under other targets. A retired name is told from a misspelt one by the ledger's history.

## An interrupted apply
Claims were written once, at the end. Claiming before the deploy does nothing, since a claim holds only clusters where the app is wanted. Claiming after each leaves a gap. So the deploy carries its claim, and one transaction saves both.
