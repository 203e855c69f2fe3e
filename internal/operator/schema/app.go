package schema

// A description's first paragraph goes in the manual's reference. Editors show all of it.
var appKeys = map[string]string{
	"apiVersion":       "`lodestar/v1`, if given.",
	"kind":             "`App` (the default), `Job`, or `Files` for a release that other apps use.",
	"metadata.name":    "Up to 63 lower-case letters, digits and inner hyphens.",
	"metadata.version": "Up to 64 bytes, shown beside the release's hash.",

	"spec.artifact": "A directory, tar, zip or image archive, relative to this file; or `docker://IMAGE`.\n\n" +
		"A tar may be under gzip, zstd, xz or bzip2, and a zip's entries under Deflate, bzip2, LZMA, xz or zstd. The first bytes tell which. " +
		"A release keeps paths, bytes, empty directories, modes, hard links and symbolic links. " +
		"It drops order, owners, times, extended attributes, set-id bits, a checkout's umask, and all that is named `.git`, `.hg`, `.svn`, `.bzr`, `.jj`, `.pijul`, `_darcs` or `.fslckout`. " +
		"A directory that an archive only implies gets mode 0755, as do the entries of a zip with no Unix modes. Of two entries with one name, the later wins.\n\n" +
		"These are refused: a damaged or empty archive; an encrypted zip; Deflate64, PPMd, xz's ARM64 and RISC-V filters and zstd dictionaries; " +
		"a path that is absolute, has `..`, passes through a symbolic link or is over 4,000 bytes; a device, pipe or socket; " +
		"and more than 300 GB (64 below level 4), 2,000,000 entries or 256 MiB of manifest.\n\n" +
		"Python ignores a `.pyc` that is tied to its source's time: compile with `--invalidation-mode checked-hash`.",
	"spec.artifacts": "In its place, one for each architecture: `{amd64: x86.tar, arm64: arm.tar}`.\n\n" +
		"Each cluster gets the one for the architecture that it has reported. Its label `architecture` overrides that, and serves before its first report or below level 2. " +
		"A cluster runs one release, so one with mixed machines needs a multi-platform image, or `machines`.",
	"spec.release":       "In their place, the hash of a release that the ground has.",
	"spec.targets":       "`{clusters: [a, b]}` or `{labels: {key: value}}`. `apply` needs it.",
	"spec.targets.waves": "Such as `[{ring: test}, {kind: ship}]`: the labels of the targets that go first, in order.",
	"spec.required":      "`true`: this generation is never skipped.",
	"spec.secrets": "Variables that only the cluster can read, each `{file: PATH}` or `{env: NAME}`. 16 KiB in all.\n\n" +
		"`$(LODESTAR_CLUSTER)` in a path stands for each target's name. A file loses its last line ending. A release that has a file with just a secret of six or more bytes in it is refused.",
	"spec.runtime": "`process` (the default), `container` or `kubernetes`.",
	"spec.command": "A list, run in the release's directory with no shell. Write `./name` for a file of the release.\n\n" +
		"One that is missing, is not executable or has a CRLF `#!` line is refused. For a container, it replaces the image's entrypoint and command. " +
		"If it exits with 0 within 90 s, as a daemon does, the processes that it left are the instance, until one fails or all have ended.",
	"spec.env":      "Variables, which viewers can read.\n\n`$(LODESTAR_LABEL_KEY)` stands for the cluster's label `key`, as it is when the app is deployed.",
	"spec.replicas": "Instances on each cluster, or `all`; default 1. With fewer machines, fewer run.",

	"spec.health": "One check. With none, staying up is healthy.\n\n" +
		"Checks begin 5 ms after the start and slow to one a second, or every 10 s once proven. Each may take 5 s. " +
		"A proven instance is unhealthy after three failures in a row, and is restarted if it stays so for `rollout.deadline`. " +
		"One that crashes is restarted after 1 s, doubling up to 5 minutes.",
	"spec.health.http": "A path that answers below 400 on `127.0.0.1:$PORT`.",
	"spec.health.exec": "A command that exits with 0.",
	"spec.health.tcp":  "`true`: the port accepts a connection.",

	"spec.logs":         "The lines of the app's output that are sent in the logbook, unasked. Changing it restarts nothing.",
	"spec.logs.keep":    "A regular expression in RE2's syntax, of up to 256 bytes, such as `(?i)error|panic`.",
	"spec.metrics":      "The app's own metrics, which each machine reads every minute for the logbook.",
	"spec.metrics.http": "A path on `127.0.0.1:$PORT` that answers in Prometheus's text format.",
	"spec.metrics.keep": "Up to 32 names of metrics, as that page prints them.\n\n" +
		"A histogram's name keeps its `_bucket`, `_sum` and `_count`. Of an instance's series the first 100 are kept, and the rest counted.",

	"spec.restore":                "How a stateful replica that has no data gets some, before it serves. It needs no contact.",
	"spec.restore.from":           "An app and one of its boxes, such as `backup/dumps`. The newest file that the cluster has taken from it is loaded.",
	"spec.restore.command":        "Loads the file `$LODESTAR_RESTORE` into the empty data directory. It runs as a hook does, and is tried three times.",
	"spec.restore.timeout":        "How long that may take; default `6h`.",
	"spec.outbox":                 "Folders in `$LODESTAR_OUTBOX`, by name. Each file that the app renames into one is brought to the ground.",
	"spec.outbox.within":          "How soon a file should be home. The alert `outbox-late` says when one is not, or when the plan cannot bring it.",
	"spec.outbox.priority":        "`routine` (the default) or `bulk`, as for releases.",
	"spec.outbox.limit":           "The most that may wait on a cluster; default `10GB`. Further files stay in the folder, with the alert `outbox-full`.",
	"spec.outbox.keep":            "How many of the newest files the ground keeps, at least. By default it keeps all, until `outbox discard`.",
	"spec.rollout.maxUnavailable": "Replicas replaced at once, or a percentage; default 1.\n\nA percentage is rounded down, but never to none.",
	"spec.rollout.window.cron":    "When the window for deploys and restarts opens, as cron's five fields in UTC.\n\nRollbacks and removals do not wait for it.",
	"spec.rollout.window.for":     "How long it stays open, such as `2h`. A rollout begins only if it should end within that.",
	"spec.rollout.maxSurge":       "Replicas whose successors start first, or a percentage; default 0.\n\nEach old instance serves until its successor is proven, and then drains. If it is set, `maxUnavailable` is not used. Not with `stateful` or `port`.",
	"spec.rollout.minHealthy":     "How long a new instance must stay healthy to be proven; default `10s`.",
	"spec.rollout.deadline":       "How long each has to become healthy; default `5m`.",
	"spec.rollout.probation":      "How long a generation must run before it is the last good one, and opens a wave; default none.\n\nMeanwhile three exits, ill health for `deadline`, or a rule under `failIf` fails it.",
	"spec.rollout.failIf":         "Rules in PromQL's syntax on the metrics under `metrics.keep`, such as `rate(errors_total[5m]) > 1`. Any that holds on probation fails the generation.",
	"spec.rollout.hotfix":         "`running` gives `--hotfix running` to each urgent rollback that names no generation, and each urgent deploy that changes only settings, if it would wait for bytes. The default is `never`.",
	"spec.rollout.sendAhead":      "`idle` (the default) sends the release to the app's other clusters in idle time, unreadable until it is deployed there. `never` does not.",
	"spec.rollout.onFailure":      "`revert` (the default), or `hold`, which leaves the instances as they are.",

	"spec.hooks.beforeRollout": "A command that runs before any instance is replaced.\n\nIt runs on one machine, one with the app's data if there is any, and ends with its first process.",
	"spec.hooks.onUnknown": "What follows a hook whose outcome nobody saw: `fail` (the default) or `continue`.\n\n" +
		"If its machine dies, `fail` fails the generation after 130 s. `continue` waits until that machine returns or is retired, as later generations do in either case.",
	"spec.hooks.timeout": "A hook that takes longer has failed; default `30m`.",

	"spec.port":     "A fixed `PORT`, even below 1024. Two apps with the same one never share a machine.",
	"spec.machines": "Labels that a machine needs, from its `node.yaml`.",
	"spec.resources.memory": "Such as `512MiB`. Each instance reserves that much, and one that passes it is killed.\n\n" +
		"A root agent uses a control group, and does not count swap. Otherwise the instance's processes are measured once a second.",
	"spec.resources.cpu": "A number of cores, which each instance reserves.\n\n" +
		"A container may have a fraction, as may a process under a root agent whose machine states its `resources.cpu`. Any other process is bound to that many, rounded up, of those that other limited apps use least at its start. It can unbind itself: this guards against mistakes, not a hostile app.",
	"spec.resources.gpu":     "How many of its machine's GPUs an instance has to itself. `LODESTAR_DEVICE_GPU` lists them.",
	"spec.resources.counted": "The same for other kinds of device, such as `{sdr: 1}`.",
	"spec.stateful":          "`true`: each replica keeps its number and its machine.",
	"spec.needs":             "`[db]`: begin only once `db` has run here, and under `apply` as the same files describe it. `{db: 4}` also asks for generation 4 or later.\n\nA failed generation does not count. An app that was never deployed is refused.",
	"spec.uses":              "Up to 8 apps of kind `Files`, each read-only in `$LODESTAR_USES_NAME`.\n\nIt needs them too, and a new generation of one replaces its instances.",
	"spec.discover":          "Apps whose addresses it is given, with no waiting. It may list itself.",
	"spec.overrides":         "Values for some `clusters` or `labels`, applied in order. `env`, `secrets` and `files` add to the app's; `replicas`, `machines`, `resources` and `devices` replace, also by an empty value such as `{}`.",
	"spec.user": "Who a container runs as: `NAME`, `UID` or `USER:GROUP`.\n\n" +
		"By default it is the image's user, but `nobody`, or the agent's `appUser`, in place of root. Write `root` for root: another name for user 0 is refused. " +
		"If the user changes, the old instance is without its data directory while a hook runs.",
	"spec.args":       "In place of `command`: a list that replaces an image's command, and follows its entrypoint.",
	"spec.workingDir": "A container's directory, in place of its image's.",
	"spec.hosts":      "Further names for a container, each for an IP address, or for an app under `needs` or `discover`.",
	"spec.publish":    "Such as `[{port: 8080, to: 80}]`: further numbers for a container's TCP ports, on every IPv4 address of its machine, or on one `address`.",
	"spec.team":       "Teams share each window equally, urgent work apart from the rest.\n\nApps with none count as one team.",
	"spec.files": "Configuration files by name, each `{text: TEXT}` or `{file: PATH}`.\n\n" +
		"They are UTF-8, and count towards the spec's 32 KiB. Each start gets its own read-only copies, which are executable if they begin with `#!`. In a container, one with an absolute name also appears at that path.",
	"spec.stop.signal": "What asks an instance to end; default the image's, or `SIGTERM`.\n\n" +
		"It goes to a process's group, and to each process whose parent has exited. In a container it goes to process 1 alone, which ignores a signal that it has no handler for.",
	"spec.stop.grace": "The time until `SIGKILL`, up to `1h`; default `10s`.\n\nThe lab does not speed this up.",
	"spec.volumes": "Directories of the machine, each `{host: PATH}`, with `readOnly` and a container's `path`. With only a `path`, a stateful container keeps a directory of its own there.\n\n" +
		"A machine that lacks one is passed over. The instance joins the group that owns it, unless that is root's. " +
		"An empty directory of root's is given to the app's user, with a group of its own through which other apps that name it can write. No other owner changes. A machine where another app has closed it is passed over. " +
		"Under a root agent, a process sees later mounts only if the machine's are shared, as systemd makes them.",
	"spec.devices":      "Such as `[/dev/ttyUSB0]`.\n\nA container gets its own node for each. A process needs the machine's node to let it in.",
	"spec.capabilities": "Such as `[NET_RAW]`.",
	"spec.schedule":     "When a job runs: cron's five fields, in UTC.",
	"spec.timeout":      "How long a job's run may take; default `1h`.",
	"spec.onSilence": "What follows a scheduled run whose machine goes silent: `wait` (the default) or `giveUp`.\n\n" +
		"`giveUp` takes the run for ended once its `timeout` has passed, with an unknown outcome. " +
		"`wait` starts no further run or generation until the machine is back, or retired.",
}
