# Where the time of a delivery goes

**The question for many machines.** Our stages were timed with one machine to a site, and all nodes on the same cores and disk. One computer cannot hold 200 copies of a 1.2 GB release, nor give each machine a processor and a network of its own. So: on the brief's largest site, and then on its 40 sites at once, which phase sets the wait, and who is last?
