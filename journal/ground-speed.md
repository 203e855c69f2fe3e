# How fast the ground saves and patches

## The problem
The first figure, 460,000 releases a day, came from three depots in one process. It left out TLS, Raft, the planner and the
operator's reading of the artifact, and its 50 deploys had no first install.

## What real replicas gave
With 3 cores each, 120,000 and 101,000 a day, at loads near 50 and 40. The sample takes the middle deploy of every twenty in order of
new bytes, so that its mean, 16.0 MB, is near the day's 16.6. The old benchmark was removed.

## Submit to saved
It first gave a p99 of 3.1 s, at a load of up to 100, and then 2.0 s. Two things in the test were then changed in one step, which gave 0.40 s at a load of 15.

- It wrote 500 MB of files and tar to the ground's own disk just before each submission, and did not sync them.
- Its cluster never reported, so 100 versions waited and each ordered a larger merged patch. That work is real, and grows with the
  square of the versions; the busiest app of `deep-ops` has 185 a day, minutes apart. The cluster now reports after every five.

Under gzip the goal of 1 s is missed. On real files, inflating takes 1.2 s of the 1.5 s that reading takes, and one stream cannot be shared among cores.
