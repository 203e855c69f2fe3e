package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/node/config"
	"lodestar/internal/protocol/wire"
)

func TestOnlyAWholeRecordMakesAnAgentsDataAStrangers(t *testing.T) {
	// A record with no sum is whole if it says the same app twice.
	type record struct {
		Format   uint8          `cbor:"1,keyasint"`
		Instance agent.Instance `cbor:"2,keyasint"`
	}
	for app, want := range map[string]string{"nav": "cluster/luna/machine/0", "nbv": ""} {
		p := &process{Node: config.Node{Site: "mars", Data: t.TempDir()}}
		env := map[string]string{"LODESTAR_APP": app, "LODESTAR_GENERATION": "1", "LODESTAR_CLUSTER": "luna", "LODESTAR_MACHINE": "0"}
		data, dir := wire.Encode(record{1, agent.Instance{ID: "a", App: "nav", Generation: 1, Env: env}}), p.dataPath("apps/instances")
		if err := errors.Join(os.MkdirAll(dir, 0o700), os.WriteFile(filepath.Join(dir, "a"), data, 0o600)); err != nil {
			t.Fatal(err)
		}
		if got := p.whoseInstances(); got != want {
			t.Errorf("with %q in the record, the data is that of %q, not %q", app, got, want)
		}
	}
}
