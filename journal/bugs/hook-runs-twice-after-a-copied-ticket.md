# A hook ran twice after a join from a copy of the ticket

**Found** by a review of the limits (K12), and shown by `conceded/join-from-a-copy-of-the-ticket-runs-no-hook-twice`.

**Cause.** The new computer founded the site again, and took the repeated intent before the ground had heard it. Nothing that it was sent showed that the site had run.

**Fix.** An intent with a hook carries the position of the site's last report at its saving. A site that has not come so far treats that as it does such a receipt: it asks the ground first. That also keeps a site that was put back from images from repeating a later hook.

**Tried first.** Keeping the last confirmed index in the standing receipt needs no new field. The case still failed; a receipt that has not changed is probably not sent again to a site that is not heard.

**Still open.** A hook that was saved before the site's first report, or when it had come no further than the new computer has, can still repeat. Only a round trip before every new site's first hook would end that.

**Test.** `TestASiteThatIsBehindAHooksReportRunsItOnlyOnTheGroundsWord`.
