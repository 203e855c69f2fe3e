package mask

import (
	"encoding/base64"
	"fmt"
	"strings"
	"testing"

	"lodestar/internal/platform/knownbug"
)

func TestKnownBugALineOfBase64EndsJustInsideASecret(t *testing.T) {
	const password = "correct horse battery staple"
	encoded := base64.StdEncoding.EncodeToString([]byte(password))
	knownbug.Shows(t, func() error {
		if got := string(Of(password).Apply([]byte(encoded[:3]+"\n"+encoded[3:]), 0)); strings.HasPrefix(got, encoded[:3]) {
			return fmt.Errorf("the log has %q", got)
		}
		return nil
	})
}
