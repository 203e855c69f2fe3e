# A file was taken although its only copy rested on a rotten chunk

**Found by** a tester of the core. A bit had flipped in Monday's dump, and Tuesday's shared that chunk. It was deleted from its folder, and never came home.

**Cause.** A store believes that it has a chunk without reading it.

**Fix.** A store of crates reads every chunk of a new crate before that counts as stored. A bad one then counts as missing, and the next try stores it anew.

**Cost.** Each crate is read once more on each computer.

**Tests.** `TestANewCrateIsNotStoredOnARottenChunkOfAnEarlierOne`.
