# Rules on probation misjudged a new series, and NaN

**Found by** a tester who tried bugs that other projects had reported. `rate(done_total[2m]) == 0` reverted a sound release when a counter appeared, and `score != 1` passed one whose score was NaN.

**Cause.** A meter gave a rate of 0 to a series with one sample in its window, and dropped every NaN.

**Fix.** A series has a rate only with two samples, whether it has just come or has gone. NaN is a value, and a counter that is NaN has that rate.

**Cost.** None.

**Tests.** `TestACounterThatRisesAtEveryScrapeNeverHasARateOfZero`, `TestNaNIsAValueAsInPrometheus`.
