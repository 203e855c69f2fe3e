# Changing the ledger's rules under three replicas

## The problem
Each replica applies the log itself. The quota, rollbacks and waves all had wrong rules, and a fleet on 7496711 upgrades one
replica at a time and may go back. Nothing compared the replicas' results. Also, any token could stop all three for good:
CBOR writes text that is not UTF-8 and refuses to read it, so `token revoke jos\xe9` entered the log and panicked at each start.

## What was chosen
- **One switch.** Format 3 begins at the log entry whose charter raises the ground's level. A changed rule stands beside the old.
- **The proposer foresees.** Before the switch, the proposer drafts a submission under both sets of rules, and refuses it if they
  disagree. So an unraised fleet gets a refusal in place of a wrong answer, and its log stays the old one.
- **Remarks.** Suspending tokens, the plan's epoch and retired numbers are needed at any level. No rule reads them, so an older
  replica may drop them. They take field numbers 46 to 49, which the digest skips.
- **Refusals are audited as submissions.** 7496711 already records a submission that its proposer refused, under any action name.
  A new operation would have left unraised fleets unaudited.
- **Applying is total.** Writes keep an undo list. A runtime fault undoes them, reloads the caches and answers with an error.
  A fault of the disk is let through, since it is not the same on all three.

## The digest
These were weighed, and only the last was built.

| Option | Why not |
|---|---|
| A hash chain of writes, kept in the ledger | It could begin only at the switch, and the mixed period is the risky one |
| A hash of the whole key space on demand | It reads 0.6 GB for each year of history, on the loop |
| The proposer's digest in each command | More bytes and machinery, for a ground that is idle between most commands |
| A sum of the hashes of the records in play, refreshed for changed keys when asked | |

7496711 has no digest, so the mixed test upgrades its replicas at the end and compares what they wrote. With one rule taken
out from behind the switch, that test fails. The digest leaves out copies of reports, whose newer fields an older replica drops.

## The quota
Four copies of the largest release bounded a share. Twelve required 2 MB releases then fitted a quota of 10 MB, and reading showed
that a held cluster also kept up to 32 ordinary waiting releases. Counting all of those would refuse every busy app on a slow
link. So the cluster now lets an overtaken release go, and `message.Kept` says which for both sides. None of `day-small`,
`rush`, `storm` and `relay-full` has a new refusal.

## A wrong guess
The first rule for rollbacks passed over any untried generation whose release had failed on that cluster, whatever its spec.
Drawn seed 1000055 deploys a release with a bad variable, then the same release mended, and its rollback was refused.
A failure now counts against a release only together with its spec.
