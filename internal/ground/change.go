package ground

import (
	"cmp"
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/content/depot"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/status"
	"lodestar/internal/platform/loop"
)

// membersAtOnce is how many members of a change are prepared side by side.
const membersAtOnce = 8

// SaveChange saves several submissions as one command, or none of them.
func (g *Ground) SaveChange(caller api.Caller, change api.Change, done func(api.SavedChange, error)) {
	if err := change.Validate(); err != nil {
		g.loop.Post(func() { done(api.SavedChange{}, err) })
		return
	}
	pressing, contents := api.Submission{Action: api.Rollback}, []any{change.Undo, change.Message}
	for i, member := range change.Members {
		if i == 0 || !member.Submission.CanWait() {
			pressing = member.Submission
		}
		member.Submission.RequestID = change.RequestID
		contents = append(contents, g.requestOf(caller, member.Submission).Content, member.Described)
	}
	admit(g, pressing, done, func(done func(api.SavedChange, error)) {
		redrafting(ledger.NewRequest(caller, change.RequestID, contents), done, func(request ledger.Request, done func(api.SavedChange, error)) {
			c := &changing{Ground: g, caller: caller, Change: change, request: request, done: done}
			g.read(c.unless(c.begin))
		})
	})
}

// changing is one attempt at a change.
type changing struct {
	*Ground
	api.Change
	caller  api.Caller
	request ledger.Request
	batch   ledger.Batch
	done    func(api.SavedChange, error)
}

// unless gives a callback that goes on, unless it is told of an error.
func (c *changing) unless(next func()) func(error) {
	return func(err error) {
		if err != nil {
			c.fail(err)
			return
		}
		next()
	}
}

func (c *changing) fail(err error) {
	if c.DryRun {
		c.done(api.SavedChange{}, err)
		return
	}
	closeRequest(c.Ground, c.caller, c.request, err, c.answer)
}

func (c *changing) begin() {
	if earlier, ok := c.ledger.Answered(c.request); ok {
		c.answer(outcome(earlier))
		return
	}
	if refusal := c.listMembers(); refusal != nil {
		c.fail(refusal)
		return
	}
	peers, began := []string{}, c.loop.Elapsed()
	for _, member := range c.Members {
		peers, c.batch.Urgent = append(peers, member.Submission.App), c.batch.Urgent || member.Submission.IsUrgent()
	}
	c.batch.Submits, c.batch.Message = make([]ledger.Submit, len(c.Members)), c.Message
	c.eachMember(func(i int, done func(error)) { c.prepareMember(i, peers, done) }, c.unless(func() {
		for i, submit := range c.batch.Submits {
			c.batch.Submits[i].Refused = c.checkUsers(c.caller, submit, c.batch.Submits)
		}
		if c.DryRun {
			c.rehearse()
		} else {
			c.save(began)
		}
	}))
}

// listMembers finds those of an Undo, and checks the size of the change.
func (c *changing) listMembers() *api.Error {
	if c.Undo != nil {
		submissions, refusal := c.ledger.Undoing(c.caller, *c.Undo, c.Message)
		if refusal != nil {
			return refusal
		}
		c.batch.Undoes = c.Undo.Change
		for _, submission := range submissions {
			c.Members = append(c.Members, api.Member{Submission: submission})
		}
	}
	pairs, most := 0, api.MostChangePairs(len(c.ledger.Fleet().Spec.Sites()))
	for _, member := range c.Members {
		clusters, _ := c.ledger.Targets(member.Submission) // the ledger refuses it, and audits that
		pairs += len(clusters)
		if pairs > most && c.Undo == nil { // what was saved as one, with all that it took along, is undone as one
			return api.Errorf(api.Invalid, "a change covers at most %d apps on clusters; divide it", most)
		}
	}
	return c.ledger.Allows(ledger.Command{Batch: &c.batch})
}

