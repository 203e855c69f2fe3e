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

## Why MADV_PAGEOUT
`MADV_DONTNEED` would unmap those pages in every case and make the figure look good, while the memory stayed in use.
`MADV_PAGEOUT` really frees them, and leaves alone any that another process maps. So agents in a lab, which share one
file, still show 27 MB each. That is the truth there: the pages are resident, once.

A second, small binary for agents was not built. It would double what is packaged, patched and upgraded.

Metrics are read from the loop when scraped, so they cost an idle agent nothing.
