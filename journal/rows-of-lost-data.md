# The rows of lost data, order and quota that stay

What was done about each in the second stage of 4.1. Those that were mended have their files among [the bugs](bugs/README.md).

| Row | What was done | Result |
|---|---|---|
| An outbox's file once came home with other bytes (K7) | On real processes, out of contact, 12 files were taken by a site of three controllers, with 12 bits flipped in their stores of crates. One more file had a bit flipped in its folder while its agent was off | It would not show, in one run. All 12 came home right. Only the last had other bytes, which is what the fault run's entry had guessed, and which no node can tell from the app's own write |
| A restored ground passes a quota by a twentieth (K103) | Three designs were weighed, and none was built | See below |
| A deploy that was never sent skips its hook (K13) | The position that [a hook now carries](bugs/hook-runs-twice-after-a-copied-ticket.md) shows that a site has forgotten, and never that it has not | [The earlier measurement](one-way-back.md) stands |
| Two of three computers are put back (K11) | Nothing new. Its test shows that every disk is as after a power cut | The older generation starts with no link, so nothing that the ground sends can help |
| A file on NFS is cut short (K5); an image from just before a power cut (K95) | Nothing new | Each leaves the same disk as a sound history does |
| A replica starts empty after a restore with an old fleet file and a lost record | Read, and not run | Neither end then knows of the machine |

## The quota after a restore
- **Give the twentieth only to urgent work.** It is one line, and right. But it refuses every routine deploy to a silent site after a restore, even of one script, which the manual's steps make.
- **A small fixed allowance for routine work** would pass the case, and still pass the quota.
- **Save the deploy, and hold its bytes until the first report.** That keeps the quota, and refuses nothing. But a saved deploy may then have no room, which no status, forecast or command knows of today, and a site that only hears would never get it. This is the one to build.

## What two fixes cost, and why they stay
- **A job waits for a machine that had answered after the loss.** Only the leader of the time knows that it had. Recording `Run.Declared` once all have answered would mend it, but that also orders runs and decides whether a clock may be slow, so it needs a tester. The wait raises an alert, and the old bug ran a job twice at once.
- **A needed release loses its probation** after its successor is rolled back. The old bug took an app back from under one that stayed, even to code from before a migration.
