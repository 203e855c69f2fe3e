package server

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/media"
	"lodestar/internal/ground"
	"lodestar/internal/protocol/message"
)

func TestAnExportThatFailsIsCalledOff(t *testing.T) {
	failure := errors.New("the disk has failed")
	for name, c := range map[string]struct {
		gather, load error
		byLink       bool
	}{
		"a whole file":       {nil, nil, false},
		"no notices":         {failure, nil, true},
		"a file that is cut": {nil, failure, true},
	} {
		r := newRig(t)
		r.deploy(message.Routine)
		s := New(Config{Loop: r.loop(), Ground: r.ground, Media: Media{
			Gather: func(context.Context, string) (media.Label, error) { return media.Label{}, c.gather },
			Load:   func(context.Context, io.Writer, media.Label) error { return c.load },
		}})
		ctx := context.WithValue(t.Context(), credentialKey{}, credential{caller: admin})
		response, err := s.export(ctx, &export{Cluster: moon.Name, JourneySeconds: 72 * 60 * 60})
		if (err != nil) != (c.gather != nil) {
			t.Fatalf("%s: %v", name, err)
		}
		if err == nil {
			response.Body(humago.NewContext(nil, httptest.NewRequestWithContext(ctx, http.MethodPost, "/v1/exports", nil), httptest.NewRecorder()))
		}
		if got := r.sendsRelease(); got != c.byLink {
			t.Errorf("after %s, whether the links bring the release is %v", name, got)
		}
	}
}

func TestAContactThatIsAddedDuringAJourneyBringsAnUrgentRelease(t *testing.T) {
	r := newRig(t)
	r.deploy(message.Urgent)
	if r.export(72 * time.Hour); r.sendsRelease() {
		t.Fatal("it is booked on a contact that comes after the file")
	}
	r.planContact(2 * time.Hour)
	if !r.sendsRelease() {
		t.Error("it is still left to the file")
	}
}

func TestAFileHasTheReleaseThatARemovalBeforeItDeletes(t *testing.T) {
	r := newRig(t)
	release := r.deploy(message.Routine)
	r.hear(message.Report{Held: []digest.Short{release.Short()}, Apps: []message.AppStatus{{App: r.app, Generation: 1, State: message.Running, Release: release.Short()}}})
	r.deploy(message.Routine)
	if cargo := r.export(0); len(cargo.Releases) > 0 {
		t.Fatalf("the cluster keeps the release, and the file has %v", cargo.Releases)
	}
	r.submit(api.Submission{Action: api.Remove})
	r.deploy(message.Routine)
	if cargo := r.export(0); !slices.Contains(cargo.Releases, release) {
		t.Errorf("the file has %v", cargo.Releases)
	}
}

func TestAFileHasWhatIsStagedForBeforeTheNewest(t *testing.T) {
	for _, first := range []api.Action{api.Remove, api.Deploy} {
		r := newRig(t)
		release := r.deploy(message.Routine)
		r.hear(message.Report{Held: []digest.Short{release.Short()}, Apps: []message.AppStatus{{App: r.app, Generation: 1, State: message.Running, Release: release.Short()}}})
		var releases []digest.Sum
		for i, action := range []api.Action{first, api.Deploy} {
			submission := api.Submission{Action: action}
			if action == api.Deploy {
				submission = r.upload(i + 1)
				releases = append(releases, submission.Release)
			}
			submission.NotBefore = r.node.Now().AddDate(0, 0, i+1)
			r.submit(submission)
		}
		slices.SortFunc(releases, digest.Sum.Compare)
		if cargo := r.export(time.Hour); len(cargo.Notices) != 2 || !slices.Equal(cargo.Releases, releases) {
			t.Errorf("after a staged %s the file has %d intents, and %v of %v", first, len(cargo.Notices), cargo.Releases, releases)
		}
	}
}

func TestAFileHasTheRequestsThatItsCallerCouldMake(t *testing.T) {
	r := newRig(t)
	r.deploy(message.Routine)
	on := api.Targets{Clusters: []string{moon.Name}}
	for _, ask := range []api.OneOff{{Action: "restart", App: r.app, Targets: on}, {Action: "retire", Machine: new(0), Targets: on}} {
		ask.RequestID = ask.Action
		await(r, func(done func(api.Request, error)) { r.ground.Ask(admin, ask, done) })
	}
	deployer := func(apps ...string) api.Caller {
		return api.Caller{Name: "ci", Grants: []api.Grant{{Role: api.Deployer, Apps: apps}}}
	}
	for _, c := range []struct {
		caller api.Caller
		want   []string
	}{{admin, []string{"1", "2"}}, {deployer(), []string{"1"}}, {deployer("other"), nil}} {
		var requests []string
		for _, signed := range await(r, func(done func(ground.Cargo, error)) { r.ground.Export(c.caller, moon.Name, 0, done) }).Notices {
			if notice, _ := message.ParseNotice(signed); notice.Slot.Kind == message.KindRequest {
				requests = append(requests, notice.Slot.Key)
			}
		}
		if !slices.Equal(requests, c.want) {
			t.Errorf("a file for %v has the requests %v", c.caller.Grants, requests)
		}
	}
}

func TestALostReleaseThatTheGroundCannotReadHoldsUpNoFile(t *testing.T) {
	r := newRig(t)
	lost := r.deploy(message.Routine)
	r.hear(message.Report{Apps: []message.AppStatus{{App: r.app, Generation: 1, State: message.Running, Release: lost.Short()}}})
	next := r.upload(1)
	r.submit(next)
	for _, readable := range []bool{true, false} {
		var written []digest.Sum
		s := New(Config{Loop: r.loop(), Ground: r.ground, Media: Media{
			Gather: func(context.Context, string) (media.Label, error) { return media.Label{}, nil },
			Load: func(_ context.Context, _ io.Writer, label media.Label) error {
				if written = nil; !readable && slices.Contains(label.Releases, lost) {
					return errors.New("it is damaged")
				}
				written = label.Releases
				return nil
			},
		}})
		ctx := context.WithValue(t.Context(), credentialKey{}, credential{caller: admin})
		response, err := s.export(ctx, &export{Cluster: moon.Name})
		if err != nil {
			t.Fatal(err)
		}
		response.Body(humago.NewContext(nil, httptest.NewRequestWithContext(ctx, http.MethodPost, "/v1/exports", nil), httptest.NewRecorder()))
		if !slices.Contains(written, next.Release) || slices.Contains(written, lost) != readable {
			t.Errorf("the file has %v, and whether the lost one can be read is %v", written, readable)
		}
	}
}
