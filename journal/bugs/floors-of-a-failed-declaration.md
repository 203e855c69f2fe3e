# A declaration that failed still left its floors

**Seen.** In seed 70020456 no disk was lost, yet a required generation waited for an operator and its app stayed down.

**Cause.** After a power cut just enough keepers answered for the ground to declare a roster, but one had a full disk and had not yet had to write. The floors were merged, the declaration then failed, and values only grow.

**Fix.** The survey before a declaration carries the new epoch, which is a write. A full disk shows there, and nothing is declared.

**Cost.** The cluster begins a new epoch even if it then recovers by itself. A disk that fills between the survey and the declaration still leaves the floors, which is safe.

**Test.** `TestDeclarationThatTooFewCanStoreLeavesNoFloor`.
