# One way back from a loss

## The problem

The ground has one answer to an epoch request, and four functions each took a part of it: `declared`, `givenUpBounds`, `resolveDoubt` and `appLog.NewEpoch`. Each new field had to be added to all four, and seldom was.

We first wrote `TestAfterAnyLossASiteKnowsAllThatTheGroundKnew`. It draws a history for each of nine kinds of loss, and compares the leader's value with the answer. On the old functions six kinds failed:

| Loss | What the site lacked after the answer |
|---|---|
| Put back from images, with three controllers or one | The calendar, the bound on served requests, and any `data-lost` |
| An override on old disks, or by an old standby | The calendar, and the bound on requests |
| A declaration that finds one old disk | That the crew had reverted what that disk runs |
| The ground knows no roster | The calendar, and the newest crates |

Only the `data-lost` was a known issue.

## The choice

`site.told` takes the whole answer. Its one parameter says what must be assumed of work that was sent and never reported: nothing yet, that its hooks and requests may have run, or that it may also have begun.

Two things stay outside it.

- **Controls, after a doubt.** The site may have changed them since, so `missed.go` weighs them one by one.
- **The log's copy of the floors,** where nobody knows a roster. No keepers can record anything then, and the controller that was answered may die before its first asking. Deleting `appLog.NewEpoch` would also make 4.0 and 3.1 apply one entry differently.

## What is unknown is said

- **Data.** A site that went back raises `data-lost` for each app that it, or the ground, knows as stateful. The image may be older than the app, so only the answer can name it. If only a controller's disk went back, the alert is needless; nothing on the site can tell.
- **Outcomes.** A generation that was passed over is `unknown` if it was saved before the last sign of a loss. That was only the epoch request; now it is also the first report that shows one.
- **Runs.** An override's date may come from a slow clock. The bound on the lost keepers' runs is now the earlier of this controller's first sight of the doubt, and the answer's time. Using the answer's time alone would skip a run that fell due between a takeover and the answer, on a right clock too. Using the first sight at every restart would skip a night's job for as long as a site that is switched off at night awaits the ground. So the bound holds only until the job's first run under the override.

## What it did not end

Seed 77000968 still calls a generation superseded that ran. A lone computer ran it for three minutes, and was put back before any report left. Neither its disk nor the ground has a trace of that, so it is the limit of a site that is put back untold. Calling every passed generation `unknown` would end it, and make the word useless.

## An older program's answer

From level 4, a program below its site's level is answered with its upgrade alone. The upgraded program must then find out that it has no floors.

The prototype kept `Floored`, the last declaration that 4.0 had made, and barred apps while a later one stood. That cannot tell a part of an answer from the whole one that 3.1 had at level 3, so a site that had ever lost its disks would stop its apps at the raise. Setting `Floored` while the site is below level 4 fails too: a wiped site believes its package's charter until a newer one arrives. And an older program can also close a doubt, which is no declaration.

So the answer marks itself. It has a floor under a name that no app can have, and every release stores each floor that it is given, by each of its ways back. The upgraded program finds that floor, bars its other apps, and asks once the upgrade is at rest. That costs one more round trip.

An answer for an older program names no change of the controls. With the real change and no holds, the site would later take the holds for ones that it had lifted.

## Three more that the answer can end

- **An image in which the site awaited the ground** has no position for a receipt to contradict, and no alert was raised (seed 52000080). The proposal was to notice an answered request that comes again, but a nonce is never stored, so none does. A lone controller now stores its first nonce, and names it in each request. If that disk has had an epoch reported, and asks from below it, the answer says that it went back.
- **A window after a loss.** Any app below its floor passed its window, even with every instance still serving. Now only one with no healthy instance does. Keeping the window for that one too would leave an uncrewed site's app down for up to a week, for a generation that may already have run there. That part is now a stated limit, and seed 41900589 shows it.
- **A takeover under a fast clock** wrote off the times up to the one that it read, unless another clock seconded the right time. The answer's time now bounds that too: 24 runs in four hours, where there were 19. With `--start-anyway` a run is made under the fast clock before any answer, so that part stays a known issue.

**Not done: the hook of a deploy that was never sent.** A mark that is committed before the first hand-off would not pass the case. Its link opens, and takes the intent, half a minute before the wiped site asks. The proof needs the time of that hand-off and the age of each keeper's session, and belongs in the keepers' model first.

We then measured what each design could save. A build of f032825f printed when each intent was first signed for a link, when each site drew its request's nonce, and which unreported generations each answer barred. Of 300 seeds from 73100001, 107 barred some:

| The generation was first sent | Barred | What could free it |
|---|--:|---|
| Before the site began to ask | 423 | Nothing: it may have run |
| After that, and before the ground heard | 201 | The request's age, against the age of the hand-off. A ground that was paused reads the second as too short, and the hook could then run twice |
| Never | 81 | A mark, with no clock |

So the mark frees one in nine, and not the case on real processes, which is of the second kind. Kept in the leader's memory, it is lost with each leader. Committed, it puts one more write before every delivery, 40,000 of them in a release to all, and a new rule among those about which release runs. The miss is on the safe side: by default the deploy fails with an unknown hook, and deploying again runs it. We kept the row.

## Fresh seeds

With all of this, two of the 500 seeds from 84700000 fail. Both fail on 3.1 too, and are saved as known issues.

- **84700054.** The declaration came at 53,403 s. Two apps that had settled began again at 59,334 s, after the next report had shown that they were forgotten. The answer could bring their intents, and save that round trip.
- **84700431.** A lone computer went back from generation 6 to 3, with 7 staged for 40 days, so nothing may begin. The restored ground then shows no row, it seems because every report is below what it had shown before. Nobody has confirmed that in the code.

## A held app on a reinstalled site

On real processes, with a package of 3.1 and a hold on one app, that app was still unknown to the site half an hour after its upgrade. Its intent had been dropped, so that its hold could not stop the upgrade half way, and the ground had not sent it again. Now the intent is kept, and its holds are set aside until the answer, as during any doubt. `TestAHeldAppsIntentIsKeptWhileTheUpgradeFinishes` shows it.

## A run under a clock that was a little fast

With `--start-anyway`, a clock 50 minutes fast and a run every ten, the site made 19 runs in the next four hours. Its one early run counted for the whole hour before it, and the last run's date kept every earlier time from being due. A run now covers no time from before the override, which `givenUpAt` guards and can take back. While the last run lies ahead, `Covered` alone says which times have had theirs. Each of the 24 times now has one run, the early one included. The old test wanted 24 more, which would have repeated that one.

Not taken: believing a seconded clock over any run that lies ahead. A clock two minutes fast would then run a daily job twice.

## What the ground says of a site that was put back

- **84700431** was as guessed: every report was below `ShownBefore`. Showing it would break Honest, and the restored ground has nothing else to show, so the row stays unknown. But nothing said that the app was down. `app-missing` now does, with the site's own note. The seed's checker accepts an unknown row only with that alert.
- **`data-lost` under 3.1.** The ground now raises it from `cluster-went-back` for each stateful app, whatever the site's program, and a round trip sooner. The site still names the apps that a restored ground has lost.
- **77000968** is now a limit. The generation began and the disk was put back with no report between, so every disk and message is the same as if it had never begun.