func (c *changing) prepareMember(i int, peers []string, done func(error)) {
	member := c.Members[i]
	s, ready := &saving{g: c.Ground, caller: c.caller, given: api.Trial{Submission: member.Submission, With: peers, Earnest: true}}, prepare
	if c.DryRun {
		s.given, ready = api.Trial{Submission: member.Submission, Further: member.Sizes, Stored: len(member.Sizes) == 0, With: slices.Concat(peers, member.Described)}, prepareTrial
	}
	ready(s, func(err error) {
		s.submit.Described = member.Described
		c.batch.Submits[i] = s.submit
		if err != nil {
			err = api.Errorf(api.KindOf(err), "%s: %v", member.Submission.App, err)
		}
		done(err)
	})
}

// eachMember takes a few members at a time through a step, each in a turn of its own, until one fails.
func (c *changing) eachMember(step func(i int, done func(error)), done func(error)) {
	var failure error
	next, busy := 0, 0
	var more func()
	more = func() {
		for ; failure == nil && next < len(c.Members) && busy < membersAtOnce; next, busy = next+1, busy+1 {
			i := next
			c.loop.Post(func() {
				step(i, func(err error) {
					failure, busy = cmp.Or(failure, err), busy-1
					more()
				})
			})
		}
		if busy == 0 {
			done(failure)
		}
	}
	more()
}

// save secures the releases again if so long has passed since a time that the first may be collected.
func (c *changing) save(secured time.Duration) {
	now := c.loop.Elapsed()
	if now-secured <= loop.Wall(c.loop, depot.Grace/2) {
		c.propose(ledger.Command{Caller: &c.caller, Request: c.request, Batch: &c.batch}, func(number uint64, err error) {
			c.unless(func() { c.answer(number, nil) })(err)
		})
		return
	}
	c.eachMember(func(i int, done func(error)) {
		if submit := c.batch.Submits[i]; submit.Submission.Action == api.Deploy && submit.Refused == nil {
			c.secureAll(submit, c.replicate, func(_ ledger.Submit, err error) { done(err) })
		} else {
			done(nil)
		}
	}, c.unless(func() { c.save(now) }))
}

func (c *changing) answer(number uint64, err error) {
	if err != nil {
		c.done(api.SavedChange{}, err)
		return
	}
	glance(c.Ground, c.caller, func(view status.View) (api.SavedChange, error) {
		record, _ := view.Ledger.SavedBatch(number)
		answer := api.SavedChange{Change: number}
		for _, member := range record.Members {
			answer.Apps = append(answer.Apps, withLargest(view.Saved(member.App, member.Generation), view.Ledger.LargestFiles(member.App, member.Generation)))
		}
		for i, at := range placesOf(c.batch.Submits, answer.Apps) { // a retry has prepared nothing
			answer.Apps[at] = withWarnings(answer.Apps[at], c.batch.Submits[i])
		}
		return answer, nil
	}, c.done)
}

// placesOf finds each submission's answer among those of its change, which may have taken other apps along.
func placesOf(submits []ledger.Submit, answers []api.Saved) (places []int) {
	own := map[string][]int{}
	for at, answer := range answers {
		if answer.Again == 0 {
			own[answer.App] = append(own[answer.App], at)
		}
	}
	for _, submit := range submits {
		if app := submit.Submission.App; len(own[app]) > 0 {
			places, own[app] = append(places, own[app][0]), own[app][1:]
		}
	}
	return places
}

func (c *changing) rehearse() {
	glance(c.Ground, c.caller, func(view status.View) (api.SavedChange, error) {
		var quoted []api.Saved
		refusal := ledger.TryBatch(view.Ledger, c.caller, c.batch, view.Now().Unix(), func(submits []ledger.Submit) (refusal *api.Error) {
			quoted, refusal = view.Rehearse(submits...)
			return refusal
		})
		if refusal != nil {
			return api.SavedChange{}, refusal
		}
		return api.SavedChange{Change: view.Ledger.NextBatch(), Apps: quoted}, nil
	}, func(answer api.SavedChange, err error) {
		c.unless(func() {
			places := placesOf(c.batch.Submits, answer.Apps)
			c.eachMember(func(i int, done func(error)) {
				submit, at := c.batch.Submits[i], places[i]
				c.foreseeRemoval(submit.Submission, withLargest(withWarnings(answer.Apps[at], submit), submit.Largest), func(saved api.Saved, err error) {
					answer.Apps[at] = saved
					done(err)
				})
			}, c.unless(func() { c.done(answer, nil) }))
		})(err)
	})
}
