# Where apps' control groups lie

On cgroup 2 the agent made `/lodestar` and wrote in the root group, which is systemd's alone.

| Option | Verdict |
|---|---|
| Under the agent's unit, with the agent in a leaf | Apps outlive the agent, so the group stays divided, and systemd cannot put the next agent in it |
| `DelegateSubgroup=` | Needs systemd 254, and Debian 12 has 252 |
| A transient scope for each instance | Needs D-Bus, and a second path without systemd |
| **Delegate `lodestar-apps.service`** | It already lives as long as the apps do. It needs one idle process, or systemd removes its group |

These were reasoned, not tried: the build machine has cgroup 1 and no running systemd. The test uses plain directories, and the unit passed only `systemd-analyze verify`. runc still asks for its controllers in each group above its own.
