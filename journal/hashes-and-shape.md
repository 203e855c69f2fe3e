# Proving a refactoring, and guarding the shape

## The problem

Rules had piled up on a few types: `Ledger` had 353 methods, and `Controller` had been cut to about 141 once and grown back to 240. 1,332 statements stood in an `if`'s header, where they read as part of the question. Nothing showed that a refactoring changed no behaviour, since a seed's record has no status text.

## What was built

`lab sim --draw N --hashes` prints three hashes for each seed: the record, the final rows and alerts, and the ledger's digest. The last two are asked for after the outcome is made, so they cannot change a run. Forty seeds take 75 processor seconds.

A script moved the statements. Forty seeds had equal hashes before and after. The 23 in an `else if` became nested blocks, unless the branch before had returned. Two chains then tripped the linter, and the obvious `switch` would have turned a loop's `break` into its own: the seeds run no real coder, so hashes would not have shown that.

`internal/rules` forbids the form, and bounds the methods of the 25 types that had 60 or more. A count is only an upper bound. An exact one would have made every parallel change conflict in one table, so the counts are lowered by hand after a batch of work.

## Limits

The bound can be met by writing a function that takes the type, which moves nothing. It makes the growth visible, and no more. The ledger's digest leaves out copies of reports; the status rows cover those.
