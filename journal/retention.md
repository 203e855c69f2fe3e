# Retention

## The problem
The ground let an app's releases go only when every cluster had reported a purge. An app that was merely removed kept ten releases for good, and so did one on a retired site, which can report nothing. Nobody could see what took the disk.

## Who decides that a release has had its time

| Option | Outcome |
|---|---|
| Each replica by its own clock, as for purges in 2.0 | The ledger never learns of the deletion. Once the clock is put right, or `unused` is raised, it wants releases that no replica has, so all three count as lacking them, and a rollback must first ask the depots. It stays only below level 3 |
| The leader commits a command | Chosen. Replicas delete only what the ledger has forgotten, the audit log has it, and the rule is judged again as the command applies, so a deploy that overtakes it wins |

A clock that jumps cannot be told from a ground that was switched off for a year, and in that case the releases should go. So the rule does not rest on the clock for anything needed: time ends only releases that no served site wants. Two looks, half an hour of elapsed time apart, spare those too from a short jump. A removal counts from the later of the ground's clock and the cluster's, since one that was saved in 1970 would be due at once.

## What counts as wanted
The first draft looked only at the ledger's pairs. Two kinds of site run an app with no pair: one that is served again after a retirement, and one whose deploys a restore has lost. So an app is also wanted while any served site reports it, or has come back and not yet reported.

The design kept a retired site's releases only if they were among the app's last ten. A ship that is far behind would then lose its release within the hour of a retirement, which a token can make by mistake and which can be undone. Such releases now stay for `unused` too.

A returned site already raised `generation-lost` for each app. A first version added `release-gone` beside that; it now takes its place.

## Sizes
The ledger knows each release's whole size, but ten versions of one app share most chunks, so a sum would be several times too large. `storage` reads the manifests, and remembers each app's answer until its releases change. The console asks only on request.

## What went wrong
`lodestar storage` landed with tests of the ledger alone, and its author had never run it. A tester found that every call was refused: the route took the duration for an integer.
