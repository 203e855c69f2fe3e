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

## Fifteen sites, before and after the work

The full size is 40 sites, 8,000 machines and a release of 4 GB. We could have 500 computers, so this is **15 sites, 446 machines and 1.2 GB**: one site of 200, eight of 18 and six of 17. Each has three controllers of 2 cores. Five relays of 8 cores serve three sites each, from trunks of 1 Gbit/s. The rest is as above, and every machine checked a file of the release before it ran.

Before is 23668075 and after is 3d24bb76. **Each column is one run,** on the same computers, with the newer program first. The processors differ: the machines' SHA-256 ran at 0.7 to 1.8 GB/s (median 1.5), and their synced writes at 117 to 509 MB/s (324). What the hosts withheld also differed between the runs, so a few seconds either way show nothing.

| | Install, before | Install, after | Upgrade, before | Upgrade, after | Edit, before | Edit, after |
|---|--:|--:|--:|--:|--:|--:|
| **Seconds until all was shown** | **110** | **196** | **69** | **62** | **19.8** | **17.6** |
| **The limit** | **26** | **26** | **7** | **7** | **1.9** | **1.9** |
| Times the limit | 4.2 | 7.5 | 10 | 9 | 10 | 9 |
| *Seconds from the deploy: half, 90%, last* | | | | | | |
| Saved | 12.9 | 19.8 | 8.6 | 7.8 | 1.4 | 2.9 |
| Patch made and checked | 16.6 | 24.6 | 14.1 | 16.2 | 1.7 | 3.2 |
| Last piece at a site | 44, 45, 47 | 84, 138, 138 | 19, 20, 21 | 22, 22, 22 | 1.7, 1.7, 1.7 | 3.2, 3.2, 3.2 |
| Release rebuilt at a site | 44, 45, 47 | 85, 144, 145 | 22, 24, 25 | 26, 28, 30 | 1.7, 1.8, 1.8 | 3.2, 3.3, 3.3 |
| Verified and started on a machine | 84, 99, 109 | 168, 177, 195 | 49, 57, 68 | 47, 53, 61 | 9.9, 12.1, 19.4 | 12.2, 13.9, 17.3 |
| A site shown | 88, 103, 110 | 101, 186, 196 | 54, 65, 69 | 51, 60, 62 | 14.8, 18.9, 19.8 | 15.4, 17.3, 17.6 |
| *The site of 200 alone* | | | | | | |
| Release rebuilt | 44 | 142 | 22 | 27 | 1.7 | 3.2 |
| Verified and started | 91, 101, 109 | 173, 178, 184 | 53, 59, 68 | 50, 54, 61 | 10.0, 12.1, 17.9 | 12.2, 13.8, 17.3 |
| The same, counted from the rebuilding | 46, 57, 64 | 31, 36, 42 | 31, 38, 46 | 24, 28, 34 | 8.3, 10.4, 16.2 | 9.0, 10.6, 14.1 |
| Shown | 110 | 186 | 69 | 62 | 18.5 | 17.6 |
| *Until 90% had started, % of the time: computing, disk, withheld, idle* | | | | | | |
| Client | 4, 0, 2, 94 | 4, 0, 8, 88 | 4, 0, 8, 87 | 5, 0, 5, 90 | 4, 0, 0, 96 | 5, 0, 7, 88 |
| Ground | 5, 0, 1, 94 | 4, 0, 4, 93 | 6, 0, 2, 92 | 6, 0, 3, 91 | 1, 0, 1, 99 | 1, 0, 1, 99 |
| Relays | 5, 0, 5, 90 | 3, 0, 3, 94 | 2, 0, 2, 96 | 2, 0, 1, 96 | 0, 0, 0, 99 | 0, 0, 0, 99 |
| Controllers | 19, 0, 9, 71 | 12, 0, 6, 82 | 13, 0, 6, 81 | 14, 0, 6, 79 | 5, 0, 4, 92 | 4, 0, 4, 92 |
| Machines | 29, 0, 6, 66 | 16, 0, 3, 81 | 35, 0, 6, 59 | 34, 0, 5, 60 | 61, 2, 2, 35 | 61, 7, 5, 27 |
| Machines of the site of 200 | 31, 0, 5, 63 | 17, 0, 3, 79 | 36, 0, 5, 58 | 34, 0, 5, 61 | 59, 2, 2, 37 | 59, 7, 4, 30 |
| *Meanwhile, MB that each sent; received; wrote* | | | | | | |
| Client | 349; 3; 0 | 349; 2; 6 | 159; 1; 0 | 162; 1; 7 | 4; 0; 0 | 4; 0; 1 |
| Ground | 1,546; 1,120; 1,465 | 1,331; 890; 1,465 | 550; 485; 630 | 331; 260; 630 | 1; 3; 2 | 1; 3; 2 |
| Relays | 2,881; 322; 310 | 2,874; 330; 319 | 614; 70; 67 | 619; 74; 68 | 0; 0; 0 | 0; 0; 0 |
| Controllers | 1,849; 945; 1,487 | 609; 536; 1,485 | 718; 184; 636 | 240; 97; 636 | 20; 0; 2 | 20; 0; 2 |
| Machines | 1,091; 1,207; 2,239 | 514; 548; 2,191 | 529; 586; 1,773 | 229; 249; 1,770 | 0; 2; 1,198 | 0; 2; 721 |
| *Seconds after its site had the release (of those, computing and withheld)* | | | | | | |
| A machine of the middle tenth | 40 (27, 5) | 25 (19, 2) | 27 (19, 3) | 21 (16, 2) | 8.2 (7.3, 0.1) | 8.9 (7.5, 0.4) |
| One of the last tenth | 57 (34, 7) | 39 (25, 4) | 37 (23, 5) | 29 (18, 3) | 12.2 (9.1, 1.7) | 11.5 (9.4, 1.2) |
| The last | 64 (30, 28) | 50 (26, 22) | 46 (26, 10) | 34 (20, 12) | 17.6 (7.8, 0.0) | 14.1 (11.9, 0.7) |
| Of the last 45, in the site of 200 | 44 | 27 | 40 | 43 | 21 | 18 |

