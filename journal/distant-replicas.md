# Saving a deploy when the replicas are far apart

## The problem
With the ground's replicas 80 ms apart, a deploy of one small file took 1.15 s: 2.55 s in release 2.0. Counting what the client and the ground wait for gave 13 round trips between replicas, on a follower.

| Step | Before | Now |
|---|---|---|
| `status`, to refuse a wrong token or cluster early | 1 | 1 |
| Probing the upload's replica | 1 | 0 |
| Asking what is missing, and a trial | 2 | 0 for a tiny release, else 2 |
| Beginning the upload | 1 | 0 for a tiny release, else 1 |
| Its chunks, and its commit | 2 | 0 |
| Authenticating the submission | 1 | 1 |
| The copy to a second replica | 2 | 0, since it runs beside the step before |
| The log | 3, or 1 on the leader | 2, or 1 |

Every request passed a barrier, so that a revoked token fails at once. The rows are counted from the code; only their sum was timed, and each is worth 80 ms.

## What was done
- **A step that tells nothing needs no barrier.** Chunks and commits are admitted by the replica's own ledger, while it has a leader. A revoked token can store chunks for as long as its revocation takes to arrive, and can do nothing with them.
- **A release of up to 32 KiB is sent whole,** to the replica that last answered. Asking costs more than sending. A refusal then comes from the submission.
- **A small upload is pushed to both peers as it commits,** with the chunks that it brought. A peer asks only for what it still lacks.
- **A follower sends its command straight to the leader.** It used to commit the command, for the leader to find in the log and decide.
- The depot shares its connections with the comparison of ledgers, which runs every ten seconds. After 30 idle seconds a copy used to pay for TCP and TLS again.
- The ground asks for up to 16 MiB of chunks at a time. Four requests of 1 MiB made 50 MB/s the most at 80 ms.

With all but the whole upload's beginning, the median was 0.46 to 0.52 s, too near the goal of 0.5 s. [The figures](../docs/figures.md#a-ground-in-three-regions) are with it. In alternate runs on that machine, 19a2076 took a median of 1.13 s for the small file, and 1.7 to 1.9 s, 3.6 to 3.7 s and 14.1 to 14.6 s for 5, 50 and 300 MB.

## Not done
| Option | Why not |
|---|---|
| Read leases, or remembering a token for a second | No promise may rest on a clock |
| Sending the client to the leader | It wins one round trip where the client is beside every replica, as in the lab. A real client would pay 80 ms for each of its own requests |
| A follower commits an entry that it and the leader have synced | One more round trip saved, but it could answer before the leader knows of the commit. Every read would have to wait for the end of the leader's log |
| Copying a large upload while it comes | The ground may yet refuse it for want of room on the peers |
