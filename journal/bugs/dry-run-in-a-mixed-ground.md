# A dry run was refused while the ground was mixed

**Found** by a review, in reading. A request with `added` to a running 7496711 gave the refusal's words.

**Cause.** A dry run asks twice. If a newer replica gave the first answer and one on 7496711 got the second request, that refused its field `added`.

**Fix.** The client asks again without the field, and with the least of its figures as `missing`. Asking another replica would not do behind a load balancer.

**Cost.** One more request. With targets on different releases, that answer can be too low for some; the deploy itself is measured for each.

**Test.** `TestADryRunThatAnOlderReplicaFinishesIsAnswered`.
