# Carried media

## Whole releases, not patches
A file could hold the same patches as the links. But it may travel for weeks, while the links go on upgrading the
cluster and it deletes old bases, and a stick has room to spare. So each release is whole, with chunks shared within the
file and compressed once: the corpus's 144 MB `js-next` makes a file of 23 MB, in 0.9 s.

## An inbox, not a call
`import` must work before a site's first start. Writing into the store from a second process would need locking, and a
second path for a running node. Leaving a checked file in a directory serves both, at the cost of one more copy and a
look each second. The file stays until the cluster's logic retains its releases: a controller that restarted between
taking it in and committing the intent would otherwise collect them.

## The export that had no report
The first version asked one controller for its notices, on the belief that all three hold the same. The test with no link
then waited four minutes for a report. The leader signs a notice only when a contact can take it, so out of contact,
which is when media matter, the followers have nothing. The ground had the same fault with charters and epochs. An export
now asks all three replicas, and keeps the newest notice of each slot.

## A fetch on media
A tester saw one stay unanswered until the link returned. With the relay frozen, two fetches were carried out and the notices carried back. The one for a missing file had its answer. The other was answered within 20 s of the relay's return. Nothing is lost or wrong: a file's parts are not among the notices that an export takes, and go only over links. The manual now says so.
