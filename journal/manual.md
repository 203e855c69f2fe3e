# A manual that teaches

## The problem
The manual had grown to 40,200 words on 33 pages, one for each part of the system, and much of it in table rows. Each feature had added its own page or table. Tried from the top, it stated everything and taught little: to roll out with a canary you needed three pages, and no page but one had commands that you could type in order. Its only test checked that commands and flags existed.

An earlier attempt edited it page by page, mended eight false statements, and ended 415 words longer. Nobody deletes a true sentence while its page stands.

## What was chosen
New chapters, written from nothing in the order of a user's tasks. Each old page was then read against them, and each fact that was left went to one place:

| Kind of fact | Where it went |
|---|---|
| One command's limits and fine points, the plan's grammar, the kinds of alert, the scenario's files | `cli/help/*.txt`, which `--help` prints |
| One key's fine points | Its description in the JSON schema, which editors show |
| How to use the API's operations | The OpenAPI document's description |
| Timers and thresholds that no user sets | The comment at the constant |
| Long tables of measurements | [measurements.md](measurements.md) |

So the words did not all vanish: help now has about 6,400, and the schemas about 1,700. They are read one command at a time, by someone who has that question.

## The tests
Every `sh` block is typed into a shell beside a running lab, and the `text` block after it is compared with what was printed. A block that needs root, a second computer or an outside service is marked `untested`.

- **One lab for all pages**, and not one each: a lab is 16 processes under the race detector. Each page uses its own apps, so it can be run alone.
- **A second cluster, 3 seconds away.** A round trip to Mars takes 9 s at speed 300, and one to the Moon well under one. Only the first chapter and the waves go to Mars.
- **Shown lines must appear in order, and need not be all.** Times, hashes and ages are masked. Whole outputs, regenerated by a flag, would have put every column of every table in the manual.
- **Every app that is meant to fail has a health check.** At speed 300, `minHealthy` is 33 ms, so on a busy computer a script that exits at once can live long enough to be proven.

The first run found three mistakes in pages that had just been written: a comma in JSON, a message that wraps, and a hold on an app that the same page had purged.

Long help in each command's Go file was considered. Paragraphs with quotes and tables read badly in string literals, so they are text files, and a test finds one that no command shows.

## The second pass: riddles
The limit of 20,000 words had made sentences lose their nouns, and dropping the limit did not bring them back. Three forms did:

- **A rule with exceptions became a table.** Writing out the one for a rollout that gives way, against `Controller.yields`, found two mistakes in the prose: a stall is 15 minutes *more than* `minHealthy`, and a required generation that is reverting does give way.
- **The limits of the promises** each begin with what may happen, and are grouped by the fault that it takes. None was dropped or softened.
- **The changelog** is grouped by who is affected. Its section for 3.0 went from 4,000 words to 2,700. Every breaking change stayed, and three that stood under Added joined them. The fixes of both releases were merged into families, and [their own lines](single-fixes.md) moved here.

The map of the code lacked about a third of the packages. Tests in `rules` now keep it, the links and the journal's indexes whole. Generating the map from package comments was considered, but `go list` already gives that, and a map is of use for its grouping.

`duplicates` lists 996 pairs, nearly all imports, struct fields and tests' set-up. Without those there are 89 of five lines or more, and five that match to the letter. Three of those open a file and ask its size. One, a look-up of a key, was merged. `deadcode` found only what tests or the API's users call, but it takes exported methods for live. Counting names found two of those that nothing called.

## Why the block of `lab.md` ran out of time
The test's `lodestar` is the test binary, so the simulator ran under the race detector. Processor seconds, one run each, on a busy machine:

| Command | Plain | Under the race detector |
|---|--:|--:|
| `lab sim smoke`, and `lab score` | 1.2 | 10.5 |
| `lab sim --draw 2` | 7.3 | 61 |

So the block needed nearly a third of a core throughout its four minutes, beside the page's own fleet and all other tests. Seed 2 is nine tenths of the draws: it now gives bearers to every relay and cluster, and plays 547,000 callbacks. Seeds 1 to 24 range from 38,000 to 812,000, and a seed draws anew whenever the generator changes.

The first guess was one hot spot. The profile is flat: links 25%, the checks of the board 15%, the upgraders' polls 10%.

| Option | Verdict |
|---|---|
| Speed up the largest part | It gains a quarter at most |
| Name cheap seeds on the page | They stay cheap until the next change to the generator |
| Build a plain program for this page | It removes the factor of eight, but with a cold cache compiles everything again, beside tests with real deadlines |
| Keep the sweep away from any real deadline | Chosen |

The page now shows a sweep of the size that people use, untested. `TestDrawnSeedsKeepThePromises` already played seeds 1 to 8 under the race detector, and `TestASweepCountsItsSeedsAndTheirFaults` checks the command and what it prints. Neither has a deadline. The page's last block still plays one seed twice, so its cost too follows the generator. The whole page now takes 26 s under the race detector.

## The third pass: 72,000 words to 55,000
With 4.0's features the manual had 72,000 words, and a glossary of 87 terms. Most fixes had added their case to a page, so a rule and its rarest exception had the same weight. Commit 04c390cd has that text. Each page was written again, and each sentence of the old one was one of these:

| Kind | Example | What became of it |
|---|---|---|
| A task, a rule, or a limit that a user can meet | A group has up to 32 apps | Kept, once |
| Said elsewhere too | The limits of `fetch`, the plan's grammar and the rules of `--prune` were all in `--help` as well | Cut |
| A fix, told as a rule | "A rollout keeps its old port from other apps until it has succeeded" | Cut. It is what a user expects anyway, and its test keeps it true |
| The inside of a feature | Which patches a replica checks for a builder; the thresholds of overload | Cut. The feature's entry here, or the comment at the constant, has it |
| What differs below level 4 | A chart may not set one of the app's variables | Said only in the changelog, since it ends with the upgrade |
| A figure of an earlier release, or a stopped run | 2.0 against 3.0 | [Moved here](earlier-figures.md) |
| A field that 3.0 skips | A floor's `Attended` | [Moved here](fields-of-level-3.md) |

The first cut lost a limit that a case from outside looked for: the Linux that an agent without root needs. So every sentence of the old pages with a number that its new page lacked was listed and read, and about 25 went back. The promises and their limits lost nothing. The glossary kept the 35 words that more than one feature uses. A word of one feature is defined on its page, and the internal ones in the map of the code.

**The first fleet.** A fleet of ships needed the page on installing, with its relay and plan, and three more. The new page has bearers and tickets alone. Three orders were tried on loopback, once each, from the deploy until two sites had run it in waves:

| Order | Seconds | Verdict |
|---|--:|---|
| `init` writes the ground and the sites, and each directory is copied | 3.3 | Later sites would need other steps than the first |
| `init` writes both, and the sites join by ticket | 33, and the two trials | A site that `init` wrote may have run before, so it asks the ground first, after 30 s |
| `init` writes the ground, and the sites come by `fleet apply` and ticket | 2.2 | Chosen |
