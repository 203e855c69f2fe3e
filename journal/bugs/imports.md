# Imports that were refused cost the ground, and foreign ones were called imported

**Showed as** `custody/refused-imports-leave-nothing-on-the-ground`, `access/viewers-import-holds-up-nobody` and `custody/media-of-another-fleet-are-refused`.

**Cause.** The flood made a table for each sender before it verified the notice. All of an import ran in one turn of the loop.
At a cluster, `import` checked only the node number, which two fleets may share.

**Fix.** Nothing is recorded before verification. An import has at most 100,000 notices, which are parsed off the loop and given to it 256 at a time.
`import --config` wants a notice that the fleet's ground signed, or a charter that its authority endorsed.

**Cost.** One fsync for each 256 notices.

**Tests.** `TestRefusedNoticesLeaveNothingBehind`, `TestAFloodOfNoticesIsRefusedOffTheLoop`, `TestOnlyTheOwnFleetsMediaAreAccepted`.
