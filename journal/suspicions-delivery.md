# Suspicions about delivery that are no bugs now

| Suspicion | Why not |
|---|---|
| A request from before a site's retirement stays unanswered once the site is added again | Fixed by 1b36cb7a. `cmd/lodestar/signing_test.go` adds the site again, and demands the answer |
