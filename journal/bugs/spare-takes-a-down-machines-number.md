# A spare took the number of a machine that was only down

**Who found it.** Testers of 4.0: `keys/spare-never-takes-a-down-machines-number` and `operating/spare-takes-a-retired-machines-number`.

**How it showed.** After the controller had joined again, a spare got the number of a machine that was switched off, and had a replica's data. And a spare never got a retired machine's number.

**Cause.** `findVacancy` took a number for unused if the leader's roll lacked it, and a controller that has just joined knows only the agents that it has met. It looked for retired machines among those that are down, which a report keeps apart. Its test made up a status that no report gives.

**Fix.** It reads the report itself. A replica's home or a keeper has joined, whatever the roll says. A site that has forgotten anything takes no silent machine for unused. A retired machine's number is given unless that may still run a replica.

**What it costs.** After a loss of the site's record, a machine that fills a number which was never used needs `--number`.

**Test.** `TestAMachineThatIsOnlyDownKeepsItsNumber`.
