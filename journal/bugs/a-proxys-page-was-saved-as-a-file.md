# A proxy's page was saved as an outbox's file

**Showed** to a tester of connectors. A proxy answered a download with its own page and the status 200. `outbox get` wrote that, and exited with 0. Another found that a second `get` took an empty file for another file.

**Cause.** `OutboxDownload` copied so many bytes, and checked nothing. A file's id hashed an empty list of chunks otherwise than none.

**Fix.** The download is checked against the file's id, which covers its chunks. An empty file has one id.

**Cost.** The client hashes what it downloads.

**Test.** `TestAnOutboxDownloadGivesTheFilesOwnBytesOrFails`.
