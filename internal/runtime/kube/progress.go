package kube

import (
	"cmp"
	"slices"
	"strings"
)

// Progress is how far some work has come.
type Progress int

// The stages. Unreported is for work that shows no sign, which an object that does none does not either.
const (
	Unreported Progress = iota
	Working
	Succeeded
	Failed
)

// IsOver reports whether the work has ended, well or not.
func (p Progress) IsOver() bool { return p == Succeeded || p == Failed }

// phases are the words with which operators of backups and workflows say that.
var phases = map[Progress][]string{
	Working:   {"new", "pending", "queued", "waiting", "requested", "starting", "started", "running", "inprogress", "uploading", "finalizing"},
	Succeeded: {"complete", "completed", "succeeded", "successful", "success", "done", "finished"},
	Failed:    {"failed", "partiallyfailed", "failedvalidation", "error", "rejected"},
}

// ProgressOf reads the status of a Job, a Pod, or a custom object that stands for one piece of work. Kubernetes
// has no rule for the last, so this goes by the usual words. A database may say Running too.
func ProgressOf(o Object) Progress {
	ready, isSnapshot := o.Get("status", "readyToUse").(bool)
	switch succeeded := o.condition("Succeeded").Text("status"); {
	case o.Is("Failed") || succeeded == "False":
		return Failed
	case o.Is("Complete") || o.Is("Completed") || succeeded == "True" || ready:
		return Succeeded
	case succeeded == "Unknown" || isSnapshot:
		return Working
	}
	word := strings.ToLower(strings.ReplaceAll(cmp.Or(o.Text("status", "phase"), o.Text("status", "state")), " ", ""))
	for progress, words := range phases {
		if slices.Contains(words, word) {
			return progress
		}
	}
	return Unreported
}

// Ends reports whether a workload is meant to: a Job, or a Pod that is not restarted when it succeeds.
func Ends(workload Object) bool {
	policy := workload.Text("spec", "restartPolicy")
	return workload.Ref().Type() == Job || policy == "Never" || policy == "OnFailure"
}
