package ledger_test

import (
	"maps"
	"strings"
	"testing"

	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/spec"
)

func TestEqualSpecsAreSentAndStoredOnceWhereEveryReplicaReadsThat(t *testing.T) {
	t.Parallel()
	const setting = 10_000
	for at, copies := range map[level.Level]int{level.Fourth: 4, level.Top: 2} { // one is the common spec
		d, deploy := lt.NewAt(at), lt.Deploy(1, "a", "b", "c")
		deploy.Spec.Env = map[string]string{"SETTING": strings.Repeat("x", setting)}
		sealed, signed := deploy.Spec, deploy.Spec
		sealed.Sealed, signed.Signature = map[string][]byte{"KEY": {1}}, []byte{2}
		specs := ledger.Specs{"a": deploy.Spec, "b": sealed, "c": signed}
		command := ledger.Command{Caller: &lt.Admin, Submit: &ledger.Submit{Submission: deploy, Specs: specs}}.Packed(d.Format())
		saved(t, d.Do(command), 1)

		stored := 0
		for value := range maps.Values(d.State) {
			stored = max(stored, len(value))
		}
		equal(t, "the copies in the command and the record", []int{len(command.Encode()) / setting, stored / setting}, []int{copies, copies})
		generation, _ := replicaOf(d).Generation(lt.App, 1)
		equal(t, "the specs", map[string]spec.App(generation.Specs), specs)
	}
}
