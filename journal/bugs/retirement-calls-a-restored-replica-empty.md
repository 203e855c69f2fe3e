# `machines retire` said that a replica starts empty when it was restored

**Found by** a tester who followed the manual. `data-lost` said the same after a rebuilt record.

**Cause.** The texts were older than `restore`.

**Fix.** They name the apps that have a restore apart.

**Cost.** None.

**Tests.** `TestARetirementSaysThatAReplicaIsRestored`.
