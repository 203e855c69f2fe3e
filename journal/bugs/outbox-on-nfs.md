# An outbox on NFS sent nothing, or hid a file for good

**Found by** reading what the code assumes of Linux: `assumed/outbox-on-nfs-sends-its-files`. No NFS server ran; the tests give its answers through seccomp.

**Cause.** A denied lease was taken for a writer, and NFS 4 denies every lease on a file with no delegation. Where leases were unsupported, no writer was seen at all, so a half-written file could be taken. A hidden file was put back only by `RENAME_NOREPLACE`, whose error was dropped.

**Fix.** A denial counts only if the folder grants a lease on an unnamed file. Otherwise the agent reads `/proc` for writers. A hidden file is put back by a link, or where there are none under the name `NAME.~INODE~`. Any other failure raises `outbox-stuck`.

**Cost.** Without leases, one reading of `/proc` for each look at a folder that has files. A writer on another client of the server is not seen.

**Tests.** `TestWritersAreFoundWhereThereAreNoLeases`, `TestAHiddenFileIsPutBackWhateverTheFileSystemLacks`, `TestAFileThatStaysHiddenIsNamed`.