The limit is counted as above: the last hop's time for the patch (24.2 s for 303 MB, 5.1 s for 64 MB), plus the slowest machine's hash of the release (1.8 s), plus the client's (0.1 s). Each site has its own link, so more sites add nothing. Sending has no share of its own: it counts as computing, tunnels included. A relay's computer also plays its radio, which gives each of a site's three controllers a copy.

### The install was slower after the work
**Nine of the 15 sites waited 34 to 88 s for one to five pieces, on links that were open and idle.** The sites behind two relays had their last piece at 50 s. The other three relays had passed on nearly everything by 55 s, and then:

| Relay's sites | When it stored and passed on one more piece of 256 KiB |
|---|---|
| Three small ones | 84 s |
| Three small ones | 70, 95, 102, 103 and 118 s |
| The site of 200, and two small ones | 138 s |

In each of those seconds the relay received 9 kB at most. So it looks as if the trunk's repair of a few datagrams came very late, but **we have not found the cause.** One of the second relay's sites had its last piece later still, at 134 s. A controller that waits a minute for a piece gives up applying the patch as it arrives, and 16 did.

The ground leader's computer dropped 16,569 datagrams for a full receive buffer in this run, and 251 in the older program's. Its host withheld 49% of its processors while it sent, against 10%. So the older program did not meet the same loss, and these runs do not show whether the wait is new.

Other steps that were slower after:

- **Saving** took 19.8 s against 12.9 for the install, and 2.9 against 1.4 for the edit. The client's host withheld 30 and 25% then, against 3 and 0%.
- **The upgrade's patch** took 8.4 s against 5.5, with 20% withheld against 7%.
- **The edit,** on the middle machine. The spare tree is two releases back, so six packages differed from it. It cut the writes by 40%, and the time not at all: preparing the files took 8.0 s against 7.3.

