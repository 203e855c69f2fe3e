# A backup from before a raise turns encryption off

**Showed as** a run of real processes: a fleet from 7496711 was backed up, raised and restored. The next release and its `env` lay in the clear on the relay's disk.

**Cause.** The restored ledger has the old levels, and its next charter outranks the one that raised them. Sites took the lower levels from it.

**Fix, in part.** A site keeps each level that an earlier charter gave, as it does retirements and keys. So its reports, logs and files stay encrypted.

**Open.** The ground still sends in the clear until `levels raise` is run again; `clusters` says so. Refusing deploys, and carrying the lost levels into the next
charter, was built and taken out: no relay gives the ground a charter back, and over a delayed link `fleet apply` comes before any contact.

**Tests.** `TestALaterCharterLowersNoLevel`; `TestAGroundThatLostItsCharterGetsItBack`, which is expected to fail.
