# An agent in one large binary

## The problem
The agent is the same program as the ground, so it runs every package's initialiser: Pebble, Raft, the HTTP framework.
The aim was 15 MB and 0.1% of a core when idle. The first agent held 28.7 MB, 9.5 MB of it private.

## What was tried
Each figure is one agent on a shared machine, from `/proc/PID/status`. The first was taken during a run, the rest when idle.

| Change | Resident | Private |
|---|---|---|
| None | 28.7 MB | 9.5 MB |
| Cheaper regular expressions | 27.3 MB | 6.4 MB |
| Free the spare heap and page out the program, 20 s after work: at once | 9.5 MB | 5.6 MB |
| The same, two minutes later | 13.9 MB | 5.7 MB |

`GODEBUG=inittrace=1` found the first: one expression with `{0,127}` on a Unicode class compiled to 5 MB and took 8 ms,
in every process. The guess beforehand had been Pebble or Prometheus, which together allocate under 1 MB at start.

The rest was not heap at all, but 21 MB of the binary's own pages: the kernel maps neighbouring pages on each fault, and
initialisers touch a little of everything. Steady work needs about 8 MB of them.

## With an app, and the console linked in
Measured again by `TestIdleAgent`, after an install and an upgrade of 16,000 files. Each cell is the most seen in 250 s.

| Change | Alone | Sharing its program | Of a core |
|---|---|---|---|
| `MADV_PAGEOUT`, 20 s after a release comes or goes | 13.1 MB | 32.3 MB, 13.1 proportional | 0.11 to 0.14% |
| `MADV_DONTNEED` after it; keepalives on one beat | 17.8 and 13.6 MB | 20.5 and 21.5 MB, 11.4 and 11.9 proportional | 0.08 to 0.09% |

Linking in the console made no difference that could be seen. In the run with 17.8 MB, 7 MB of the program was mapped, where
it is otherwise 3.4. I did not find out why.

`MADV_PAGEOUT` really frees pages, but leaves alone any that another process maps. `MADV_DONTNEED` was first refused as flattery,
since it only unmaps. That was wrong for agents that share a file: each kept the others from ever freeing a page. Now each unmaps
what it could not free, and the proportional figure is given beside the resident one. A mapping with anonymous pages is left
alone, since a position-independent build has its relocations in one.

The trigger was the depot's news, which missed checking an app's files again and serving other agents. It is now any spell of
allocation that has ended.

The processor's time went on waking, six times a second, to send or read a keepalive for three controllers. Both ends now send on
one beat of the clock, so an agent wakes about once.

A second, small binary for agents was not built. It would double what is packaged, patched and upgraded.

Metrics are read from the loop when scraped, so they cost an idle agent nothing.
