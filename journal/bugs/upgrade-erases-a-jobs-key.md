# An upgrade from 3.0 erases a key that a chart's Job wrote

**Found by** a tester of upgrades, on real processes. It is open, and no fix has been tried.

It takes an app whose `env` has a reference, and raises no alert. Release 3.0 alone keeps the key. By reading, the fix that fills in such references brought it.
