# An artifact that could not be what was meant ran as a success

**How it showed.** Part of a growing file, links into a download cache and a pointer of Git LFS each ran as the model. A file capability was dropped, and a script of pip's named an interpreter on the builder (five cases of `edge`).

**Cause.** A release was whatever the files were when they were read. Nothing asked whether they stood for something that stays on the builder.

**Fix.** Each is refused by name.

- Files and directories are looked at again after the read, and large files after the upload. A large new file must have no writer, which a lease shows on a local disk under Linux. A writer that has closed its file and paused cannot be seen.
- Links are not followed. That would have shipped the cache, but also any key that a link in a repository names.
- A process may link to the machine's own directories, to its volumes, and to what the builder lacks too.
- A virtual environment always has such scripts, so only one that a command starts is refused. The rest are warned of, as is a set-user-id program.
- In an image, a pointer is refused only under `WORKDIR` and outside libraries.

The ground judges only a release that the app does not have yet, so that no fix of settings waits for a better artifact. It cannot see the builder, which leaves a known issue for archives that are uploaded through the console.

**Tests.** Those in `content/release/steady_test.go` and `ground/inspect/meant_test.go`.
