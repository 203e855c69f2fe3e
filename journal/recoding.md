# Seeing through xz, zstd and images

## The problem
At 7496711 an upgrade of eight Debian packages took 38.2 MB of their 40.3, a squashfs of the same files 30.1 MB, and three conda packages 35.1 MB.
The patches of their contents took 3.5, 3.5 and 0.76 MB. The compressed bytes must come back exactly, since packages are signed.

## How to get the same bits back
| Option | Verdict |
|---|---|
| Compress again with the writer's own algorithm | An experiment reproduced 1,444 of 1,444 xz blocks, at no cost in bytes. It serves one writer at one version (libzstd's output differs between releases), and would be a port. Not built |
| Send the tokens through the ordinary delta | Every distance across an insertion changes. Not built |
| Code the stream's own tokens, given the new text and the old stream | Chosen. It asks nothing of the writer |

LZMA's range coder leaves a writer no freedom, so tokens and chunk headers settle it. zstd leaves the tables. They are predicted from each block's
histograms, and the differences go into the frame, which is patched like any file. We meant to compute checks and indexes, as for gzip. They change
only with their block and cost under 30 bytes beside its hundreds, so they are kept as they are, and every kind of check works with no code.
Make rebuilds each stream before it trusts it.

## Bounded memory, on four cores
The experiment held whole files and 185 MiB of tables, on one core. Here the text goes by in rounds of 2 MiB, as four lanes that share one finder
over the last 8 MiB, in about 140 MB at any size. Matches from further back read scratch space. The encoder names the old pages that each lane resembles,
so a decoder needs no index of the base. The first version gave the experiment's sizes: 1,359 kB of tokens on the packages against 1,369,
822 kB against 793 on conda, 751 against 702 on the squashfs.

## The model
Tokens, in bytes, of four streams: 10 MB of libperl, python3.11-minimal and systemd under `xz -6`, and 9 MB of SciPy under `zstd -19`.
Seconds are processor time to open both releases and encode, on a loaded machine, so within about 10%.

| Step | libperl | python | systemd | SciPy | s |
|---|--:|--:|--:|--:|--:|
| First version, e4cbc24: chains of 2, 3, 4, 7 and 16 bytes, 16 links deep | 57,585 | 106,639 | 90,843 | 107,459 | 14.5 |
| Lanes do not pool their weights; rejected | 58,051 | 107,713 | 92,125 | 108,968 | 13.9 |
| Tables four times as large; rejected | 57,424 | 106,215 | 90,516 | 107,009 | 14.7 |
| Old pages of 4 KiB, not 16; rejected | 57,984 | 107,277 | 90,874 | 107,789 | 14.0 |
| Trust the old token after 4 hits, not 12; rejected | 58,907 | 108,840 | 93,160 | 110,630 | 13.9 |
| After 32 hits; 24 was kept | 56,385 | 105,600 | 89,186 | 105,958 | 14.8 |
| 48 links deep | 55,726 | 98,408 | 85,158 | 97,475 | 16.6 |
| Follow the chain of the rarest gram in the wanted text, 16 deep; faster learning | 53,372 | 91,057 | 78,823 | 89,914 | 13.1 |
| The same with chains of 2, 3 and 5, 32 deep; rejected | 54,647 | 99,151 | 82,734 | 117,009 | 11.6 |
| With 2, 3, 4 and 7: 872a41f | 53,137 | 89,715 | 77,985 | 89,397 | 12.0 |
| Track the stream's own prices, for lengths and literals | 50,099 | 84,717 | 74,256 | 87,217 | 12.8 |
| Also look two or three tokens ahead at those prices: Best, c2ea0ba | 46,442 | 73,024 | 68,348 | 78,301 | 16.8 |
| Best with no old stream, looking one token further | 75,259 | 85,464 | 97,704 | 84,079 | 15.5 |
| 6 links deep and no prices: Quick | 55,396 | 97,216 | 81,978 | 105,089 | 9.3 |
| No finder: Fast | 194,987 | 669,721 | 313,330 | 951,254 | 4.8 |

We guessed that the old stream would do most of the work, and that changed text would cost the most. Neither holds. Where text is recompiled or
reordered, the old stream saves under 15%. Where it is the same, xz still parses it differently, since its prices have drifted: libperl is 97% unchanged,
and its tokens cost as large a share as Python's. What paid was finding exactly the matches that the writer saw, and knowing their prices.

We also expected small streams to need trained weights. With no base, files of 19 to 88 kB take 2.1 to 4.1% of their size, so there are none.

A full shortest-path parse was not built: the experiment gained 31% of the tokens with it, at four times the time. Looking ahead gains 13 to 19% for 40%
more time. By our estimate that pays on links below about 300 kbit/s, so only Best does it.

## What the contents turned out to be
With xz open, 2.75 MB of the 3.45 MB for the Debian files was PostgreSQL's LLVM bitcode. Each module names its source directory, which holds the version,
and its fields are not aligned. Spelling each field out as a varint took that to 1.07 MB, more than all the tuning above. 655 kB of what remains is one index file.

Most `.conda` files stayed shut at first, at 20.5 MB for the pair: they keep even small sizes in zip64 fields.

| Pair, bytes | Best public tool | Best experiment | e4cbc24 | c2ea0ba |
|---|--:|--:|--:|--:|
| Debian packages | 38,197,854 | 3,504,645 | 4,950,905 | 2,859,579 |
| squashfs, xz | 30,082,989 | 4,078,507 | 4,200,869 | 2,336,239 |
| conda | 34,956,086 | 754,028, the contents alone | 20,501,228 | 1,271,003 |
| ext4 | 6,227,007 | 4,110,115 | 3,445,098 | 1,734,492 |

The delta coder also improved between those commits.

## Images
Reading a file system only yields a list of pieces, and one routine puts any such list back. So a misread image costs bytes and never correctness,
and a new kind needs a reader alone. Holes are filled with zeros, since `mke2fs -d` leaves them in programs, whose offsets must stay true.

## Whether to open at all
On a first install the contents and tokens may cost more than the stream. No cheap estimate tells, so Best codes the contents, and starts again without
the containers that lost. The first version took each file's cost from the coder's tally. In a shared unit that is spread by length, and it charged
12.7 kB for noise that takes 18.7. Containers on trial now have units of their own.
