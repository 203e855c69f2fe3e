# A ground with a slow clock never forwarded a sound site's samples

**Found** by a tester of the fix for a site's fast clock.

**Showed.** While the ground was two hours slow, Prometheus got nothing, and the gap was never filled.

**Cause.** That fix left out samples that were over ten minutes ahead, and marked their page as sent. It took the site's clock for the wrong one.

**Fix.** Such a page stays unsent, and goes again once the ground's clock has reached its last sample.

**Cost.** What a fast site has dated wrongly reaches Prometheus at that wrong time, as the ground's own plots show it.

**Test.** `TestWhatAFastClockDatesIsShownNowAndIsForwardedOnlyInItsTime`.
