# A test left Pebble writing in a folder that was being removed

**Found by** six shuffled runs of `pebblekv`'s tests on a busy machine, in one of which `TestDamageAtRest` failed with "directory not empty".

**Cause.** When its scrub found the damage, the test went on without closing that store. By inference, a compaction then made a file while the test's folders were removed.

**Fix.** Every such store is closed. Damage is marked in the background even after that, so a late file no longer fails the clean-up. `TestDamageWhileOpen` now copies its open store as a crash would, passing over files that go meanwhile.

**Cost.** None to the product.
