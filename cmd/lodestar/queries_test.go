package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lodestar/api"
)

func TestAQueryLosesNoTargetThroughABalancer(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	many := api.Targets{Clusters: slices.Repeat([]string{"mars" + strings.Repeat(" ", 50)}, 400)}
	if clusters, err := s.behindNginx().client().Clusters(t.Context(), many); err != nil || len(clusters) != 1 {
		t.Errorf("got %v: %v", clusters, err)
	}
	if answer := s.send(s.browser(), http.MethodGet, "/v1/clusters?label=ring=a&label=ring=b", ""); !strings.Contains(answer, "only one value") {
		t.Error(answer)
	}
}

func TestTheOpenAPIFileAllowsTheNullsOfAnswers(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	var file struct {
		Components struct {
			Schemas map[string]struct{ Properties map[string]any }
		}
	}
	must(0, json.Unmarshal([]byte(strings.TrimPrefix(s.send(s.browser(), http.MethodGet, "/openapi.json", ""), "200 ")), &file))
	for schema, field := range map[string]string{"Status": "observed", "Cluster": "observed", "Outbox": "waiting"} {
		if described := fmt.Sprint(file.Components.Schemas[schema].Properties[field]); !strings.Contains(described, "type:null") {
			t.Errorf("%s of %s is %s", field, schema, described)
		}
	}
}

func TestARepeatedDeployGetsItsAnswerOnceItsLabelHasGone(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	deploy, fleet := "deploy -l ring=canary -f "+writeApp(t, 1)+" --request-id ", filepath.Join(s.dir, "..", "fleet.yaml")
	s.run(deploy+"first", 0)
	write(t, fleet, strings.Replace(string(must(os.ReadFile(fleet))), "ring: canary", "ring: main", 1))
	s.init()
	s.run("fleet apply "+s.dir, 0)
	if saved, _ := s.saved(deploy + "first"); saved.Generation != 1 {
		t.Errorf("%+v", saved)
	}
	s.run(deploy+"second", 2, "no cluster")
}
