package ledger_test

import (
	"testing"

	"lodestar/api"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
)

func TestTheProgressOfASkippedHotfixCanBeRead(t *testing.T) {
	t.Parallel()
	d, deploy := upgrading(), hotfix(lt.Deploy(2, "a", "b"))
	deploy.Waves = &api.Waves{First: []api.Targets{lt.On("a")}}
	saved(t, d.Submit(deploy), 4)
	d.Report("a", 4, message.Running, 2)
	d.Load(d.State)
	generation, _ := d.Generation(lt.App, 3)
	equal(t, "those yet to report, now that the second wave is open", d.Progress(lt.App, generation).Silent, []string{"b"})
}
