package server

import (
	"net/http"
	"slices"

	"lodestar/api"
	"lodestar/internal/content/upload"
)

// rightsOf is the caller of a request that may be a dry run.
func rightsOf(caller api.Caller, dryRun bool) api.Caller {
	if dryRun {
		return caller.InDryRun()
	}
	return caller
}

// onlyMeasures reports whether a request under /v1/uploads opens no upload and stores nothing.
func onlyMeasures(r *http.Request) bool {
	return slices.ContainsFunc([]string{"/missing", "/added", "/lacked", upload.GuessPath}, func(path string) bool { return r.URL.Path == "/v1/uploads"+path })
}
