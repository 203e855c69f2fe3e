# A plan's `#repeat-every` was misread, so contacts opened at the wrong times

**Found by** a tester who wrote plans as people do, on real processes.

**It showed** as a period of 24 hours for `24h 39m 35s`, no period for `#Repeat-every`, and a plan that repeated though its mark was commented out.

**Cause.** Each mark was a search of the whole file for its exact letters, and the period ended at a space. `#adds-only` and `#copy` were found in the same way.

**Fix.** `marksIn` finds all three, in any case, and not in a comment. A period may have spaces. One that goes on in words, as `24h and 39m`, is refused.

**Cost.** A mark that stood within a comment no longer counts.

**Test.** `TestAMarkCountsInAnyCaseAndNotInAComment`.
