package ledger

import (
	"cmp"
	"slices"

	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/message"
)

// mostSuccesses bounds a receipt. Only the last few before a loss can have missed the answer to its epoch request.
const mostSuccesses = 32

// forgottenSuccesses is message.Receipt.Succeeded.
func (s *Site) forgottenSuccesses() map[string]uint64 {
	if s.Report.Epoch <= replica.FirstEpoch || s.Report.Remembers {
		return nil
	}
	var forgotten []*Pair
	for _, pair := range s.pairs {
		step, now := pair.Steps[0], pair.Reported()
		unsettled := now.Generation < step.Generation || now.Generation == step.Generation && now.State == message.RollingOut
		if step.Outcome.State == message.Running && unsettled {
			forgotten = append(forgotten, pair)
		}
	}
	slices.SortFunc(forgotten, func(x, y *Pair) int {
		return cmp.Or(cmp.Compare(y.Steps[0].Outcome.Time, x.Steps[0].Outcome.Time), cmp.Compare(x.App, y.App))
	})
	succeeded := map[string]uint64{}
	for _, pair := range forgotten[:min(len(forgotten), mostSuccesses)] {
		succeeded[pair.App] = pair.Steps[0].Generation
	}
	return succeeded
}
