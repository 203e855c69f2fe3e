# A Job that ran again when its app moved

**Showed as** `running-job-outlives-its-machine`.

**Cause.** Each machine serves images at its own address, so after a move the Job differed, and only a complete one was spared. A bare Pod was given the new address, which restarts its container. A hook had the opposite fault: it was always spared, and waited for an image from a machine that had gone.

**Fix.** Work that has begun is left as it is. Work that has not is made again with the new address.

**Cost.** A Job that was spared still names the old machine. If it then needs a pod on a node that lacks the image, it waits for that machine, or for the deadline.

**Tests.** `TestWhatIsDeletedAndWhatIsSpared`: `mid-run`, `stranded`.
