package ledger

import (
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/message"
)

// forgottenSuccesses is message.Receipt.Succeeded. One change may have brought all of a site's apps just before its loss.
func (s *Site) forgottenSuccesses() map[string]uint64 {
	if s.Report.Epoch <= replica.FirstEpoch || s.Report.Remembers {
		return nil
	}
	succeeded := map[string]uint64{}
	for _, pair := range s.pairs {
		step, now := pair.Steps[0], pair.Reported()
		unsettled := now.Generation < step.Generation || now.Generation == step.Generation && now.State == message.RollingOut
		if step.Outcome.State == message.Running && unsettled {
			succeeded[pair.App] = step.Generation
		}
	}
	return succeeded
}
