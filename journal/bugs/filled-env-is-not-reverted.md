# A revert does not take back a filled Kubernetes `env`

**Found by** a tester of upgrades, on real processes. It is open, and no fix has been tried.

The app stays down after a revert or a rollback. Release 3.0 passes. By reading, 130bffc6 brought it.
