# Executables of any size, in bounded memory

## The problem
At 7496711 a patch release of traefik took 57.0 MB, more than HDiffPatch, although the same engine gave 100 times less than that tool on etcd.
The engine had several sizes past which it silently did something worse, and one reader that gave up on files that run.

| Cliff | What happened past it | Now |
|---|---|---|
| A file and its base over 256 MiB | Pieces of 8 MiB, with no address prediction | One unit of any size |
| 8 million fields; 64 MiB of `.bss` in a unit | The rest were not predicted. Two Go programs have that much | No limit. A large `.bss` shares positions between neighbours |
| Positions of 31 bits | Would have overflowed | 64 bits. Fields keep 32, as an executable's own offsets do |
| A million segments | The shortest were dropped | One for each 32 bytes |
| 32 MiB of new bytes | zstd, 13 to 31% above xz | No limit at the best effort |
| Rubbish in section 0, overlapping sections, no section table | Plain bytes | Faulty entries are blanked, or the segments stand in |
| One target that does not restore exactly | No prediction for its whole unit | The wrong bytes travel as fixes |
| Under an eighth of a program, or a 32nd of an archive, changed | Only the changed chunks were looked at | The whole is, from a 256th on |

## Where the bytes live
| Option | Verdict |
|---|---|
| Cut a program into sections, each a unit | Not built. A reference crosses sections, so every unit needs the shifts of all, and traefik's code alone is 90 MB |
| Stream the target, and keep only the tables | Not built. Restoring needs the whole file: indexes are derived from tables that come after them |
| Map temporary files, and let the kernel choose what stays | Chosen. The same code runs in memory and on disk, and the patch does not depend on which |

A mapping cannot return an error. Space is claimed with `fallocate`, and a fault is caught and returned, so a full disk is an error.

Resident size says nothing here, since it counts cached pages. These are traefik's patch (370 MB inflated, on each side) in a cgroup, on a machine at a load of 60 to 100:

| Step | Apply in 256 MB | Apply in 512 MB | Make in 1,000 MB | Make in 2,000 MB |
|---|---|---|---|---|
| Mappings without read-ahead (1de3fef) | Killed | 14 s | Unfinished after 120 s | 53 s |
| The largest tables mapped too; each pass reads 2 MiB ahead (674e5f7) | 52 s, 3.8 GB read | | 115 s, 10.6 GB read | |

A library of 1.26 GB (LLVM with a section of other programs added) was made in 1,000 MB in 215 s, and applied in 256 MB in 26 s.

Touched pages still counted as resident, 2.3 GB for traefik, which would make the node the kernel's first victim. Unmapping them every 150 ms
took LLVM from 1,268 to 536 MB to make and from 532 to 316 MB to apply, for about 5% more processor time.

The disk's own read-ahead was 8 MiB, which around each stray access would evict everything, so it is off. We expected the tables of ranks
to need real memory, because they are written at random. They do not: the references of one section mostly fall in one or two others.

## The search
An index takes about three times what it covers. Past 128 MiB the target is searched in slabs of 32 MiB, each in a window with the blocks
that its sampled strings vote for. Against an unbounded search, traefik went from 533,496 to 539,361 bytes and LLVM from 10,310 to 10,315.

Votes go to a string's first occurrence. For Go's `.strtab` that is the table of function names, so the window missed the old `.strtab`, and that
section took 17.5 kB instead of 12.4. The blocks at the slab's own place in the source now always get some votes.

## One budget for a node
Each call used to have its own 72 MiB, and slow units four times that. A node now has one budget for all that it applies, and one for all that it makes.
At 176 MiB some patches came within 25 MB of a limit of 256, and at 160 the eight .deb files were killed in one run; at 136 they passed twice.
A semaphore serves in order, so a small urgent patch would wait behind a large unit. Small units have a sixteenth of their own.

## Format 1
Sending chunks to an old site was the fallback in the plan. But the coder is symmetric, one function for both directions, so keeping the old decoder keeps
the old encoder too. On ten of twelve real pairs `--format 1` gives patches of the same size as 7496711, and that release applies all twelve. The two others are searched in windows.
