package ledger_test

import (
	"fmt"
	"strings"
	"testing"

	"lodestar/api"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/platform/knownbug"
)

func TestKnownBugARefusalNamesAClusterThatItsCallerCannotSee(t *testing.T) {
	onlyA := api.Caller{Name: "bo", Grants: []api.Grant{{Role: api.Deployer, Clusters: []string{"a"}}}}
	deploy := lt.Deploy(1)
	deploy.Targets = api.Targets{Labels: map[string]string{"ring": "main"}}
	result := proposedAs(lt.New(), onlyA, deploy)
	refused(t, result, api.Forbidden, "not a deployer")
	knownbug.Shows(t, func() error {
		if strings.HasSuffix(result.Refusal.Error(), " on b") {
			return fmt.Errorf("it is told: %w", result.Refusal)
		}
		return nil
	})
}
