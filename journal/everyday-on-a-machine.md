# What users expect of a machine

Seven small surprises, each shown by an end-to-end case that needs no fault. Only the chosen options were built, and none was timed.

## A secret inside longer base64
A Basic header encodes `user:password`, so the password's characters depend on the name's length modulo three.

| Option | Verdict |
|---|---|
| Decode every run of base64 in the output | Every word is such a run, and the stream would be held until each ends |
| Every 8-character window of the three encodings | Leaves up to 5 bytes at a line's end, and a 16 KiB secret makes 65,000 patterns |
| Skip line breaks in every form | A line that ends in `postgres` is held back if a secret begins so, and is starred at exit |
| **The three encodings, matched across a line break after their fourth character** | At most 3 characters show, where a line ends just inside the secret |

This also replaced the forms that were wrapped at 64 and 76 columns.

## A file that grows
Taking the prefix at once would cut a dump that ends a second later. So the 5 s of waiting stay, and only the last attempt bears growth, and only if the bytes that it read are unchanged.
`TestAFileIsTakenOnlyOnceItsWriterHasStopped` demanded a failure for an appender. It now demands that of a file that is rewritten.

## The last crash
Adding the earlier log to `Runtime.Tail` was the first idea. But a generation's outcome uses that too, and would quote another generation's crash. So only a request for logs adds it, and only if the runtime marked it as failed: a healthy instance that was replaced would spend the budget on nothing.

## Cores
Each start drew its cores. It now takes those that live instances ask least of. Nothing is stored: a new agent reads each shim's affinity. A control group's quota would also allow fractions, but needs root. Running instances are not moved when a core comes free.

## One volume, two apps
`chmod g+w` alone would have passed, since an app joins the group of its volumes. But that was the first app's own group, which also reads its release. A volume now gets a group from a hash of its path. One that its owner has closed, as PostgreSQL does, is not opened again: the second app is refused there. Refusing every unwritable volume would stop apps that only read one and never set `readOnly`.

Two gaps stay. These ways to close them were reasoned through, and not built:

| Gap | Option | Why not |
|---|---|---|
| A volume that 25c844c gave to a container | Share any directory whose owner and group are one number | An administrator's `1000:1000` directory, such as a home, looks the same, and apps that only read it today could then write there |
| A subdirectory of another app | A default ACL on the volume | The kernel then ignores the umask, so the files of an app that relies on `umask 077` would be open |
| | Start such apps under umask 002 | It changes every file that they make, also outside the volume and where no second app ever comes |

## Scripts among the files
A mode in the spec would differ between checkouts, need a new level, and make `apply` see a change in files that had none. `#!` is in the text already.

## The example's backup
One file, overwritten each night, was lost on the night after the database came back empty. The script keeps 30, and fails on a dump with no tables, which raises an alert.
