# `fetch` tore a file that was written through a mapping

**Showed** to the tester of the clients: the pages of a fetched file were of different moments.

**Cause.** A file counted as still if its size and time were. A store to a page that is already dirty changes neither.

**Fix.** After the pause, the file is read again, and must have the same hash.

**Cost.** Each file is read twice. The time that is shown is still the file system's, which lags such writes.

**Test.** `TestAFileThatChangesUnderTheSameTimeIsReadAgain`.
