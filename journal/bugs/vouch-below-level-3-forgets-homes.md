# Below level 3, a vouch let a replica return to its older data

**Found by** a developer, as the rest of the fix for level 3.

**Cause.** Beside release 2.0 a vouch must drop the last report, which names the machines that replicas have left. The answer to a cluster that then lost its disks said that there were none.

**Fix.** Until the next report, that answer names every machine. A replica that is not running then waits for `data adopt`.

**Cost.** After both losses, each stopped replica of a site with several machines needs a person.

**Tests.** `TestBelowLevel3AVouchLeavesEveryMachinesDataInDoubt`.
