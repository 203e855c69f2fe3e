package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"lodestar/api"
	"lodestar/internal/content/image/imagetest"
	"lodestar/internal/content/media"
	"lodestar/internal/node/config"
	"lodestar/internal/protocol/spec"
)

func TestNamingAnotherAppsReleaseIsNotEnoughToDeployIt(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	ada := s.as("ada", "deployer --app nav-* --view-all")
	client, ctx := ada.client(), t.Context()
	named := tinyDeploy(t, s.client(), "payroll", "wages", "mars")
	named.App = "nav-maps"
	if _, err := client.Submit(ctx, named); api.KindOf(err) != api.Incomplete {
		t.Fatalf("got %v", err)
	}
	// A trial would tell of its files.
	named.Spec.Command = []string{"./absent"}
	if _, err := s.client().Try(ctx, api.Trial{Submission: named}); api.KindOf(err) != api.Invalid {
		t.Fatalf("an admin's trial: %v", err)
	}
	if _, err := client.Try(ctx, api.Trial{Submission: named}); err != nil {
		t.Fatalf("the release was read: %v", err)
	}

	// So would enough guesses against it.
	guess := "/v1/uploads/guess?base=" + named.Release.String()
	if hers, admins := ada.send(s.browser(), http.MethodPost, guess, ""), s.send(s.browser(), http.MethodPost, guess, ""); !strings.HasPrefix(hers, "403") || !strings.HasPrefix(admins, "400") {
		t.Fatalf("she was answered %s, and an admin %s", hers, admins)
	}

	// One who has the files may deploy them, and so may whoever shares an app with her.
	same := tinyDeploy(t, client, "nav-maps", "wages", "mars")
	same.App = "nav-more"
	must(s.as("bo", "deployer --app nav-*").client().Submit(ctx, same))

	// Any replica takes the deploy that follows an upload.
	var archive api.Archive
	answer := ada.send(s.browser(), http.MethodPost, "/v1/archives", string(imagetest.Files{"file": []byte("her own")}.Tar()))
	must(0, json.Unmarshal([]byte(strings.TrimPrefix(answer, "200 ")), &archive))
	same.Release = archive.Release
	eventually(t, "a deploy through another replica", func() bool {
		_, err := ada.with("LODESTAR_ADDR="+s.url(1)).client().Submit(ctx, same)
		return err == nil
	})
}

func TestSmallRequestsGetSmallAnswersAndMistakesAreRefused(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	client, browser := s.client(), s.browser()
	deploy := tinyDeploy(t, client, "hello", "one", "mars")
	unknown := map[int]int{}
	for i := range 5000 {
		unknown[i] = 0
	}
	if answer := s.send(browser, http.MethodPost, "/v1/sessions", string(must(json.Marshal(unknown)))); !strings.HasPrefix(answer, "400") || len(answer) > 1000 {
		t.Errorf("got %d bytes: %.200s", len(answer), answer)
	}
	if answer := s.send(browser, http.MethodPost, "/v1/generations?dryRun=true", string(must(json.Marshal(deploy)))); !strings.Contains(answer, "dryRun: unknown query parameter") {
		t.Errorf("got %.200s", answer)
	}
	deploy.Spec.Runtime = spec.Self
	if _, err := client.Submit(t.Context(), deploy); api.KindOf(err) != api.Invalid || !strings.Contains(err.Error(), "only for the app lodestar") {
		t.Errorf("got %v", err)
	}
	if history := must(client.History(t.Context(), "hello", api.Page{})); len(history) != 1 {
		t.Errorf("saved %+v", history)
	}
	s.run("status helo", 2, `did you mean "hello"`)
	s.run("status hello --cluster moon", 0, "Nothing that matches")
}

