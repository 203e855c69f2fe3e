package api_test

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/content/crate"
	"lodestar/internal/content/release"
)

func TestAnOutboxDownloadGivesTheFilesOwnBytesOrFails(t *testing.T) {
	for _, content := range []string{"", "a reading", strings.Repeat("a large dump ", 100_000)} {
		stored := crate.File{Name: "file", Modified: 1_700_000_000_123_456_789}
		stored.Chunks, _ = release.Split([]byte(content), release.Discard)
		file := api.OutboxFile{ID: stored.ID(1).String(), Name: stored.Name, Size: stored.Size(), Modified: time.Unix(0, stored.Modified), Machine: 1}
		for _, answer := range []string{content, content[:len(content)/2], "<html>Down for maintenance</html>" + content} {
			var got bytes.Buffer
			client := dial(t, time.Minute, func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, answer) })
			err := client.OutboxDownload(t.Context(), api.OutboxName{}, file, &got)
			if answer == content && err != nil || err == nil && got.String() != content {
				t.Errorf("a file of %d bytes, answered with %.20q, gives %.20q: %v", len(content), answer, got.String(), err)
			}
		}
	}
}
