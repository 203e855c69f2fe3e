# Status that went back

Seeds 5048160, 5024435 and 5017851 showed a lower generation than before. In each, one ground replica was off, the other two
committed reports, and then one got an empty disk and the other an old one. No disk held those reports any longer, and the three
looked as they would after one wipe and two restarts, which the group must bear without waiting. The draw loses two disks only
after the last op, so that the third replica has every intent; it overlooked that reports go on arriving. That is beyond the
promises' assumptions, and the clusters' reports mended it.

Moving the faults would have changed the seeds, and lost the test of that mending. So the checker now lets the ground forget only
what was first shown while the third replica was away, and requires that it be shown again.

Seed 6025354 was the same, by 2 ms. Replicas 0 and 2 synced entries 27 to 29, status showed them at 14,347.910 s, and all three
lost power at 14,347.912 s. A trace of each log's last index showed replica 1 at 29 before the cut and at 26 after it: it had
written them and not yet synced. Then the other two disks were lost. So an absence that begins with a power cut counts from 20 ms
earlier, which covers two simulated syncs and the LAN.
