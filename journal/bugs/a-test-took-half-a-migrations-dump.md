# A test restored a dump of half its migration

**Showed** once in a run of CI, to the lead. The examples' database came back on another machine without its database `shop`.

**Cause.** The test, and not the product. Its migration cannot be one transaction, and its dumps run every five minutes. It killed the machine once any dump was listed. That one began at 00:15, while the migration ran from 00:14 to 00:16. It had 2.76 kB. A dump that is made by hand after `create role` and before `create database` has 2,756 bytes, and a whole one over 4,500.

**Fix.** The test waits until the newest dump has the rows. What it then demands is unchanged.

**Cost.** None.

**Test.** `TestPostgreSQLReturnsWithItsRowsAfterTheCrewRetiresItsMachineOutOfContact`.
