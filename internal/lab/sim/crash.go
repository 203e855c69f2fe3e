package sim

import "slices"

// CrashApps ends a machine's instances, but no hook, since that would rightly
// fail its generation. Nothing crashes on a machine that is frozen or has no agent.
func (n *node) CrashApps() {
	if n.host.Process() == nil || n.host.Paused() {
		return
	}
	apps := n.runtime
	apps.process.Post(func() {
		for _, in := range slices.Clone(apps.instances) {
			if !in.Hook && !in.stopping {
				in.next.Stop()
				apps.exit(in, "signal: segmentation fault")
			}
		}
	})
}
