package ledger_test

import (
	"testing"

	lt "lodestar/internal/ground/ledger/ledgertest"
)

func TestTheFixtureFindsAWriteToASharedGeneration(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Submit(lt.Deploy(1, "a"))
	shared, _ := d.Generation(lt.App, 1)
	shared.Spec.Command[0] = "./other"
	defer func() { equal(t, "whether it was found", recover() != nil, true) }()
	d.Submit(lt.Deploy(2, "b"))
}
