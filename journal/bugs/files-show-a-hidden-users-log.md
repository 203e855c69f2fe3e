# A viewer of Files read the name and the log of a hidden user

**Showed** to a tester of the record, with no fault. Another team's app failed on shared Files. `explain` and `history` of the Files gave its log, and `status`, `alerts` and `events` its name.

**Cause.** A cluster words one note for all readers, and the ground passed it on.

**Fix.** Every text from a cluster passes a `veil`, which replaces the name of each app there that the reader may not see. Marking names in the notes was rejected: clusters of 3.0 send plain text, and each new note could forget the mark. The log of Files is given only if its note names users, and the reader may see them all.

**Cost.** Where a hidden app is named by a common word, that word reads "another app" in the notes of that cluster, for readers who may not see it.

**Test.** `TestNoAnswerNamesAHiddenAppOrGivesItsLog`.
