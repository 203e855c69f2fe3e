# The ground deleted releases that a removal still needed

**Found by** a tester of deliveries.

**How it showed.** Seconds after an app was removed, its rollback was refused on a site that had been ten releases behind the canary. Files that were removed were expired while their user still ran with them.

**Cause.** Once a site had reported a removal, only the app's ten latest releases were kept, from whichever cluster. An app counted as unused as soon as every removal was reported.

**Fix.** When a site lets go of the release to which a rollback would return, `keepWayBack` keeps it for the retention's `unused`, as a retired site's are. An app is not unused while a site has or needs one of its releases.

**Cost.** The ground keeps up to two more releases for each removal, for 30 days.

**Test.** `TestARemovalCanBeRolledBackOnASiteThatLagged`, `TestTheWayBackFromARemovalGoesInItsTime`, `TestRemovedFilesStayForAsLongAsTheirSiteUsesThem`.
