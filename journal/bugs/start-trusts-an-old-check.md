# A release could start with damage that its disk took after the full check

**Showed** to a developer who read the promises' limits.

**Cause.** The full check comes up to two minutes ahead. The later ones compared only times of change, which a disk's own fault leaves alone.

**Fix.** After two seconds, a full check stands only while all the bytes are in the kernel's cache.

**Cost.** The later checks open each file. A release that does not fit in the cache is read again, also after the old instance has stopped.

**Test.** `TestWhatWouldBeReadFromTheDiskIsCheckedAgain`.
