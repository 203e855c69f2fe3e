# Pulling over bad lines, from any registry

A 12 MiB layer never arrived over a line that broke every 2 MiB: each of three attempts began again. A `Retry-After` of 15 s was cut to 3.

| To resume | Verdict |
|---|---|
| The library's seekable body | Its `Seek` to the present offset does nothing, so it cannot reconnect, and it needs `Accept-Ranges` |
| Keep partial blobs on disk, between commands | Not built: a cache to bound and clean, which a pipeline starts without |
| **A reader that asks for the rest** | The chunker and the digest see one stream. It gives up after six breaks with no new byte |

A wait of over five minutes fails at once and names the time, since a pipeline that sleeps for six hours looks hung. A tag is still resolved by HEAD, which costs no pull, and by GET only if that gave no digest.

A program for another processor is named, not refused. A machine may emulate it, and a cluster's report may be older than its machines.
