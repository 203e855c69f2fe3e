package api

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"
)

// PreferBrief, in a Prefer header, stands for Submission.Brief.
const PreferBrief = "return=minimal"

// forecastTime is allowed for each target's forecast.
const forecastTime = time.Millisecond

type briefKey struct{}

// submitting marks the request that saves or tries a submission, with what travels in its headers.
func submitting(ctx context.Context, submission Submission) context.Context {
	return context.WithValue(withChoices(WithPurpose(ctx, submission), submission), briefKey{}, submission.Brief)
}

func addPreference(request *http.Request) {
	if brief, _ := request.Context().Value(briefKey{}).(bool); brief {
		request.Header.Set("Prefer", PreferBrief)
	}
}

// Forecast gives the whole answer for a submission's that is Brief, and returns any other as it is.
func (c *Client) Forecast(ctx context.Context, saved Saved) (Saved, error) {
	if !saved.Brief {
		return saved, nil
	}
	// Silence means work here. Asking the others too would have all three do it.
	patient, working := *c, time.Duration(len(saved.Clusters))*forecastTime
	patient.silence, patient.patience = c.silence+working, c.patience+2*working
	whole, err := get[Saved](ctx, &patient, "/v1/generations", url.Values{"app": {saved.App}, "generation": {strconv.FormatUint(saved.Generation, 10)}})
	if err != nil {
		return saved, err
	}
	// Only the replica that took the submission knew some of the warnings.
	for _, warning := range saved.Warnings {
		if !slices.ContainsFunc(whole.Warnings, func(known Warning) bool { return known.Kind == warning.Kind && known.Message == warning.Message }) {
			whole.Warnings = append(whole.Warnings, warning)
		}
	}
	return whole, nil
}
