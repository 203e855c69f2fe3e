# The ground's answer lifted a hold on a site that was put back

**Showed** to a tester of the fix for takeovers. The crew had placed it after the images were loaded.

**Cause.** The ground's copy replaced the site's by its revision, but the two histories' revisions cannot be compared.

**Fix.** The site keeps the holds of both.

**Cost.** A hold in the images that was lifted since is back, until the crew lifts it again.

**Test.** `TestAHoldOnASiteThatWasPutBackOutlivesTheGroundsAnswer`.
