package kube

import (
	"errors"
	"net/http"
	"testing"
)

func TestWhich503IsAnOutage(t *testing.T) {
	const (
		local, aggregated = `{"kind": "APIService", "spec": {}}`, `{"kind": "APIService", "spec": {"service": {"name": "a"}}}`
		known, found      = "service unavailable", `{"kind": "Status", "message": "error trying to reach service: EOF"}`
	)
	for name, c := range map[string]struct {
		words, mark, service string
		outage               bool
	}{
		"the server knows that the service is down": {known, "1", "", false},
		"it finds so":                       {found, "1", "", false},
		"a proxy drops the mark":            {known, "", aggregated, false},
		"the service itself refuses":        {"busy", "1", aggregated, false},
		"a balancer, before a service":      {"no route", "", aggregated, true},
		"a balancer with the same words":    {known, "", local, true},
		"the server, for a kind of its own": {"starting", "1", local, true},
		"the server, for every kind":        {"starting", "1", "", true},
	} {
		answers := map[string]string{}
		if c.service != "" {
			answers["/apis/apiregistration.k8s.io/v1/apiservices/v1.a.example"] = c.service
		}
		client := clientOf(t, answers, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Audit-Id", c.mark)
			http.Error(w, c.words, http.StatusServiceUnavailable)
		})
		_, err := client.Get(t.Context(), Ref{APIVersion: "a.example/v1", Kind: "Pool", Name: "p"})
		if errors.Is(err, ErrUnavailable) != c.outage || errors.Is(err, ErrNotYet) == c.outage {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
