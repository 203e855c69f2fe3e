package main

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"lodestar/api"
	"lodestar/internal/content/image/imagetest"
	"lodestar/internal/protocol/spec"
)

func TestTheGroundRefusesAnArchiveAsTheCommandLineDoes(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	// The archive goes to the first replica, and any must know what it had.
	deploy := func(replica int, capabilities []spec.Capability, entries ...imagetest.Entry) (err error) {
		var archive api.Archive
		answer := s.send(s.browser(), http.MethodPost, "/v1/archives", string(imagetest.Layer(entries...)))
		must(0, json.Unmarshal([]byte(strings.TrimPrefix(answer, "200 ")), &archive))
		submission := api.Submission{Action: api.Deploy, App: "hello", Release: archive.Release, Targets: api.Targets{Clusters: []string{"mars"}}, Spec: spec.DefaultApp()}
		submission.Spec.Command, submission.Spec.Capabilities = []string{"true"}, capabilities
		_, err = s.with("LODESTAR_ADDR="+s.url(replica)).client().Submit(t.Context(), submission)
		return err
	}
	plain, other := imagetest.File("ping", "a program"), imagetest.File("other", "")
	capable := plain
	capable.PAXRecords = map[string]string{"SCHILY.xattr.security.capability": "\x01\x00\x00\x02\x00\x20" + strings.Repeat("\x00", 14)}
	for replica := range 2 {
		for want, entry := range map[string]imagetest.Entry{
			"net is a link to ../blobs/5f": imagetest.Symlink("net", "../blobs/5f"),
			"ping has file capabilities, which a release does not keep; set capabilities: [NET_RAW]": capable,
		} {
			if err := deploy(replica, nil, entry); api.KindOf(err) != api.Invalid || !strings.Contains(err.Error(), want) {
				t.Errorf("through replica %d, want %q: %v", replica, want, err)
			}
		}
	}
	if err := deploy(0, nil, plain); err != nil {
		t.Errorf("the same release, after setcap -r: %v", err)
	}
	if err := deploy(0, []spec.Capability{"NET_RAW"}, capable, other); err != nil {
		t.Errorf("with the capability in its spec: %v", err)
	}
}
