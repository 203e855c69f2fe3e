# After lost disks, another release or other settings came back

**Found by** a tester of histories of commands, on real processes, and then by the search.

**It showed** once a cluster had lost all its disks. A chosen return came back on an older release. A sound release's fallback started beside it. A fallback had lost its hotfix, or gained one that had been left.

**Cause.** The ground gave back only the fallback, and guessed its settings. The cluster chose again from that alone, and took it for what had been serving.

**Fix.** The step names what was chosen. A version says which hotfix its settings are of, and reports say that of the fallback. `Serving` is no longer the fallback if the floor shows that something later had succeeded, which needed no new field.

The tester of this fix found that it dropped the settings of a hotfix that 4.0 had run, whose version names none. `unnamedFix` works those out from the steps. A choice that 4.0 had reported also stayed unnamed, so the answer to a loss names it from the last status.

**Cost.** After such a loss, the fallback no longer stands in while the later release is being proven.

**Tests.** The search's `after-loss-` rules.
