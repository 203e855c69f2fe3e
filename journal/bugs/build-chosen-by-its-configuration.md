# A machine or a pod got another processor's build

**Found** by a tester (`presumed` 7).

**Showed.** An index listed arm64 and amd64, and both configurations said amd64, as cross-compiling leaves them. An amd64 machine ran the arm64 build.

**Cause.** `addListed` took only the variant from the index.

**Fix.** The index's processor wins, as the image specification says.

**Cost.** None. A site that still runs 4.0 chooses as before among the builds that it is sent.

**Test.** `TestTheIndexSaysWhichProcessorABuildIsFor`.
