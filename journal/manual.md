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
