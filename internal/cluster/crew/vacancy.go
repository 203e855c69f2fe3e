package crew

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"lodestar/internal/cluster"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop"
	"lodestar/internal/platform/wait"
	"lodestar/internal/protocol/signing"
)

// VacancyPath is where the leader numbers a machine that is about to join.
const VacancyPath = "/join/v1/vacancy"

// promisedFor is the wall time in which a machine that was given a number should have called.
const promisedFor = 10 * time.Minute

// Vacancy is a machine's number.
type Vacancy struct {
	Number int `json:"number"`
	// Retired is set if the crew must enlist it, and Beyond if the fleet must count more machines, before it gets any app.
	Retired bool `json:"retired,omitempty"`
	Beyond  bool `json:"beyond,omitempty"`
}

// Vacancies serves VacancyPath.
func Vacancies(l loop.Loop, controller *cluster.Controller, roll func() signing.Roll) http.Handler {
	promised := map[int]time.Duration{}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		granted := roll()
		vacancy, err := loop.Ask(r.Context(), l, func(done func(Vacancy, error)) {
			status, err := statusOf(controller)
			if err != nil || !status.Leading {
				done(Vacancy{}, cluster.ErrNotLeader)
				return
			}
			vacancy, err := findVacancy(status, granted, func(number int) bool { return l.Elapsed() < promised[number] })
			if err == nil {
				promised[vacancy.Number] = l.Elapsed() + loop.Wall(l, promisedFor)
			}
			done(vacancy, err)
		})
		if err != nil {
			respond(w, Status{}, err)
			return
		}
		_ = json.NewEncoder(w).Encode(vacancy) // the asker has gone
	})
}

// findVacancy never gives the number of a machine that is only switched off, since that may have the only copy of some data.
// It counts down, because a controller's computer takes the machine of its own number.
func findVacancy(status Status, roll signing.Roll, promised func(int) bool) (Vacancy, error) {
	joined := func(number int) bool {
		return slices.ContainsFunc(roll.Entries, func(e signing.Entry) bool { return e.Holds(lan.Machine(number).String()) })
	}
	down := slices.DeleteFunc(slices.Clone(status.Down), promised)
	for _, number := range slices.Backward(down) {
		// The agents that init wrote are in no roll.
		if !roll.Derived && !joined(number) && !slices.Contains(status.Retired, number) {
			return Vacancy{Number: number}, nil
		}
	}
	for _, number := range down {
		if slices.Contains(status.Retired, number) {
			return Vacancy{Number: number, Retired: true}, nil
		}
	}
	if len(down) > 0 {
		return Vacancy{}, fmt.Errorf("every number is taken, and machines %v are down; if this computer replaces one for good, give --number with that one's", down)
	}
	number := status.Machines
	for joined(number) || promised(number) {
		number++
	}
	return Vacancy{Number: number, Beyond: true}, nil
}

// AskVacancy waits out an election. Each address is a host and port.
func AskVacancy(ctx context.Context, controllers []string, secure *tls.Config) (vacancy Vacancy, err error) {
	client := newClient(secure)
	for began := time.Now(); ; {
		var failures []error
		for index, address := range controllers {
			body, err := post(ctx, client, "https://"+address+VacancyPath, nil)
			if _, refused := errors.AsType[refusal](err); refused {
				return vacancy, err
			} else if err == nil {
				return vacancy, json.Unmarshal(body, &vacancy)
			}
			failures = append(failures, fmt.Errorf("controller %d: %w", index, err))
		}
		err := errors.Join(failures...)
		if !errors.Is(err, cluster.ErrNotLeader) || time.Since(began) > electionWait || !wait.For(ctx, electionPoll) {
			return vacancy, fmt.Errorf("no controller leads, so the site cannot number this machine; start the controllers first, or give --number\n%w", err)
		}
	}
}
