# Packing the report

## The problem
The goal is 200 bytes per machine per day from clusters, all overhead included. The first report was plain CBOR with numbered keys, and
`lab sim status-flood` gave 368.

## Where the bytes were
The guess was flapping machines. It was wrong: they are a bitmap of at most 25 bytes, and ride in reports that are sent anyway. Counting
the notices that clusters sent gave 1,585 reports of 841 bytes on average, against 146 kB of everything else. Most were sent in bursts, one
every 45 s while a window's releases settled, and each listed every app. An app took about 50 bytes, 27 of them in three hashes with their headers.

## Options
| Option | Why not, or why |
|---|---|
| Fewer reports | Each in a burst carries an outcome, so status would be late |
| Only what changed since the last receipt | Not built. The receipt is a round trip old, so little is saved in a burst, and a report would no longer stand alone |
| Compress | Not built. The hashes do not compress, and a report is encoded at every change |
| Pack apps as varints, name a release by its place in the held list, and cut the intent's hash to 28 bits | Chosen |

The intent's hash only tells apart two intents with one number after a restore of the ground, and authenticates nothing.

## Result
1,578 reports of 530 bytes on average, 37% less. The same run gave 192 bytes per machine per day, but it also had other changes to the link
layer, so only the size of the reports is this change's. The unpacked form is at commit f6d7ef1.
