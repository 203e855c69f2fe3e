package process

import "testing"

func TestOnlyAFailedStartsLogIsShownAfterTheNextStart(t *testing.T) {
	r := newRig(t)
	expect := func(next, want string) {
		t.Helper()
		r.prints(script(next, "echo next"), "next\n")
		var got *string
		r.TailOfFailure("web", false, 1000, func(tail []byte, _ int64) { got = new(string(tail)) })
		if r.loop.Await(func() bool { return got != nil }); *got != want {
			t.Errorf("%s: got %q, not %q", next, *got, want)
		}
	}
	r.Start(script("crash", "echo no sensor; exit 1"))
	r.awaitExit("crash")
	expect("after-crash", "no sensor\n")

	for check, want := range map[string]string{"false": "up\n", "true": ""} {
		instance := script(check, "echo up; exec sleep 600")
		instance.Spec.Health.Exec = []string{check}
		r.Start(instance)
		r.loop.Await(func() bool { return r.output() == "up\n" && r.last[instance.ID].Healthy == (check == "true") })
		r.Stop(instance.ID)
		r.awaitExit(check)
		expect("after-"+check, want)
	}
}
