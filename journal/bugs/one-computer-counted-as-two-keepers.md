# One computer counted as two keepers

Row 32. A small site that has grown keeps its first machines in their controllers' processes. Each such computer was two keepers on one disk, so two old disks were up to four, and a look allowed for two. An older generation then started.

An agent now says that it is hosted, and a roster leaves it out. That also ends the wait for the first computer, on a site of four or more.

On three computers that rule would leave three keepers, which need all three for every record: the death of any controller would stop deploys until a person came. So those sites keep the hosted machines, and a look allows for an old disk that is two keepers. That ends the case in which the third computer has the record. If it was down for that deploy, both copies are gone, and the README still lists that. No roster of three computers can both go on without one and bear the loss of the other two.

`TestTwoComputersMayBePutBackThoughEachIsAControllerAndAMachine` tries five shapes of site.

## The case that was left

It was listed as a limit by this argument, and is [a known issue again](../testers.md#five-late-fixes-and-two-limits).

Take computers A, B and C, and two histories. In the first, all three lose power at one moment. In the second, C dies at that moment, A and B are copied, a deploy runs, and both are put back. When the three return, every disk is the same in both: `TestKnownBugTwoOfThreeComputersMayBePutBackPastWhatTheThirdMissed` compares them key by key. A node's steps follow from its disk and its messages, so until the ground speaks, the site does the same in both. Any rule must therefore give up one of three things, however it counts keepers.

| Give up | Price |
|---|---|
| Starting after a power cut, until the ground has answered | Every app is down for a round trip after each cut, which may be days |
| Deploying with a computer down | Built: a record needed every keeper's answer where one is hosted. With each computer down in turn, on sites of one and of two machines, a deploy ran within a day in 0 of 6 cases, against 3 of 6. A site of one machine would be stopped by three computers where it was stopped by one before it grew. Fixes and rollbacks would wait for a person on the spot |
| **Order, if two disks are put back while the third is behind** | Chosen. It takes three faults together, and a person makes two of them and can say so |

Writing a heartbeat to each disk would show most images for what they are, since few are taken just as a third computer dies. It would not end the case, and an idle site would write all day. It was not built.

## Saying so did not work

The manual said that `site restored` prevents this for a site that is put back whole. It emptied only a controller's store, and refused an agent. Empty keepers are allowed for, so the machines' old copies were believed.

| An older generation starts after | Controllers told | Machines too |
|---|---|---|
| A whole site of 1 machine is put back | No | No |
| One of 2 or of 4 machines | **Yes** | No |
| One of three computers, two with machines | **Yes** | No |
| Two of three computers, with one machine or two | **Yes** | No |

The command now empties the keeper of a controller's own machine, and takes an agent's `node.yaml`. So a site that is told of one image, and loses another disk meanwhile, may now wait for the ground, and the lab's checker expects that. `TestRestoredMakesAMachinesKeeperForgetToo` and `TestNothingOlderStartsOnImagesOfWhichEachNodeWasTold` show it.

A fault run of `owned`, `small`, `disks` and `rewinds` followed, with the fresh seed 445145: 2,655 operations and 541 faults. 77 promises held, and **P5 broke once.** After a told image, a generation began with its hook unknown, and the next displaced it before any start. A rollback then went to its release. The rule excuses a displaced rollout only if it saw that one's hook run, so the gap may be the rule's. That was not settled, and the run was not repeated.
