# `convert` lost a database's volume, and joined or parted directories

**Found** by two testers (`stacks` 3, 8 to 12, 14 and 19; `afield` 2, 4, 5 and 9 to 12).

**Showed.** `./data` with a database in a build's context got no volume. Nested mounts were parted, and a volume and a directory of one name joined. One service's password was in another's file, and a switch became a secret that starred every `1` in a log. Several differences were not listed.

**Cause.** Each mount and variable was judged alone.

**Fix.** The project's places, ports and secret values are resolved first. A writable directory that cannot travel is refused, unless it is the whole context with no database in it. To make it a volume was rejected: for code, that would hide every later image's. The differences that remain each have a note.

**Cost.** A project that mounts a large `./src` for writing must say `:ro`.

**Tests.** `TestInDrawnProjectsMountsShareExactlyWhatTheyDid`, `TestNoServiceHasAnothersSecretInTheClear` and `TestWhatIsNotKeptIsListed`.
