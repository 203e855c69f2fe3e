# Backups stopped at two million crates

**Showed** in a reading of the design.

**Cause.** A backup's label lists every crate. Its writer had no bound, and its reader had the 64 MiB of carried media.

**Fix.** A backup's reader takes any label that its writer can make.

**Cost.** Release 3.0 cannot read such a backup, as before.

**Test.** `TestALedgerThatListsMillionsOfCratesCanBeRead`.