### What the work gained
Machines received under half the bytes, and controllers sent a third. In the six sites that did not stall, a machine had 246 of its 548 MB when the site had the release, against 5 MB before. Their 106 machines started 52, 59 and 72 s after the patch was made (half, 90%, last), against 64, 70 and 74.

A machine's whole processor time hardly fell. The median was 28.1 s for both installs, 17.7 against 19.9 for the upgrade, and 7.7 against 7.3 for the edit.

### Who waited, and who was last
- **The client, ground and relays were idle 87% of the time or more.** Each works in its own stage, and then waits for the sites. The relays sent at about the last hop's rate, and no byte of a patch reached them before it was whole.
- **Controllers and machines waited for the release.** In the newer program, that was 85% of the middle machine's wait in the install, 55% in the upgrade and 26% in the edit. From then on it computed for 73 to 84% of the time.
- **The last of the newer install** were in the stalled sites. In the other large deliveries, nine in ten of the last tenth were in the site of 200, where the middle machine took 5 to 10 s longer than in a small one.
- **The very last** of each install and upgrade had 10 to 28 s withheld by its host. In the edits, one waited 9.3 s for its disk, and the other computed for 11.9 s where the middle took 7.5.

## What stands in the way of twice the limit
That would be 52, 14 and 3.8 s. The figures are the newer program's.

1. **Late pieces at a relay** cost the install 88 s, with nothing on the links. This comes first.
2. **No byte leaves until the release is saved and its patch is whole.** That took 24.6, 16.2 and 3.2 s, and 16.6, 14.1 and 1.7 s in the quieter run of the older program. For the upgrade, either is all of twice the limit.
3. **A machine prepares a release's files only once it has all of it, on its one core.** The median was 8.4, 9.1 and 8.0 s, where hashing the release takes it 0.8 s. For the edit, that alone is twice the aim.
4. **Machines are behind their site.** Even with no stall, the middle one started 24 s after its site had the install, and 21 s after it had the upgrade, when it still lacked three quarters of its bytes. It computed for 17.7 s in that upgrade, which is over the aim however well the stages overlap. We did not measure how much of that is the tunnels'.

## Fifteen sites again, with the tail repeated
With the same fleet, is the stall gone now that [a link repeats its tail](link-repair.md)? **It is not: six of the 15 sites rebuilt the install 47 to 163 s after the other nine.** This is one run of bca2fe65, on 500 other computers, so it does not show whether the change made the wait better or worse. The install used up the time we had, and the upgrade and the edit were not measured.

| Install, seconds from the deploy | Half | 90% | Last |
|---|--:|--:|--:|
| Saved | 13.6 | 13.6 | 13.6 |
| Patch made and checked (303 MB) | 17.4 | 17.4 | 17.4 |
| Last piece at a site | 43 | 133 | 198 |
| Release rebuilt at a site | 43 | 139 | 206 |
| Verified and started on a machine | 71 | 167 | 245 |
| A site shown | 71 | 180 | **247** |

| Until 90% had started, % of the time | Computing | Disk | Withheld | Idle |
|---|--:|--:|--:|--:|
| Client | 3 | 0 | 1 | 96 |
| Ground | 3 | 0 | 2 | 94 |
| Relays | 3 | 0 | 3 | 94 |
| Controllers | 10 | 0 | 4 | 85 |
| Machines | 16 | 0 | 2 | 82 |

The ground leader's computer dropped 1,701 datagrams for a full receive buffer, and one relay's 25,157. The rest of the ground, relays and controllers dropped none. So there was loss to repair, and the run can tell that the stall is not mended.

| Relays | Dropped | Late sending of about a piece to each site | Their sites rebuilt at |
|---|--:|---|---|
| Three | 0 | Not examined | 43 s, all nine |
| One | 0 | 56, 58 and 134 s | 138, 138 and 139 s |
| One, with up to 63% of its processors withheld | 25,157 | 72 and 77 s | 90, 100 and 206 s |

