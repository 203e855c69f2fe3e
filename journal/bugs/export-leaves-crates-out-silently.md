# `export ground` left crates out, and did not say so

**Found by** a developer, by reading.

**Cause.** It carries one controller's crates, up to one waybill's worth. That controller may have a new disk.

**Fix.** The controller says what it cannot serve: crates beyond 16,384, those that it has yet to copy, and any that only an absent computer may have. `export` writes the rest, prints that, and exits with 1.

**Cost.** None.

**Tests.** `TestAnExportSaysWhatItLeavesOut`.
