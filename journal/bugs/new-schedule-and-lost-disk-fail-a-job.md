# A new schedule and a lost disk raise a false `job-failed`

**Found by** a tester of upgrades, on real processes. It is open, and no fix has been tried.

Release 3.0 passes. By reading, 52a900d6 brought it.
