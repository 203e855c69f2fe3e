package api

// Removal is what a removal would do to an app that runs in Kubernetes. It goes by the
// manifests, so it lacks what the cluster has made itself, such as a StatefulSet's claims.
type Removal struct {
	// Generation is the one whose manifests were read: the last that is known to have run there, or else the newest.
	// The objects that other generations may have left are listed too.
	Generation uint64 `json:"generation"`
	// Before and After are the hooks that run, and Deletes and Keeps the other objects.
	Before  []string `json:"before,omitempty"`
	Deletes []string `json:"deletes,omitempty"`
	After   []string `json:"after,omitempty"`
	Keeps   []string `json:"keeps,omitempty"`
	// Unsure are those of Deletes that may never have been made, or may have gone already.
	Unsure []string `json:"unsure,omitempty"`
	// Unpruned is what the cluster reports that earlier versions have left. A removal tries to delete that too.
	Unpruned string `json:"unpruned,omitempty"`
	// Unread says why those are empty or incomplete, if a release could not be read.
	Unread string `json:"unread,omitempty"`
}
