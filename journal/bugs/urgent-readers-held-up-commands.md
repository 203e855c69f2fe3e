# Readers of urgent rows held up urgent commands

**Showed** to the tester of the wide ground's changes, before any release had it. At 5,000 sites, 200 clients polled the status of an app on 20 sites, whose newest generation was urgent. Urgent deploys of another app then took a median of 11 s, against 0.08 with 4.0.

**Cause.** [The loop itself answers for a few urgent rows](../urgent-under-overload.md). Nothing bounded how many such answers it gave, and a query that named no cluster read every site.

**Fix.** The loop answers only a query that names its clusters, and only 50 in a second. All others wait for a snapshot. The same load then gave a median of 0.03 s, and 0.04 s with named clusters.

**Cost.** `wait` with no `--cluster` waits for the board, as under 4.0.

**Test.** `TestAFewUrgentRowsWaitForNoSnapshot`.
