# Where the time of a delivery goes

**The question for many machines.** Our stages were timed with one machine to a site, and all nodes on the same cores and disk. One computer cannot hold 200 copies of a 1.2 GB release, nor give each machine a processor and a network of its own. So: on the brief's largest site, and then on its 40 sites at once, which phase sets the wait, and who is last?

## One site of 200 machines, before the work

`test/timeline/run`, at 23668075, one run. Each node had a virtual machine: three ground replicas and a client of 8 cores, a relay of 4, three controllers of 2, and 200 machines of one. The last hop was always open at 100 Mbit/s, with no delay. The release is a PyTorch environment of 1.2 GB in 25,000 entries. It was installed, then six packages were upgraded, and then three files were edited. All replicas were replaced at once, and the second of `minHealthy` is left out. The machines' network ran in tunnels on their own cores, which makes each byte dearer than on a real LAN. Their SHA-256 ran at 0.8 to 1.8 GB/s (median 1.5), and their synced writes at 212 to 485 MB/s (302).

| Seconds from the deploy: half, 90%, last | Install, 303 MB | Upgrade, 64 MB | Edit, 114 bytes |
|---|--:|--:|--:|
| Saved | 16.2 | 9.4 | 2.6 |
| Patch made and checked | 33.4 | 15.4 | 2.8 |
| Release rebuilt at the site | 63.0 | 22.7 | 2.9 |
| Verified and started | 121, 140, 143 | 59, 66, 71 | 12.5, 14.7, 22.8 |
| Shown | 144 | 72 | 23 |
| **The limit** | **26** | **7** | **1.7** |
| Machines until 90% had started: computing, disk, withheld by the host, idle | 30, 0, 6, 64% | 38, 0, 7, 55% | 55, 1, 4, 40% |
| MB that each machine received, and wrote | 1,206; 2,348 | 586; 1,775 | 2; 1,211 |
| The ground's replicas, computing | 5% | 6% | 2% |

The limit takes every stage to overlap the link. It is the link's time for these bytes, plus the slowest machine's hash of the whole release before a start (1.5 s), plus the client's (0.2 s).

- **Over half of the wait came after the site had the release.** One machine to a site had hidden that: there it is 2.6 s of 17.
- **The machines were idle until then.** They were meant to fetch while the controller rebuilds, and [never had](machines-share.md).
- **Then they were busy,** 70% of the time, mostly with moving 1.2 GB in and out uncompressed. A chain moves at its slowest member's pace, which was 28 MB/s.
- **The last were last** because their hosts withheld their processors (8.8 s of the last one's 20 in the edit, against 0.4 s in the middle tenth), or they stood behind such a one in line.
- **The ground mostly waited.** The replica that made the patch first waited 8 s for its own copy of the release, which also came uncompressed.