func TestSecretsAreNotSealedForADeployThatCannotBeSaved(t *testing.T) {
	t.Parallel()
	home, fleet := t.TempDir(), "ground: {node: 1, addresses: "+addresses()+"}\nclusters:\n"
	var clusters []string
	for i := range 41 {
		clusters = append(clusters, fmt.Sprint("c", i))
		fleet += fmt.Sprintf("  - {name: c%d, node: %d, machines: 1, quota: 1MB, addresses: %s}\n", i, i+2, addresses())
	}
	write(t, filepath.Join(home, "contacts.ionrc"), "a contact +0 +864000 1 2 100000\na range +0 +864000 1 2 0\n")
	write(t, filepath.Join(home, "fleet.yaml"), fleet)
	s := install(t, home, 1)
	deploy := tinyDeploy(t, s.client(), "hello", "one", clusters...)
	deploy.Secrets = spec.Secrets{}
	const letters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ"
	for i := range 5000 {
		deploy.Secrets[string([]byte{letters[i%52], letters[i/52%52], letters[i/52/52]})] = ""
	}
	trial := api.Trial{Submission: deploy}
	if _, err := s.as("eve", "viewer").client().Try(t.Context(), trial); api.KindOf(err) != api.Forbidden {
		t.Errorf("a viewer got %v", err)
	}
	if _, err := s.client().Try(t.Context(), trial); api.KindOf(err) != api.Invalid || !strings.Contains(err.Error(), "deploy to fewer") {
		t.Errorf("an admin got %v", err)
	}
}

func TestAMachinesKeysFetchNoReports(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	s.startMoon()
	gather := func(target string) error {
		node := must(config.Read(filepath.Join(s.dir, "cluster/moon", target, config.FileName)))
		client := &http.Client{Transport: &http.Transport{TLSClientConfig: must(must(node.Secrets()).Identity.MutualTLS()), DisableKeepAlives: true}}
		_, err := media.Gather(t.Context(), client, node.ReplicaURLs(), spec.GroundName)
		return err
	}
	eventually(t, "an answer to a controller", func() bool { return gather("controller/0") == nil })
	eventually(t, "a machine's refusal", func() bool {
		err := gather("machine/0")
		if err == nil {
			t.Fatal("a machine was answered")
		}
		return strings.Contains(err.Error(), "only a controller")
	})
}

func TestAViewerOfOneClusterIsShownNothingOfAnother(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	tinyDeploy(t, s.client(), "drill", "one", "mars")
	s.run("rollout pause drill", 0)
	s.run("rollout resume drill -l ring=main", 0)
	s.run("rollout pause drill --generation 7", 2)
	ofMoon, ofMars := s.as("eve", "viewer --cluster moon"), s.as("max", "viewer --cluster mars")
	for _, line := range []string{"audit", "contacts"} {
		if shown := ofMoon.run(line+" -o json", 0); slices.ContainsFunc([]string{"drill", "mars"}, func(word string) bool { return strings.Contains(shown, word) }) {
			t.Errorf("%s shows %s", line, shown)
		}
	}
	ofMoon.run("contacts", 0, "moon")
	ofMars.run("audit", 0, "pause", "resume")
}

// lateBody does something once the server has asked for it.
type lateBody struct {
	io.Reader
	before func()
}

func (b lateBody) Read(p []byte) (int, error) {
	b.before()
	return b.Reader.Read(p)
}

func TestARefusalThatCannotBeAuditedIsToBeAskedAgain(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	browser := s.browser()
	browser.Transport.(*http.Transport).ExpectContinueTimeout = patience
	// The token has been checked by then.
	body := lateBody{strings.NewReader("{}"), sync.OnceFunc(func() {
		s.killGround(1)
		s.killGround(2)
	})}
	request := must(http.NewRequestWithContext(t.Context(), http.MethodPost, s.url(0)+"/v1/generations", body))
	request.Header = http.Header{"Authorization": {"Bearer " + s.variable("LODESTAR_TOKEN")}, "Content-Type": {"application/json"}, "Expect": {"100-continue"}}
	response, err := browser.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("got %s: %s", response.Status, must(io.ReadAll(response.Body)))
	}
}
