# A flipped bit made an agent take itself for a copy

**Showed** in a fault run: a machine's stateful replicas and open hooks waited until a person enlisted it.

**Cause.** `data/origin` had no checksum, and a damaged address of a network card still decoded, as another computer's.

**Fix.** The file ends with its SHA-256. A damaged one counts as missing, and is written again.

**Cost.** A copy whose file is also damaged is not noticed by this means.

**Test.** `TestNoFlippedBitMakesADirectoryACopy`.
