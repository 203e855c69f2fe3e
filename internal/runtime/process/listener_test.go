package process

import (
	"net"
	"net/http"
	"strings"
	"testing"

	"lodestar/internal/platform/tooltest"
	"lodestar/internal/protocol/spec"
)

func TestAnotherProgramsAnswerIsNotHealth(t *testing.T) {
	for _, health := range []spec.Health{{TCP: true}, {HTTP: "/"}} {
		r, stranger := newRig(t), must(net.Listen("tcp", loopback(0)))
		defer stranger.Close()
		go func() { _ = http.Serve(stranger, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})) }()
		sleeper := script("a", "exec sleep 100")
		sleeper.Spec.Port, sleeper.Spec.Health = stranger.Addr().(*net.TCPAddr).Port, health
		r.Start(sleeper)
		r.loop.Await(func() bool {
			event := r.last[sleeper.ID]
			return event.Healthy || event.Exited || strings.Contains(event.Problem, "another program")
		})
		if event := r.last[sleeper.ID]; event.Healthy || event.Exited {
			t.Errorf("got %+v", event)
		}
	}
}

func TestTheAnswerOfAnAppsChildIsHealth(t *testing.T) {
	r := newRig(t)
	port, claim, err := r.ports().draw()
	defer must(claim, err).Close()
	server := script("a", tooltest.Path(t, "busybox")+" httpd -p $PORT; exec sleep 100")
	server.Spec.Port, server.Spec.Health.TCP = port, true
	r.Start(server)
	r.awaitHealth("a", true)
}
