package builds

import (
	"slices"
	"time"

	"lodestar/internal/platform/loop"
)

// An effort is chosen on what is known as its build begins. Then a link proves faster, a deploy is
// promoted, or the build takes far longer than its price. So long builds are weighed again as they run.

const (
	// leastReviewGap is the wall time between two looks at a build. A long one is looked at reviews times.
	leastReviewGap, reviews = 3 * time.Second, 16
	// A build begins again only if that saves this share of all that it has yet to cost, since prices are rough.
	worthRestarting = 0.3
	// A busy computer makes a build up to mostSlowness times as long. Any more is put down to its effort's price.
	mostSlowness = 8
)

func (q *Queue[W]) reviewGap(takes time.Duration) time.Duration {
	return max(loop.Wall(q.Loop, leastReviewGap), takes/reviews)
}

// reconsider begins an attempt again at a quicker effort, if its patch would then run sooner.
func (q *Queue[W]) reconsider(a *attempt[W]) {
	b, spent := a.build, q.Links.Now().Sub(a.began)
	a.review.Within(q.reviewGap(max(a.takes, spent)))
	if len(b.attempts) > 1 || len(b.waiters) == 0 || a.checked {
		return
	}
	// One that is overdue is taken to need half as long again, and so would any other on that computer.
	rest := a.chosen
	rest.Make = max(a.takes-spent, spent/2)
	slowness := min(max(float64(spent+rest.Make)/float64(max(a.takes, 1)), 1), mostSlowness)
	quicker := slices.DeleteFunc(q.choices(b.Task, true), func(c choice) bool { return c.order.Effort <= a.order.Effort })
	if len(quicker) == 0 || rest.Make < loop.Wall(q.Loop, leastReviewGap) {
		return
	}
	for i := range quicker {
		quicker[i].Make = time.Duration(float64(quicker[i].Make) * slowness)
	}
	all, w := q.destinations(b), q.weigher.without(a.booked)
	going, again := w.cheapest([]choice{rest}, all, 0), w.cheapest(quicker, all, 0)
	if again.seconds >= (1-worthRestarting)*going.seconds {
		return
	}
	q.Loop.Log().Info("a patch is begun again at a quicker effort", "release", a.order.Target.Short(), "was", a.order.Effort, "effort", again.order.Effort, "after", spent)
	again.Make = time.Duration(float64(again.Make) / slowness)
	q.cancel(a)
	b.lateness = onTime
	q.start(b, again, a.crew)
}
