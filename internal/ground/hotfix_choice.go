package ground

import (
	"lodestar/api"
	"lodestar/internal/ground/ledger"
)

// withChosenHotfix takes a submission through ready, and again with a hotfix if its app's file asks for one. Nobody asked for that
// in this submission, so it must never cost a refusal: whatever keeps it from having a hotfix leaves it as it was.
func withChosenHotfix(s *saving, ready saveStep, next func(error)) {
	book := s.g.ledger
	ready(s, func(err error) {
		hotfixed := *s
		hotfixed.given.Submission.Hotfix = &api.Hotfix{}
		if err != nil || !ledger.WantsHotfix(book, s.caller, s.submit, s.g.config.Node.Now().Unix()) || hotfixed.given.Submission.Validate() != nil {
			next(err)
			return
		}
		ready(&hotfixed, func(err error) {
			if err == nil && ledger.TakesHotfix(book, s.caller, hotfixed.submit, s.g.config.Node.Now().Unix()) {
				*s = hotfixed
			}
			next(nil)
		})
	})
}
