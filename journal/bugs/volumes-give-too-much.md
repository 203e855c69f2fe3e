# A host volume gave more than its spec said

**Showed** in tests written while reading the code.
- A disk that is mounted below a `readOnly` volume stayed writable, for processes and containers. A process's writable volume inside a read-only one was not writable.
- An app that could write on the way to a volume, as where one lies inside another, could put a link there. The agent then mounted the link's target, gave the app its group, and made the app its owner if it was an empty directory of root's.

**Cause.** Linux makes one mount read-only at a time. Volumes were reached by name, through any link.

**Fix.** Each mount below a read-only volume is made so too, up to the next volume. Only root's links lead to a volume or device, and any other refuses the start by name. A volume changes its owner through a descriptor that is checked after it is opened.

**Cost.** A user's own link must be replaced by its target in the spec.

**Two more ways** were found by reading, and kept as known issues.
- Mounts and Landlock rules were made by name, a moment after the check. An app that swapped a folder for a link in that moment got the link's target. Under an agent without root, that could be the node's own files. Now `hostpath` walks a path by descriptors, and each mount, rule and group is taken from the descriptor. runc takes only names, so each volume is first mounted in the bundle. That mount is in the shim's own namespace, where the agent's deletion of the bundle cannot reach.
- A disk that was mounted below a `readOnly` volume after the start arrived writable. Linux cannot pass a mount on as read-only, so such a volume's mounts are now private, as Docker's are.

**Their cost.** An instance sees no disk that is mounted below a read-only volume after its start, an automount included. It also holds one that is unmounted there, until it ends. Writable volumes still follow the machine.

**Tests.** In both runtimes, `TestAReadOnlyVolumeCoversItsDisksAndNotItsWritableVolumes`, `TestAVolumeThatBecomesALinkAfterItsCheckIsNotFollowed` and `TestADiskThatIsMountedBelowAReadOnlyVolumeLaterIsNotWritable`. Also `TestOnlyRootsLinksLeadToAVolume`.
