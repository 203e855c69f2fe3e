package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lodestar/api"
)

func TestARequestToARetiredClusterIsAnswered(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	s.run("machines drain mars 0", 0)
	file := filepath.Join(s.dir, "..", "fleet.yaml")
	write(t, file, strings.Replace(string(must(os.ReadFile(file))), "name: mars, node: 3", "name: titan, node: 4", 1))
	write(t, filepath.Join(s.dir, "..", "contacts.ionrc"), "a contact +0 +720000 1 2 50000\na range +0 +720000 1 2 0\n")
	s.init()
	waited := make(chan error, 1)
	var request api.Request
	go func() {
		var err error
		request, err = s.client().Request(t.Context(), 1, true)
		waited <- err
	}()
	s.run("fleet apply --retire mars "+s.dir, 0)
	if err := <-waited; err != nil || !strings.Contains(request.Clusters[0].Problem, "retired") {
		t.Errorf("got %+v, %v", request, err)
	}
}
