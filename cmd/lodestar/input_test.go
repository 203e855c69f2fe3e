package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"

	"lodestar/api"
)

// schema is the part of the API's description that says what a request may hold.
type schema struct {
	Ref        string `json:"$ref"`
	Type       any
	Format     string
	Properties map[string]schema
	Items      *schema
}

type operation struct {
	Parameters []struct {
		Name, In string
		Schema   schema
	}
	RequestBody struct {
		Content map[string]struct{ Schema schema }
	}
}

type description struct {
	Paths      map[string]map[string]operation
	Components struct{ Schemas map[string]schema }
}

// odd yields the value with one part, at any depth, replaced by each odd value of its type.
func (d description) odd(s schema, value any) (variants []any) {
	if s.Ref != "" {
		s = d.Components.Schemas[s.Ref[strings.LastIndex(s.Ref, "/")+1:]]
	}
	switch kind := fmt.Sprint(s.Type); {
	case s.Format == "date-time":
		return []any{"9999-12-31T23:59:59-23:00", "9999-12-31T23:59:59.9Z", "0001-01-01T00:00:00+23:00", "1970-01-01T00:00:00Z"}
	case strings.Contains(kind, "string"):
		return []any{"", "jos\xe9", "a/../\x00%s", strings.Repeat("é", 1500), strings.Repeat("a", 20_000), "2562047h"}
	case strings.Contains(kind, "integer"), strings.Contains(kind, "number"):
		return []any{0, -1, 1 << 31, 315360000, int64(math.MinInt64), int64(math.MaxInt64), uint64(math.MaxUint64)}
	case strings.Contains(kind, "boolean"):
		return []any{true}
	case s.Items != nil:
		variants = []any{[]any{}, []any{nil}}
		var first any
		if list, _ := value.([]any); len(list) > 0 {
			first = list[0]
		}
		for _, item := range d.odd(*s.Items, first) {
			variants = append(variants, []any{item})
		}
		return variants
	}
	fields, _ := value.(map[string]any)
	for _, name := range slices.Sorted(maps.Keys(s.Properties)) {
		for _, field := range d.odd(s.Properties[name], fields[name]) {
			changed := map[string]any{}
			maps.Copy(changed, fields)
			changed[name] = field
			variants = append(variants, changed)
		}
	}
	return append(variants, map[string]any{"": ""})
}

func TestNoRequestStopsAReplicaOrALaterRead(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	client, browser := s.client(), s.browser()
	deploy, mars := tinyDeploy(t, client, "hello", "one", "mars"), api.Targets{Clusters: []string{"mars"}}
	grants := []api.Grant{{Role: api.Viewer}}
	sound := map[string]any{
		"/v1/generations": deploy,
		"/v1/trials":      api.Trial{Submission: api.Submission{Action: api.Deploy, App: "hello", Targets: mars, Spec: deploy.Spec, Release: [32]byte{1}}},
		"/v1/steerings":   api.Steering{Verb: api.Pause, App: "hello"},
		"/v1/requests":    api.OneOff{Action: "logs", App: "hello", Targets: mars},
		"/v1/tokens":      api.NewToken{Name: "bo", Hash: strings.Repeat("2", 64), Grants: grants},
		"/v1/contacts":    api.NewPlan{Name: "plan", File: []byte("a contact +0 +864000 1 3 999\na range +0 +864000 1 3 1\n")},
	}
	var described description
	must(0, json.Unmarshal([]byte(strings.TrimPrefix(s.send(browser, http.MethodGet, "/openapi.json", ""), "200 ")), &described))
	sent, saved := 0, 0
	try := func(method, path string, query url.Values, body any) {
		answer := s.send(browser, strings.ToUpper(method), path+"?"+query.Encode(), string(must(json.Marshal(body))))
		if sent++; strings.HasPrefix(answer, "500") {
			t.Errorf("%s %s with %.200v and %.500v: %.300s", method, path, query, body, answer)
		} else if method != "get" && strings.HasPrefix(answer, "200") {
			saved++
			s.send(browser, http.MethodGet, "/v1/status", "")
		}
	}
	for _, path := range slices.Sorted(maps.Keys(described.Paths)) {
		for _, method := range slices.Sorted(maps.Keys(described.Paths[path])) {
			if path == "/v1/watch" || path == "/v1/pulse" {
				continue // they never end, and read as status does
			}
			op := described.Paths[path][method]
			var body any
			must(0, json.Unmarshal(must(json.Marshal(sound[path])), &body))
			for _, parameter := range op.Parameters {
				for _, value := range described.odd(parameter.Schema, nil) {
					query := url.Values{}
					for _, other := range op.Parameters {
						if value, ok := map[string]string{"app": "hello", "cluster": "mars", "name": "bo"}[other.Name]; ok {
							query.Set(other.Name, value)
						}
					}
					query.Set(parameter.Name, strings.Trim(fmt.Sprint(value), "[]"))
					try(method, path, query, body)
				}
			}
			for _, variant := range described.odd(op.RequestBody.Content["application/json"].Schema, body) {
				s.send(browser, http.MethodDelete, "/v1/tokens?name=bo", "")
				try(method, path, nil, variant)
			}
		}
	}
	if t.Logf("%d requests, of which %d were accepted changes", sent, saved); saved < 50 {
		t.Error("too few reached the ledger")
	}
	for index := range s.ground {
		s.killGround(index)
	}
	for index := range s.ground {
		s.startGround(index)
	}
	for _, line := range []string{"audit --limit 0", "status", "history hello", "explain hello", "requests", "token list", "clusters", "contacts", "queue", "alerts"} {
		s.run(line, 0)
	}
	s.awaitReplicas("three healthy replicas that agree", func(replicas []api.Replica) bool {
		return !slices.ContainsFunc(replicas, func(r api.Replica) bool { return !r.Healthy || r.Digest != replicas[0].Digest })
	})
}
