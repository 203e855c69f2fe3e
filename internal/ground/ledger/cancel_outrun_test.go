package ledger_test

import (
	"testing"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
)

func TestACancellationLetsAClusterKeepWhatMayHaveOutrunTheGround(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ waved, gates, confirmed, chooses bool }{
		"a wave that can open itself":       {waved: true, gates: true, chooses: true},
		"a wave that only the ground opens": {waved: true},
		"a pause on its way":                {chooses: true},
		"a confirmed pause":                 {confirmed: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := lt.New()
			d.Submit(lt.Deploy(1, "a", "b"))
			d.Report("a", 1, message.Running, 1)
			submit := ledger.Submit{Submission: lt.Deploy(2, "a", "b")}
			if c.waved {
				submit.Submission.Waves = &api.Waves{First: []api.Targets{lt.On("b")}}
				if submit.Hearing = d.Fleet().Hearing(submit, []string{"a", "b"}, func(_, _ contact.Node) bool { return c.gates }); c.gates {
					submit.Hearing.Ticket[0] = 1
				}
			}
			saved(t, d.Do(ledger.Command{Caller: &lt.Admin, Submit: &submit}), 2)
			if !c.waved {
				saved(t, steer(d, api.Pause, 2, "a"), 2)
			}
			if c.confirmed {
				hearWaiting(d, 1, 1, message.Waiting{Generation: 2, Reason: message.ForResume, Revision: newest(d, "a").Revision})
			}
			saved(t, d.Submit(lt.Deploy(3, "a")), 3)
			saved(t, d.Submit(lt.Act(api.Cancel, "a")), 4)
			equal(t, "the cluster chooses", newest(d, "a").LastGood, c.chooses)
			equal(t, "it goes back to the first", newest(d, "a").Origin == 1, !c.chooses)
		})
	}
}
