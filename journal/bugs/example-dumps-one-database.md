# The PostgreSQL example was restored without its roles and other databases

**Found by** a tester who followed the manual. With a second database the restore succeeded without it. With a grant to a second role, no dump could be loaded.

**Cause.** The example ran `pg_dump`.

**Fix.** It runs `pg_dumpall`. Its restore leaves the role `admin` as `initdb` has made it.

**Cost.** The load is no longer one transaction. Nothing starts on half of it.

**Tests.** `TestPostgreSQLReturnsWithItsRowsAfterTheCrewRetiresItsMachineOutOfContact` now has its rows in a second database, with a grant.
