# `site restored` found no state, and said that it was forgotten

**Showed** to a tester of sites, whose `data` was a link that led out of the mounted image. An older generation then started.

**Cause.** A missing directory counted as success.

**Fix.** The command exits with 2 if there is no state.

**Cost.** So does a second run of it.

**Test.** `TestRestoredFailsWhereItFindsNoState`.
