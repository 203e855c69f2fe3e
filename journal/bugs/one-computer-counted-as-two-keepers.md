# One computer counted as two keepers

Row 32. A small site that has grown keeps its first machines in their controllers' processes. Each such computer was two keepers on one disk, so two old disks were up to four, and a look allowed for two. An older generation then started.

An agent now says that it is hosted, and a roster leaves it out. That also ends the wait for the first computer, on a site of four or more.

On three computers that rule would leave three keepers, which need all three for every record: the death of any controller would stop deploys until a person came. So those sites keep the hosted machines, and a look allows for an old disk that is two keepers. That ends the case in which the third computer has the record. If it was down for that deploy, both copies are gone, and the README still lists that. No roster of three computers can both go on without one and bear the loss of the other two.

`TestTwoComputersMayBePutBackThoughEachIsAControllerAndAMachine` tries five shapes of site.
