# Storing images inflated

## The problem
At 7496711 an upgrade of an image with zstd layers cost its changed layers whole: 26.1 MB, where the changed files took 28 kB. Most of skopeo's gzip
was as opaque. A patch had to give back the compressed bytes, and so had to know the compressor.

## The options
| Option | Verdict |
|---|---|
| Compress again on the cluster | klauspost 1.15 reproduces skopeo's zstd and 1.20 does not, and libzstd differs between its versions. Not built |
| Code the stream's own tokens, as packages need | Built (e4cbc24), and kept as `patch make --exact`. Below |
| Store the layers inflated | Chosen (93e0c93). A runtime checks a layer against the configuration's digest of its tar, so nothing needs the compressed bytes |

`patch make`, in bytes, with its processor time on a loaded machine. The Node.js image (26.8.1 to 26.8.2, 119 MB inflated) was not tuned on.

| Image | 7496711 | Tokens | Inflated |
|---|--:|--:|--:|
| Node.js, gzip by skopeo | 4,842,822 (33 s) | 3,891,549 (93 s) | 8,540 (9 s) |
| Node.js, by the zstd program | 23,210,651 (17 s) | 398,779 (52 s) | 8,539 (9 s) |
| Node.js, docker archive with plain layers | 9,555 (5 s) | | 8,525 (8 s); left as it is |
| PostgreSQL, kubectl and Next.js, zstd by skopeo | 26,090,262 | 710,097 (108 s) | 22,264 (19 s) |
| The same, by a gzip that the engine knows | 29,178 (29 s) | 23,486 (36 s) | 22,263 (20 s) |

Inflating also spares the cluster the work of compressing, and lets two releases share the chunks of a changed layer.
Its price is space: 278 MB for 57 or 73 MB, and 4.0 GB for 1.2. Uploads would have grown alike, so their chunks are now compressed with zstd.

skopeo 1.9's `zstd:chunked` drops the end of a tar, so its layers do not match their own configuration. Such an image is refused, as before.

## Pinned digests
Keeping the old manifests, with only the blobs swapped, would prove the link from a pinned digest to the layers. But the result is no OCI layout, so neither skopeo nor a cluster of the
first level could read it. Rewriting digests in the YAML would also change those that an operator reads from its arguments.
So the layout is new, and an annotation lists the former digests. Whoever can write that can write the manifests too. The agent already rewrote each image's name to its own registry.
skopeo and containerd 1.6 pull the result. Nobody can pull by the former digest, since its bytes are gone.

## Who inflates
The ground could do it at submission, for every client at once. A dry run could then not know the size, and the client could not tell that a release is unchanged.
So the client does it, and the ground only for the console, which uploads before it knows the spec: the ground keeps both forms, and the page chooses.

The form is chosen for each cluster. One of the first level keeps the given bytes: its patches cannot open the zstd layers that it holds, and it would not find a former digest.
So does one whose quota is too small, since a deploy that worked must not be refused now. The first version judged that by the chunks that the ground lacked.
A test that repeated a deploy under its request id then got another answer, because another cluster's release had brought most of them. The ground is now asked what the cluster's own release lacks.

## The first upgrade
We assumed that the engine would pair a plain layer with the inside of a compressed one. It took 1.41 MB and 134 s in place of 24 kB. The base's files come to light one depth
later than the target's. A 55 MB program found nearly all its chunks in the unopened text of its old layer, so both were left closed and its addresses were not predicted.
With that allowed for (73d90b5) it takes 22.9 kB and 20 s, also from a tar inside a Kubernetes release, which lies two depths further down.

## What 4 GB showed
[The run](measurements.md#a-4-gb-image) needed so much disk that the agent's copy of the archive, written only to be unpacked, had to go first. It now unpacks from its chunks.
A missing chunk could then pass for a bad image, which is remembered for good. So the depot watches the reads, and believes nothing that was concluded while one failed.
The ground's resident size passed 2 GB, but three quarters of it were mapped scratch files. In a control group of 2 GB, the patch was made and checked.
