# A site forgot an added machine, and its replica started empty elsewhere

**Who found it.** A tester of 4.0: the three cases `operating/*-added-machine`.

**How it showed.** A site that had joined with one machine was given a second, which had a database. After `site restored` it counted one machine, and started the replica empty on that.

**Cause.** A site that has lost its record has only its charter's count, and a ticket's `node.yaml`. The charter had none if the site had been added again, or was newer than the ground's backup, or had not reported since a restore.

**Fix.** The ground's answer to an epoch request has the most machines that the fleet or the last report gives the site. The site stores that with the rest of the answer, so no replica is placed before it. It never lowers a count, and any later charter's outranks it. A site that is added again, or after a restore, also gets a count in its charter once it has reported.

**What it costs.** One field. A machine that was being given up when the record was lost counts until the next charter.

**What is left.** If the ground is restored with a fleet file from before the machine, and the site loses its record before it has reported, nobody knows of the machine.

**Tests.** `TestASiteThatHasLostItsRecordKeepsAnAddedMachine`, `TestAnAnswerHasTheMostMachinesThatASiteIsKnownToHave`, and the test of a site that returns in `ground/amend`.
