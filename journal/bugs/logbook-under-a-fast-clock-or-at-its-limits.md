# One fast clock lost every site's samples, and `events` left things out in silence

**Showed** to a tester of clients and connectors, on real processes, in four ways.

| What happened | Cause | Fix |
|---|---|---|
| After one site had started with its clock 60 days ahead, Prometheus got no sample of any site, for good | The ground passed on samples from the future. Prometheus then refused all others as too old, which counts as final | A sample that is dated over ten minutes ahead of the ground is not passed on. A day was tried first, and a second tester passed a window of six hours with 13 |
| An exit under such a clock was not in `events` | Questions end at the ground's present | A page of events is filed no later than its arrival, and a generation's outcome no later than the last report |
| Once `logbook.size` was full, old events were gone with no gap | Gaps went by the pages that the ground had ever had | One gap covers what was dropped. It ends at the oldest page that is kept of any site, so it can be wider than the loss |
| A failure behind 200 later deploys was not in `events` | The bound counted steps, even outside the span, and said nothing | It counts outcomes in the span, and sets `earlier` |

**Cost.** A fast clock's own samples never reach Prometheus.

**Tests.** `TestWhatAFastClockDatesIsShownNowAndIsForwardedOnlyInItsTime`, `TestEventsThatTheGroundHasDroppedForRoomAreAGap`, `TestAnOutcomeIsAmongTheEventsBehindManyGenerationsOrTheAnswerSaysThatThereAreMore`, `TestAnOutcomeThatAFastClockDatedIsAmongTheEvents`.

**Since.** A tester saw that a failure under a fast clock was dated by the latest report, and so seemed new for days. The ledger now keeps when it heard of such an outcome.
