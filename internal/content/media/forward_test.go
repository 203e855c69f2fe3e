package media

import (
	"bytes"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestAStandbyHandsAFileToTheFirstVoterThatTakesIt(t *testing.T) {
	var file bytes.Buffer
	if err := Write(t.Context(), &file, Label{Site: "mars"}, &unclaiming{}); err != nil {
		t.Fatal(err)
	}
	standby, voter := t.TempDir(), t.TempDir()
	if _, err := Deliver(t.Context(), bytes.NewReader(file.Bytes()), standby, Any); err != nil {
		t.Fatal(err)
	}
	refusing, taking := httptest.NewServer(http.NotFoundHandler()), httptest.NewServer(Inbox{Data: voter})
	defer refusing.Close()
	defer taking.Close()
	waiting := func(data string) []string {
		paths, _ := filepath.Glob(filepath.Join(data, inboxName, "*"+suffix))
		return paths
	}

	forwarder := Forwarder{Data: standby, Client: taking.Client(), URLs: []string{refusing.URL}, Log: slog.New(slog.DiscardHandler)}
	if forwarder.forward(t.Context(), waiting(standby)[0]) == nil || len(waiting(standby)) != 1 {
		t.Fatal("a file that nobody took was let go")
	}
	forwarder.URLs = append(forwarder.URLs, taking.URL)
	go forwarder.Run(t.Context())
	for deadline := time.Now().Add(time.Minute); len(waiting(standby)) > 0; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the standby still has the file")
		}
	}
	if got, err := os.ReadFile(waiting(voter)[0]); err != nil || !bytes.Equal(got, file.Bytes()) {
		t.Errorf("the voter has %d of %d bytes: %v", len(got), file.Len(), err)
	}
}
