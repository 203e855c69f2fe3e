package shim

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"
)

func TestLastWordsAreKeptThoughTheirTimeHasPassed(t *testing.T) {
	for _, words := range []string{"", strings.Repeat("last words\n", 300)} {
		printed, output, err := os.Pipe()
		if err != nil {
			t.Fatal(err)
		}
		defer printed.Close()
		defer output.Close() // until then it stands for a stranger that was handed the pipe
		_, err = output.WriteString(words)
		if err := errors.Join(err, printed.SetReadDeadline(time.Unix(1, 0))); err != nil {
			t.Fatal(err)
		}
		var log strings.Builder
		if copyOutput(&log, printed); log.String() != words {
			t.Errorf("the log has %d of %d bytes", log.Len(), len(words))
		}
	}
}
