package cli

import (
	"regexp"
	"strings"
	"testing"

	"lodestar/api"
)

func TestAReplicaThatOffersNoCoresIsNotCalledDown(t *testing.T) {
	var out strings.Builder
	printBuilders(&out, api.Builders{Computers: []api.Builder{{Name: "ground/1"}, {Name: "builder/0", Address: "b:7400"}}})
	if !regexp.MustCompile(`ground/1 +- +unused .*older version\nbuilder/0 +b:7400 +down`).MatchString(out.String()) {
		t.Error(out.String())
	}
}
