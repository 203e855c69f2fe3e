package cli

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"lodestar/api"
)

func TestAQueueIsCutByItsLines(t *testing.T) {
	queue := make([]api.Backlog, 60)
	for i := range queue {
		queue[i] = api.Backlog{From: "hub", To: fmt.Sprint("s", i), Clear: api.Unix(int64(i)), Cargo: make([]api.Cargo, 10)}
	}
	logInTo(t, httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(queue) })))
	out, said, _ := typed(t, "queue")
	if strings.Count(out, "\n") > longList || !strings.HasPrefix(out, "hub to s59:") || !strings.Contains(said, "140 more releases") || !strings.Contains(said, "40 more links") {
		t.Errorf("%s%s", out, said)
	}
	if out, said, _ = typed(t, "queue -o wide"); strings.Count(out, "\n") != 720 || said != "" {
		t.Errorf("%s%s", out, said)
	}
}
