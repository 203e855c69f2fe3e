package ground

import (
	"runtime"
	"runtime/debug"

	"lodestar/api"
	"lodestar/internal/ground/status"
)

// Read answers a question from a view that holds everything saved before the call.
func Read[T any](g *Ground, caller api.Caller, question func(status.View) (T, error), done func(T, error)) {
	g.read(func(err error) {
		if err != nil {
			var none T
			done(none, err)
			return
		}
		if g.questions = append(g.questions, func() { done(answer(g, caller, question)) }); len(g.questions) == 1 {
			g.loop.Post(g.answerNext)
		}
	})
}

// answerNext takes one question for each turn of the loop. However many wait,
// each step of a write then waits for one of them at most.
func (g *Ground) answerNext() {
	g.flush()
	g.questions[0]()
	if g.questions[0], g.questions = nil, g.questions[1:]; len(g.questions) > 0 {
		g.loop.Post(g.answerNext)
	}
}

// answer lets no mistake in a view end the replica. A view changes nothing that is stored.
func answer[T any](g *Ground, caller api.Caller, question func(status.View) (T, error)) (value T, err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case runtime.Error:
			g.loop.Log().Error("a question could not be answered", "error", cause, "stack", string(debug.Stack()))
			err = api.Errorf(api.Internal, "the ground could not answer this; its log says why")
		default:
			panic(cause)
		}
	}()
	return question(g.view.For(caller))
}

// Status is a linearizable read, in order of app and then cluster.
func (g *Ground) Status(caller api.Caller, query api.Query, done func([]api.Status, error)) {
	Read(g, caller, func(view status.View) ([]api.Status, error) { return view.Status(query) }, done)
}
