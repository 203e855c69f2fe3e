package mask

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"strings"
	"testing"

	"lodestar/internal/platform/knownbug"
)

func TestKnownBugBase64IsGluedToAWordAndDividedAtItsStart(t *testing.T) {
	const password = "correct horse battery staple"
	encoded := base64.RawStdEncoding.EncodeToString([]byte(password))
	var out bytes.Buffer
	w := Of(password).Writer(&out)
	for _, line := range []string{"key" + encoded[:3] + "\n", encoded[3:] + ".\n"} {
		_, _ = w.Write([]byte(line))
	}
	if _, second, _ := strings.Cut(out.String(), "\n"); !strings.HasPrefix(second, Stars) {
		t.Fatalf("the rest shows too: %q", out.String())
	}
	knownbug.Shows(t, func() error {
		if strings.Contains(out.String(), encoded[:3]) {
			return fmt.Errorf("the log has %q", out.String())
		}
		return nil
	})
}
