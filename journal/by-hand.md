# Redis by hand, from the manual alone

The program was built from 78901ba with `go install`, and the clone was then deleted. Everything below ran in an empty folder elsewhere, on a computer whose load stood between 200 and 600 on 32 cores.

- `lab demo` ran to its end in 52 s, as the user `nobody`, and left nothing in its folder.
- Each command of [a first release](../docs/first-release.md) did what the page says.

## Redis

Two Debian builds of `redis-tools` 7.0.15, `deb12u7` and `deb12u10`, were each unpacked with `libjemalloc2` and `liblzf1` into a folder of 6.7 MB, with a link named `redis-server`. The fleet was `lab up practice --speed 300`.

```yaml
metadata: {name: redis}
spec:
  artifact: ./redis
  command: [usr/bin/redis-server, $(LODESTAR_FILES)/redis.conf]
  env: {LD_LIBRARY_PATH: usr/lib/x86_64-linux-gnu}
  secrets: {REDISCLI_AUTH: {env: REDIS_PASSWORD}}
  files:
    redis.conf:
      text: |
        bind 127.0.0.1
        port $(PORT)
        dir $(LODESTAR_DATA)
        appendonly yes
        requirepass $(REDISCLI_AUTH)
  health: {exec: [usr/bin/redis-cli, -e, -p, $(PORT), ping]}
  replicas: 2
  stateful: true
```

After the first step, each of the four instances was given a key of its own. After each later one, the running programs were hashed through `/proc`, and asked for that key.

| Step | Forecast to send | Status | Seen from outside |
|---|---|---|---|
| Deploy `u7` to the Moon and Mars | ~857 kB | running, 2/2 on each | Four servers of `u7`, not as root |
| Upgrade to `u10`, the Moon first | ~1.77 kB | running, 2/2 on each | Four of `u10`, with their keys |
| Deploy it without `liblzf` | ~117 B | failed on the Moon, halted on Mars; `wait` exits 4 | Four of `u10`, one of them restarted, with their keys. `explain` has the loader's message |
| `rollback --to 1` | 0 B and ~3.47 kB | running, 2/2 on each; no alert | Four of `u7`, with their keys |
| `remove --purge` | 0 B | removed | No server, and no append-only file |

`logs` and `fetch` of `dump.rdb` worked too, and Ctrl-C left no process.

## What was noticed

Nothing needed a fix.

- The dry run of the first deploy guessed 4.47 MB, five times the real deploy's guess. The ground has none of the bytes during a dry run.
- Two ground replicas each logged once that the disk "accepts no writes; it may be full". It had 60 GB free, but was shared with many builds. They went on by themselves.
