# An entry of files left an empty file in a volume

**Showed** to a tester of containers. The good release then read it, and failed.

**Cause.** runc makes a file to mount on, and a volume keeps it.

**Fix.** The runtime notes each such file, and deletes it at the first start that does not want it, if it is still empty and root's.

**Cost.** A hook still sees it. Those that 3.0 left are not known, and stay.

**Test.** `TestAConfigurationFileLeavesNothingInAVolume`.
