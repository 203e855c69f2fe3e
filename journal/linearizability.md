# Checking the ground's answers without a search

## The problem
The simulator gave each app's submissions and status reads to Porcupine. Its search is exponential in the operations that overlap, and a
leader that fails during a burst makes hundreds overlap. One such run took 20 GB and had not ended after nine minutes.

| Option | Verdict |
|---|---|
| Porcupine's timeout | It then answers "unknown", which would have to count as a pass or as a false alarm |
| One history for each cluster | Less strict: a submission is one step over all its targets. Bursts still overlap |
| Use the generations | Chosen |

## Why no search is needed
Every answered write names its place in the order. So only the moments are free, and each lies between its call and its answer. A read that
saw generation g needs g to have taken effect before the read's answer, and that cluster's next write after the read's call. That only
narrows two intervals. One pass then gives each write the earliest moment that it can have, in O(n log n).

A write that was never answered has no place in the order. The search tried each place for it. The record's checker already fails such a run,
so it is now a finding here too, which is stricter.

Porcupine stays as the oracle in a test: the two agree on 20,000 small drawn histories, each with one answer or time changed, of which at
least a quarter get each verdict.
