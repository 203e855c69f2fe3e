# Setting data aside moved the disk that was mounted on a volume

**Found by** a tester of containers and Kubernetes.

**How it showed.** After a failed restore the mount was under `aside`, the replica wrote to the system disk, and the next boot covered that.

**Cause.** A rename takes along the mounts below a directory.

**Fix.** With a mount among them, volumes move one by one. An empty mount stays, and any other stops the move with its name.

**Cost.** None.

**Test.** `TestNoDiskIsMovedWithWhatIsSetAside`.
