# A ticket or a `ca.pem` that Windows or a mail program had saved was refused

**Found by** a tester, on real processes.

**It showed** as "is not the file that lodestar wrote", for a file in UTF-16, with a byte order mark, or indented or quoted.

**Cause.** Four readers of PEM each forgave something else.

**Fix.** All go through `certs.PlainPEM`, which decodes with the library that reads YAML and plans, and takes margins away. A ticket's checksum still catches damage. That costs nothing.

**Test.** `TestAPEMFileIsReadHoweverItWasSaved`.
