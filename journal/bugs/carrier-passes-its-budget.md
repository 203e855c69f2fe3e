# A carrier passed its budget after a site was retired

**Found by** a tester of 4.0's limits. Five sites shared 256 MB a month, and had used 235. One was retired, 31 MB more crossed, and `links carriers` said that 228 had.

**Cause.** With fewer bearers each own part doubles, and the hub added the old loans to the new parts. A small rise of the budget did the same, and a site that joined brought a part that nobody had. Status summed only the bearers that were still listed.

**Fix.** A loan may be below zero. When a part grows, the hub withholds the gain, and gives it back as far as the budget allows. If the limits add up to more than the budget all the same, as after a site joins or a restart, it takes the excess from what each has yet to use. That second rule needs nothing stored. The hub also tells status the bytes that no listed bearer has.

**Cost.** On a carrier that is nearly spent, a site that joins takes from the others' own parts. A hub on 4.0 keeps the old rule.

**Tests.** Those of `internal/dtn/link/pool_test.go`.
