# A hotfix lost writes if its store's path was written with `$(HOME)`

**Showed** to the tester of the last fixes. `STORE=$(HOME)/17` became `$(HOME)/18` in a hotfix, which was accepted. The old code started on an empty store.

**Cause.** The check of stores knew the data directory only as `LODESTAR_DATA`, though `HOME` is the same directory unless something sets it.

**Fix.** It fills in both, so that hotfix is refused.

**Test.** A row of the table in `internal/ground/hotfix_check_test.go`.
