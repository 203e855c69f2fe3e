# One verdict for each row, and one audit entry for each action

## The problem
An outside walk through the console found eleven wrong displays or actions. Read together, they had four causes.

1. **The console judged rows itself.** `state.js`, `Observed.Condition` and `troublesOf` each had their own table of states. Only the alerts knew of failing runs, so a job that always failed was green.
2. **A missing value fell back to another.** `stored(draft)?.release ?? file.release` took an archive that was still uploading, or refused, for no archive, and deployed the file's old code under the new version.
3. **The ground had never been told.** Reports had no homes, no crew's actions, and nothing on whether a retired machine was alive.
4. **A refusal was described where it happened to be made.** An expired token failed before the body was read, so three removals were one entry called `generations`. A deploy was refused at its first read, its upload or either of two trials.

## What was chosen
- `status/verdict.go` gives each row its state, cause, need of attention and allowed actions. Rows are shared between readers for a second, so only the actions are worked out for each caller. The kind of app needs a spec from the disk, and is remembered by the intent's hash. `observed.state` is unchanged, since scripts read it.
- An archive, once chosen, is the only release until it is dropped with a button.
- Reports carry `Homes`, `RetiredUp`, `RetiredDown` and `Crew`. All are empty for a stateless cluster with an idle crew, and 25c844c skips them.
- The crew's actions are a short log in the cluster's Raft state, dropped on a receipt. The ledger keeps a key for each ID, so an old disk repeats no entry. A ground below level 3 confirms them unaudited, since 25c844c's replicas would count entries differently.
- A refused request's body is read for its description. Reads and uploads that prepare a deploy carry a header that names it.

## Options that were dropped
- *Work out the crew's actions from the differences between reports.* It needs no format, but a hold and its release between two contacts leave no difference.
- *Put dead retired machines in `Down`.* Four readers take `Down` for "down and missed", and a 25c844c ground would count them twice.
- *Begin each deploy with a trial, so that the first refused request describes itself.* That costs every deploy a round trip on the operator's line.
- *Send all ETAs at every pulse of a watch.* The stale times after a promotion were not the booking's, as I first guessed: a new shipment is always booked afresh. The watch sent only touched rows, and the rest every 30 s. Now one change has the rows with an ETA read again, at most once in two seconds, and only those that moved are sent. Its cost at 200,000 rows is not measured.

## What is weaker than it might be
- The header is the client's word. It labels only refusals of `status`, `uploads` and `parts`, and the refusal's own text stays.
- A cluster that loses its log loses the crew's unreported actions. Past 200 unconfirmed ones, the oldest become one entry that counts them.
- A token that 25c844c revoked left no name, so its use is not audited.
- A viewer of one cluster used to see no entry that also named another. It now sees the entry without the other's name, and without a refusal's reason, which might name it.
