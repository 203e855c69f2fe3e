# Sites of one or two computers

## The problem
A shop or a boat has one computer. It had to run three controllers and an agent there: four processes, four copies of each release, and no more safety, since they share a disk.

## The design
It is the same controller, with the number of places as a value. One process hosts the controller and the agent, on one chunk store. [The manual](../docs/small-sites.md) states the one assumption.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the group's size is kept | In `node.yaml` only | On disk: an old image would bring back a group of one after the site had grown |
| Who the keepers are | The controller alone | Its own machine too: one disk would count twice. A second computer: the first would then need it after a power cut |
| How the two roles share releases | One store, from which the controller keeps what the agent needs | TLS over loopback and two stores: twice the disk, and an address that must be up |
| What `site restored` does | Discards the controller's state, so the site is one that has lost its disk | Only clearing trust: a second path of recovery, which nothing else would exercise |
| When a standby takes over | On `site override`, the ordinary one | By itself: two computers cannot tell a death from a broken cable |

## What the draws found
15% of drawn clusters are small. With every cluster small, the seeds found:

1. While a site grew, the old controller and the two new ones outbid each other: 8,400 epochs. Those whose sizes differ now wait.
2. Purged data came back with an image and stayed, since the ground had seen the purge done. The ground's floor now orders it again.
3. History called a generation `superseded` that had run before the disk was lost. It now says `unknown`.
4. A standby that had been cut off brought back an old record, and Lodestar's own upgrade followed it below the ground's floor.
5. A purge below that floor deleted the data, and read `rolling-out` for as long as the newer generation waited.

The last two were in code that every site runs. Losing every controller's disk is only far commoner in a small one.

## The checker's excuses
A review found them wider than the assumption. Seeds 1 to 500 passed at the first try with all four narrowed, so none had hidden a bug there.

| It excused | It now excuses |
|---|---|
| Any start on an old disk, even with damaged files | A start of a version that was once the last good one |
| After a lost disk, any version that the ground had ever shown running | The newest that it had shown before the loss and not forgotten, or a later one |
| A wait after damage on any machine | Only after damage on a controller's computer |
| One controller's proof of an upgrade, barred jobs, forgetting and going back, even after growth | Those only until 20 minutes after the growth |

Left: such damage still excuses the waits of every app for over 6 hours, which is the scrub's round. To narrow that, the simulated depot must say which releases a flip has hit. An old disk before growth took its cluster out of `usage.Check` for the whole run. It now does so from when the image was taken, and still to the end of the run.

## What it costs
- After a loss, the last good release is the last that the ground had seen running. If it had seen none, a broken release stays, as a first install does.
- After growth, a controller and its machine count as two keepers, although they share a disk.
- The checker excuses order and availability while a site runs on an old disk of which it was not told. It does not excuse status, or where the site ends.
- The draws give a small site no copy of its computer, and no flip at the end of its log. Both break the assumption.

[The figures](../docs/figures.md#memory-of-a-site) have its memory. The fault run's profile is `small`.

## Where its directory is
`init` first wrote the one node under `controller/0`. An outside case that stops a site's apps by `machine/0/node.yaml` then failed. The node is installed as a machine is, with the agent's unit, so its directory is now `machine/0`. Its target in the lab is still the controller's.
