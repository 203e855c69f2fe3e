# The operators' commands on macOS and Windows

A team's laptops could run neither the command line nor the Go client: packages that they import did not compile there.

## What is split, and how

| Option | Verdict |
|---|---|
| A second program with only the operators' commands | Two lists of commands, and two sets of help |
| Stand-ins for every Linux call, so that nodes compile too | Dozens of functions that could never work |
| Build tags on the commands that need Linux, and a few functions for each system | Chosen. Ten commands say that they need Linux |

Windows cannot rename or delete a file that Go has opened in the usual way, and every draft and spool does one or the other. A file that is opened through an `os.Root` can be, so `files` makes them all that way there. `patch apply` is refused elsewhere than on Linux, since no other system is sure to hold a release's exact files.

## One release from any system

Refusing every directory on Windows would have been right and useless. Guessing modes from content alone gives another hash for any script that is only sourced. So git's index decides what it can, and content only the rest: see the table in [the manual](../docs/install.md#on-macos-and-windows). The one guess that remains is that an untracked ELF file has 0755, as a linker leaves it.

Letter case is not compared by a rule of ours, since each file system folds names its own way. A tracked name that the walk never met, and that still leads to a file, has been folded.

## The patch engine

`api` imported it for a dry run's samples: the sampler knows containers, programs and weights, and so needs their coders' packages. It is now `api/sampler`, which the command line passes in. A Go program that does not gets a forecast of whole chunks, which is later and never sooner.

## What was run

Debian's Wine 8.0, with a stand-in for `bcryptprimitives.dll`, which it lacks and Go needs. The build for amd64 ran `deploy` with and without `--dry-run`, `apply`, `wait`, `status`, `get`, `logs`, `events`, `fetch`, `outbox get`, `export`, `backup` to a file and a mirror, `login`, `sign`, `ticket`, `init`, `convert` and `patch make`, against a lab on Linux. The directory had 11 MB, with a program and a hard link. `apply` from Linux then found it unchanged, and Linux deployed under the signature from Windows and applied its patch. `convert` wrote the same bytes on both.

No git for Windows was at hand. The index's rules are tested on Linux, with a real git that checks out as it does there. Nothing has run on macOS.

CI compiles one processor of each system without optimisation: 100 processor seconds for macOS from an empty cache.
