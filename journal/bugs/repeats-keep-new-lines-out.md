# While 31 error lines kept repeating, no new one was sent

**Who found it.** A tester of 4.0: `underway/new-error-line-is-sent-beside-many-that-repeat`.

**How it showed.** An app printed 40 different matching lines every ten minutes. Hours later "the journal is corrupt" was only counted.

**Cause.** A machine counts 32 kinds of line, and forgot one only after an hour without it.

**Fix.** A new line that is paid for takes the place of the kind that has been told most often. That kind's hash is remembered while it repeats. Otherwise it would come back as new, and spend the allowance that a new line needs.

**What it costs.** The repeats of such a kind are counted without their text. Up to 256 hashes are stored for each app. An app that keeps repeating more than that spends its allowance on them.

**Test.** `TestANewLineIsToldBesideManyThatRepeat`.