The first late relay looks as before: all three of its sites waited for what it sent at 134 s. The second sent no more than 150 kB in any second after 77 s, and its sites finished far apart. That suggests a wait on the last hop too. **We have not found the cause of either.**

The nine sites that did not stall were shown at 59 to 82 s. The last of them was the site of 200, whose machines started at 72, 76 and 81 s (half, 90%, last).

A second cause of the stall [was found afterwards](link-repair.md#repeats-that-were-spread-over-minutes), in simulation.

## The site of 200 again, with patches in parts
**The questions for many machines.** How far is a delivery from the limit now that patches leave in parts? And do the last pieces still stall when the ground's computers lose datagrams? The smallest fleet that answers both has the brief's largest site, and five of one machine, behind two relays.

This is one run of f18028cd on 229 computers, with the method and the release of the first run above. The machines' SHA-256 ran at 1.05 to 1.6 GB/s. The last column is a fourth delivery, of one random file, while the ground's three computers lost 5% of the packets that they sent.

| Seconds from the deploy: half, 90%, last (the limit) | Install, 303 MB | Upgrade, 64 MB | Edit, 97 bytes | With loss, 303 MB |
|---|--:|--:|--:|--:|
| Saved | 19.2 (0.1) | 7.4 (0.1) | 3.7 (0.1) | 4.8 (0.1) |
| Patch made and checked | 26.0 | 12.7 | 3.9 | 8.3 |
| Last piece at a site | 47, 47, 47 (24.3) | 14, 15, 15 (5.2) | 3.9 (0.1) | 32, 42, 42 (24.3) |
| Release rebuilt | 47, 47, 47 (24.3) | 18, 19, 19 (5.2) | 4.0 (0.1) | 32, 42, 42 (24.3) |
| Verified and started | 87, 121, 124 (25.5) | 45, 49, 52 (6.4) | 17, 20, 24 (1.3) | 47, 48, 49 (24.6) |
| The five small sites shown, first to last | 54 to 60 | 32 to 34 | 14 to 21 | 34 to 44 |
| **All shown** | **125** | **53** | **24** | **51** |
| Times the limit | 4.9 | 8.3 | 19 | 2.1 |
| Machines until 90% had started, %: computing, disk, withheld, idle | 29, 0, 5, 65 | 42, 0, 5, 53 | 56, 8, 4, 32 | 24, 1, 5, 70 |
| MB that each machine received, and wrote | 547; 2,314 | 250; 1,774 | 2; 909 | 307; 309 |
| The middle machine's seconds after its site had the release, and of those computing | 40, 22 | 27, 18 | 13, 9.5 | 4.7, 2.3 |

The limit is counted as before, and making a patch is taken to overlap the link. The first run, on other computers, took 144, 72 and 23 s.

- **The stall of minutes did not come.** Over the four deliveries, the ground's leader dropped 4,339 datagrams for a full buffer and one relay 4,520. With 5% lost as well, three sites had their last piece 8 s after the limit, of which saving took 4.8, and three others 17.5 s after it. A third of the relays' processors was then busy or withheld. That later half was not traced. The stalls had been of 34 to 163 s. This is two relays, where they had come at two or three of five.
- **Parts work.** The install's last piece came 21 s after its patch was whole, though the link needs 24. From the save it took 28 s.
- **Saving is the largest wait before the site:** 19, 7 and 4 s, with the client's eight cores 84 to 92% idle over the whole delivery.
- **Six to eight tenths of the wait come after the site has the release,** and that is on one core to a machine, with 25,000 files. One large file was started 5 s after it.
- **The last of the install were last together.** 59 machines started at 109 to 124 s, and the other 141 by 95. The two of them that were read received almost nothing for 25 s, and then 5 to 15 MB/s. That suggests one stuck machine above them in line, and was not traced.
