# Changes to the fleet, and a ground that has gone back

## The problem
A colleague's older directory retired a cluster. A restore brought back revoked tokens and replaced keys. A restore drill took
production over. Each exited with 0.

## An older directory
A time or a counter cannot tell it: running `init` again in the old copy makes both look new. So the directory keeps the
fingerprints of all the fleets that it has described, and the ground looks for its own among them. That needs no state on the
ground, and works after a restore. Its cost is `--overwrite` for two admins who keep separate directories. The list travels in
the query, since a replica of 7496711 refuses unknown fields in a body.

## A key that has not arrived
Accepting both keys until the new one is heard does no harm to the site, but a thief could then keep the old one alive.
Undoing the change brings a replaced key back. So reports count the keys that their sender holds, and the change is refused
until they show the new one. A theft cannot wait, hence `--revoke-key`.

## Which vouchings suspend tokens
Suspending at every one would stop all automation after the loss of one computer, although two intact logs hold every
revocation between them. So it happens when fewer than two replicas have a log of their own. A backup counts as none.

A report that shows the ledger to have gone back suspends nothing, or one stolen cluster could lock every operator out.
It only makes the counters jump, all of them, since clusters that are not yet heard may know more too.

## An admin's token from the authority
A signed request for one new token was the first design. But a ground that waits needs a vouching first, which needs a token,
and a signed vouching could be replayed. A pass that is signed with the time works for every operation and lapses in ten
minutes. It is the one check that compares two clocks, and both are on the ground.

## A plan's epoch
Counting from now moved every window when the same file was applied again. Always keeping the last epoch would silently
misplace next week's file. A file that shares a start time with the present plan is an edit and keeps the epoch; any other
with relative times is refused until it is given one.

## A drill
The ledger notes where its replicas listened. Comparing that at every start could silence a ground that had merely moved, so it
is compared only between a vouching that was made elsewhere and the next `fleet apply`. One shared address means the same ground.

## Two changes at once
A change is drafted off the loop against the fleet as it was read, and the ledger refuses it if another came first. The loser used to be told to repeat it, with a new
request id, since refusals are remembered too. Forgetting this one refusal would be a new rule, which a replica of 7496711 would not follow. So the proposer drafts
again under an id that is the hash of the last. Any replica derives the same chain, and goes on only from a refusal on record, so a request still takes effect once.
A deploy that a change overtakes goes the same way.
