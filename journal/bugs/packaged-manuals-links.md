# The packaged manual's links led nowhere

**Showed** in the known issues of 3.0.

**Cause.** The package had only the pages.

**Fix.** It has the README and the picture too. A link to the journal, the tests or the examples becomes a path in the source.

**Cost.** The picture's size.

**Test.** `TestThePackagedPagesLinkToEachOther`.
