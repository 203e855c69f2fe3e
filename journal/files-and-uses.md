# Files, and the apps that use them

## The problem
A model had two ways to a site. Inside each app's release, it crossed the link once for each app, and could not be rolled back by itself. In a volume that a job filled, it needed `--privileged`, and nothing judged or reverted it. [A commit as one change](one-change.md) had left this out, since fetching, retention, signatures and recovery all assume one release to an app.

## Who chooses the files of a version
| Option | Weighed |
|---|---|
| `apply` merges them into each user's release | Not built. Nothing else changes, but a shared model travels once for each user, and the console and the API have no such thing |
| The ground writes their hash into each user's intent | Not built. A new model would make a generation of every user, which runs its hook and needs its deployer's rights and its signer's key. A user's rollback would need a release that only another pair can ship or count |
| **The cluster binds each version, in `Spec.Used`** | To the ground, Files are an app, so patches, quota, waves, sending ahead, retention and carried media needed no line. `uses` is a need |

The binding is part of a version's ID, so placement replaces instances as it does for a restart. It must be in the keepers' value, since a permit is given with no leader and from one app's value. The first sketch was an overlay beside the versions, as the restart's number is. It had to follow `Good` and `Prior` as they change places. Instead the versions are recorded again, under a counter that begins with the epoch.

## Who is blamed
The first plan had new Files wait for every user, and a user of the same change begin as soon as the Files had. That made `uses` a second kind of need, in the ledger too. But a group already reverts a member that has succeeded. So Files ignore the users that change with them, and the only new rule is that code on one side of a change keeps the files of its side.

For the other users, the Files stay `rolling-out` until each is proven, so `wait` means something. A user's probation runs again on their behalf, with the same judge. When both are on probation the Files go first, since going back on them loses no code. That restarts the user's own probation with each model. Keeping the time served would let a leak of 20 minutes pass in the last 10.

## What the drawn seeds found
Four of the first 80 seeds of the new theme failed, for two causes:
- **A bad model that arrived after a loss of all disks passed unjudged.** No user had come back yet. Its user then had nothing good to return to. Files now wait for a user that the ground's floor names, and may go back to a release that must be sent again.
- **A user in a long rollout kept files that no disk had any more,** while the new ones waited for it. It now takes the new ones.

Reading those traces showed a third: Files wait for a stuck user, and the fix that `apply` sends for that user waits for the Files. Such a fix may now begin on them.

Five of the next 150 failed:
- **Files counted as good once their own group's user had merely begun.** After two commits in a row, of which the second failed, the oldest code was given the first commit's model, which nothing had ever run on. Files now stay on probation until that user has passed, so a successor inherits their fallback. The ground gives that fallback to a cluster that has lost its disks.
- **The crew's revert under its own hold started the old code on the model that it had last had** (three seeds). A hold now keeps back only files that are rolling out.
- One was the checker's, which expected a user on probation to fail for exits that had reverted its model.

Two of a further 120 showed that Files which had gone `--to last-good` settled at once after a loss, with no release. That intent names none, and only a rollout asked the ground for it, so their users stayed down.

A second reader found a case that had been seen on paper and wrongly accepted. A bad commit was followed at once by a bad model, which took the commit's model as its fallback, so the old code had nothing to run on. Such Files now wait for the verdict on the commit. They do not if the user's own next generation awaits them, and both then fall back to what came before the commit.

## On a machine
A bind mount for each process would need root. Each user gets a directory of hard links instead, read-only for everyone, inside one that only it can enter. The modes are rewritten because a container's user is not known when files are laid out, and some libraries save weights as 0600.

Files can be code, as a pickle is. Where privileged apps must be signed, unsigned Files would have been a way round that.

## Measured
On real processes and a very busy computer, two users had three replicas each, with `minHealthy: 1s`, behind a relay with 2 s of delay each way. 0.2% of the model changed.

| Model | From `deploy` until `wait` returned, three times |
|---|---|
| 1 MiB | 9.9, 11.2 and 11.3 s |
| 512 MiB in 8 files | 12.3, 14.9 and 16.1 s |

A machine then had 578 MiB laid out for both users, the spare model included. Without the links that is 2,053 MiB. The ledger saved two Files for 2,000 sites, with ten users on each, in 0.5 s (`BenchmarkTwoFilesWithTenUsersOnEverySite`).

With the relay dead, a model whose errors began after 20 minutes was reverted after 21, and its second wave stayed shut. In the fault run, all 83 starts under 193 faults had the whole model of their own commit.

## Not built
A job's failed run says nothing against its files. A forecast for Files ends at their arrival, and leaves out their users' rollouts. `overrides` cannot set `uses`: give a site another model by deploying another artifact there, under the same name.
