# A recall was lost with its leader

**Showed as** pieces of a removed app that a relay still delivered, after the ground changed leader between the removal and the next contact.

**Cause.** A new leader posts an empty shipment only to a cluster that is known to have had one. One that had heard nothing yet was not.

**Fix.** A relay's inventory that lists pieces for the cluster counts too.

**Cost.** None measured.

**Test.** `TestARecallOutlivesAChangeOfLeader`.
