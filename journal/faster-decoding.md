# Where a controller's time goes

All figures are processor seconds on a machine at a load of about 50. Variants ran at the same time on the same cores, so that each met the same noise.

## The strong coder
Its arithmetic was in AVX2 and NEON already. Applying a first install of git and bash, 5 MB from 1.2 MB of patch, took 24 s. Of that, 31% was waiting for the buckets of 19 contexts, twice a byte, and 27% the vector kernel. No other function had over 6%.

| Change, for bash alone | Seconds |
|---|--:|
| Before | 7.5, 7.1 |
| Prefetch to the second level, in place of loads | 6.7, 6.3 |
| Also fetch the second nibble's buckets early where the value is known, as in training and in the encoder | 6.5, 6.4 |
| Also guess that nibble from the cells | 6.5, 6.4 |

| Tried on top of the third row | Result |
|---|---|
| Guess the nibble from the repeat finders | 5.7 and 5.9 s against 5.9 and 5.8 |
| Pad the outlooks' rows, which share cache sets | 5.9 and 5.8 against 5.8 and 5.9 |
| Prefetch the finders' slots in batches of 64 | With the padding, SciPy's upgrade took 20.8 s against 20.3 |

The third row was kept. In three further pairs it took 0.89, 0.91 and 0.95 of the old time, and for SciPy's upgrade 0.94 in one.

What stands in the way is the format. Each byte needs 38 cache lines whose addresses follow from the byte before, and each bit 24 inputs in six mixers. Were both free, a decoder would be only 2.4 times as fast. A real gain needs fewer contexts, and so more bytes, which the quicker efforts already offer.

## An install at a quick effort
555 MB of libtorch, SciPy, pandas and Transformers, from 93 MB, into a store on disk, takes 6.1 s: 11 s a GB.

| Work | Share |
|---|--:|
| Restoring x86 addresses | 29% |
| zstd | 27% |
| System calls, half of them the store's writes | 17% |
| SHA-256 | 9% |
| Cutting chunks | 8% |

Nothing there is waste, so the gain was in the waiting. A large file was cut, hashed and stored by one goroutine, after its last piece. Now only the cutting is in order. On four shared cores the install went from 4.0, 3.9, 4.5 and 4.4 s of wall time to 3.5, 3.5, 3.9 and 3.9.

All three controllers still do this work, and each stores the release. One could copy from another instead. But that comes after the first has ended, fills the LAN while machines fetch, and leaves nobody at work if the first dies. Their cores are idle otherwise, so it was left.
