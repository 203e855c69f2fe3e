# The operator's own line

## The problem
The links to the clusters were built for bad weather, and the line from the operator to the ground was assumed to be a LAN. At 7496711:

| Path | What happened |
|---|---|
| A proxy that takes the replicas in turn | An upload's session lives on one replica, so no deploy was saved |
| 160 kbit/s up, 800 kB to send | "client connection lost" after 32 s. The whole release sat in socket buffers, with HTTP/2's ping behind it |
| A connection that breaks every 40 MB of 120 | Saved after sending 3.0 times the release: each break moved on to a replica that had none of it |

## Reaching one replica through any proxy
| Option | Why not, or why |
|---|---|
| One long request | nginx refuses a body over 1 MiB by default, and a break loses it. Not built |
| Replicas share upload sessions, and gather the chunks at the commit | A second replication protocol, for data that may be abandoned. Not built |
| Tell admins to make the proxy sticky | The default must work |
| **A request names its replica, and any other passes it on** | One header and a stock reverse proxy. It also gives `replicas`, `vouch` and `backup` through one address |

The limit on bodies also stops manifests, contact plans and the console's archives. Rather than mend each, any body may be sent ahead in parts.

## Not sending twice
Asking all three replicas what they lack would send the manifest three times on the slowest line. The release's id picks the first replica
instead, so a repeated command finds its chunks with no question asked. After a break the client stays with that replica for as long as it has
already spent there, up to 15 s.

The bytes under way grow while answers take under 2 s and shrink above 4 s. A longer ping timeout alone would only have moved the
failure to a larger release. On loopback, deploys of 200 MB took 2.2 to 3.7 s before and 1.7 to 2.5 s after (three each, on a busy machine),
so requests of 768 KiB in place of 2 MiB cost nothing that could be seen.

## Wrong guesses
- The stand-in proxies passed, in the end, with a client that demanded TLS 1.3. Debian 12's real nginx offers at most 1.2 by default, and refused every command. The test runs the real one.
- Compression (a status of 15,798 bytes became 1,705) broke `wait` through a proxy that passed `Accept-Encoding` on and dropped `Content-Encoding`. The client now knows gzip by its first two bytes in JSON and events.
- The client took its replica's number from the answer's header. Through that same proxy it then had none, and since chunks kept landing on one replica or another, it counted that as progress for ever. It keeps the number that it asked for, and only a new low in what a replica lacks is progress.
