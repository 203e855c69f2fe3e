# A host volume gave more than its spec said

**Showed** in tests written while reading the code.
- A disk that is mounted below a `readOnly` volume stayed writable, for processes and containers. A process's writable volume inside a read-only one was not writable.
- An app that could write on the way to a volume, as where one lies inside another, could put a link there. The agent then mounted the link's target, gave the app its group, and made the app its owner if it was an empty directory of root's.

**Cause.** Linux makes one mount read-only at a time. Volumes were reached by name, through any link.

**Fix.** Each mount below a read-only volume is made so too, up to the next volume. Only root's links lead to a volume or device, and any other refuses the start by name. A volume changes its owner through a descriptor that is checked after it is opened.

**Cost.** A user's own link must be replaced by its target in the spec.

**Left.** Mounts are still made by name, a moment after the check, so an app that is running and swaps a folder for a link in that moment is not caught (`TestKnownBugAVolumeThatBecomesALinkAfterItsCheckIsMounted`). Pinning each volume with a mount in the container's bundle was weighed and not built, since the bundle is deleted whole. A disk that is mounted below a volume after the start is writable until the next one.

**Tests.** `TestAReadOnlyVolumeCoversItsDisksAndNotItsWritableVolumes` in both runtimes, and `TestOnlyRootsLinksLeadToAVolume`.
