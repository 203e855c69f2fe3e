# A Job that ran again when its app moved

**Showed as** `running-job-outlives-its-machine`.

**Cause.** Each machine serves images at its own address, so after a move the Job differed, and only a complete one was spared. A bare Pod was given the new address, which restarts its container. A hook had the opposite fault: it was always spared, and waited for an image from a machine that had gone.

**Fix.** Work that has begun is left as it is. Work that has not is made again with the new address. Reading showed that a spared Job's later pods still named the old machine, so one that cannot pull its image is now given this machine's address.

**Cost.** Such a pod fails to pull once first. The kubeconfig needs to list and update pods.

**Tests.** `TestWhatIsDeletedAndWhatIsSpared`: `mid-run`, `stranded`, `redirected`.
