# Nine known bugs of machines

Each had been left with a reason. This is what was wrong with the reason, and what the fix costs.

## A stateful replica's folders
**Deleted just before a start.** The earlier idea, comparing identities after the start, only raises an alert, and misses an app that writes a file and crashes. The cause was that a runtime *makes* a missing directory. An instance now carries `CheckData`, which the runtime calls before it makes anything, and again when all is made and the command has yet to run. A refusal marks the folder as missed, since a volume that was seeded afresh has files and would pass for a move. The comparison after the start is there too, for a swap under a running app. It costs two more looks at each folder, and a look now reads two names, where it listed the whole directory.

**An emptied directory, put back from a copy.** To the agent it looked like a mount point without its disk: another inode, and empty. Tagging it as empty while the app runs had been rejected, since files written later would be unguarded. The tag now keeps "had files" and gains "was empty when last seen", which is never set for a folder on a mount of its own. So the copy starts, and a missing disk still waits. A running replica is now inspected every ten minutes for good, as containers were. The expected-failure test also wanted no `data-lost`. That cannot be: the same directory raises it after any reboot, which `promises.md` lists as a limit. The plain test expects the alert.

Also considered: recognising a copy by the tags' own inodes having changed. A backup that leaves out the data's contents would then start empty.

**A purge by 2.0.** No new tag was needed. The folder's tag had 29 spare bits, which now hold a hash of the data's age and replica. That covers a set-aside by 2.0 too.

## Falling back to 2.0
The installed 2.0 counts the starts and changes the program itself, so the new program cannot simply decline.

| Option | Outcome |
|---|---|
| Store `Spare = Current`, so that 2.0 counts nothing | A program that dies at every start could never be replaced from the ground. 2.0 gets no work on a raised cluster, but it can be sent an upgrade |
| Clear the count at the tenth start, up to nine times | Built first. If that one start was killed early, the next fell back ([testers.md](testers.md#probation-the-tenth-start-and-three-excuses)) |
| At each start, move the earlier ones out of the count, up to 90 | Built. A fault that passes costs no fallback, and one that lasts still reaches 2.0 after 100 starts |

The moved starts have their own file, since 2.0 rewrites the state without fields that it does not know.

## Kubernetes
**No revert after a call-off.** It was thought to need `Purge` to rise later, which changes the keepers' rule. It needs only an exception to "a purge voids every version before it". The log keeps the good version through the removal (`Spared`). The generation that follows a call-off records it in `Begun.Restored`, with the purge that it has outlived. 2.0 skips both fields, and behaves as before. If the log is lost during the removal, there is still no revert. The cluster keeps that release through the next deploy, which the ground's quota may have counted as freed: one release at most.

**A later `--abandon`.** One number said both "this generation skips hooks" and "this one waits behind you", and agents kept the larger. They are two fields now.

## Shared volumes
| Option for subdirectories | Outcome |
|---|---|
| A default ACL on the volume | Linux then ignores the app's umask, so `umask 077; echo secret >f` would be readable |
| Umask 002 for an app with a shared volume | Built. An app's own umask still wins. Directories that were made earlier keep their modes |

A volume that 2.0 gave to a container looks exactly like one that an administrator set up. Refusing the second app would break those that only read there. So it is shared only on evidence: another app's container runs as its owner, and names it as writable. The old test had only a `chown`, which is the administrator's case; the new one runs the container, and checks both.

That evidence was a living process, so it went when the container stopped. It is now a note on disk, made at each start of a container, and at each start of the agent from the versions that its slots last ran. The owner of any app's data directory was weighed as evidence by itself, since that also outlasts a removal under 2.0. It was refused: many images run as 1000, and so does the owner of `/home`'s first directory. A container that 2.0 itself removed has left no record of its volumes on the machine, so its directory was taken for an administrator's.

Times of birth tell the two apart. 2.0 gave away only an empty directory, at a start of the container, so nothing at its top is older than that app's data directory, and both have the same user and group. A home has older files. So a directory is now shared if a data directory with no note matches it in that way. The mistake that remains possible: an administrator's directory of that very user and group, all of whose entries are younger than the data, which a privileged deployer names as writable. A purge by 2.0 deletes the data directory too, and leaves no trace of the user. Only the ground's history could speak then, and it does not know an image's user. That stays a known issue.

## Base64
Finding a form that is divided in its first four characters is easy in a whole text. A stream would have to hold back the last letters of about one innocent line in ten, until the next is printed. So it waits only where the line ends in twelve mixed-case characters of base64, or the form begins a word. A secret's base64 that is glued to an ordinary word, and divided within three characters, showed those three in a stream. No rule for an append-only stream can mend that, since `keyY29` and `in sync` look alike until the next line. A timer would only narrow it. So the log now takes its last write back: such an end is shown at once, and truncated away if the next line goes on with the secret. Between the two lines a reader can still see it, as it can any innocent line. The extra forms that began at the fourth character went.

Nearly all of those innocent lines match by one character. Two match about one ending in a thousand, by arithmetic, so two or more are now always held back. The first character cannot be: holding it, or showing stars for it, cuts `port 8080` to `port 808` for as long as an app is quiet, and so tells every reader of innocent lines the very character that it hides. That stays a known issue, with a test.
