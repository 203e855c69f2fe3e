package process

import "slices"

// chooseLog gives an instance that is about to start a log that no other writes. It follows the app's last
// start in that one's log if it can. With two writers, each would rename or delete the other's file.
func (r *Runtime) chooseLog(in *instance) {
	app := in.Instance.App
	if in.Instance.Hook {
		return
	}
	for _, other := range r.live {
		if other.Instance.App == app && !other.Instance.Hook {
			in.keptLogs = append(in.keptLogs, other.Log)
		}
	}
	in.Log = r.ShownLog(app)
	if slices.Contains(in.keptLogs, in.Log) {
		for in.Log = 0; slices.Contains(in.keptLogs, in.Log); {
			in.Log++
		}
	} else {
		in.keptLogs = append(in.keptLogs, in.Log)
	}
	r.ShowLog(app, in.Log)
}

// Prefer implements agent.Preferrer.
func (r *Runtime) Prefer(id string) {
	if in := r.live[id]; in != nil && !in.Instance.Hook {
		r.ShowLog(in.Instance.App, in.Log)
	}
}

// showLastWords has Tail read the log of an instance that has exited, until undo is called.
func (r *Runtime) showLastWords(id string) (undo func()) {
	in := r.live[id]
	if in == nil {
		return func() {}
	}
	shown := r.ShownLog(in.Instance.App)
	r.Prefer(id)
	return func() { r.ShowLog(in.Instance.App, shown) }
}

func (in *instance) logPath() string {
	return in.runtime.NumberedLog(in.Instance.App, in.Instance.Hook, in.Log)
}
