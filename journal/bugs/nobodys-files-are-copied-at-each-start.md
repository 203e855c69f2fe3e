# All of nobody's files were copied at each start

**Found** by the tester of the fixes to hooks, volumes and `convert`.

**Showed.** An image made with `COPY --chown=nobody` had 116 MB in its writable layer, and restarted in 4.1 s against 0.6 s under 4.0.

**Cause.** Every layer's users were swapped, and each file of nobody's was then given back.

**Fix.** A layer that is mostly nobody's is not swapped, so its few files of root's are given over instead. The app sees the same owners either way, but for a file with capabilities, which stays root's to keep them.

**Cost.** The smaller share of each layer is still copied, and the tree is still walked.

**Tests.** `TestWhoeverRunsInRootsPlaceOwnsRootsFiles`.
