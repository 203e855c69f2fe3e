# A probation keeps a port from the app that it needs

**Found by** a tester of upgrades, on real processes. It is open, and no fix has been tried.

Both wait once that app's machine dies. Release 3.0 passes. By reading, a1d0e664 brought it.
