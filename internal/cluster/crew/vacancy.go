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
	"lodestar/internal/platform/replica"
	"lodestar/internal/platform/wait"
	"lodestar/internal/protocol/message"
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
			report, _, leading, err := controller.Status()
			if err != nil || !leading {
				done(Vacancy{}, cluster.ErrNotLeader)
				return
			}
			vacancy, err := findVacancy(report, granted, func(number int) bool { return l.Elapsed() < promised[number] })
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
func findVacancy(report message.Report, roll signing.Roll, promised func(int) bool) (Vacancy, error) {
	// A controller that has joined again has only the grants of the agents that it has met since.
	hasJoined := report.Keepers.Machines.Members()
	for _, homes := range report.Homes {
		hasJoined = append(hasJoined, homes.Members()...)
	}
	joined := func(number int) bool {
		isGranted := slices.ContainsFunc(roll.Entries, func(e signing.Entry) bool { return e.Holds(lan.Machine(number).String()) })
		return isGranted || slices.Contains(hasJoined, number)
	}
	// The agents that init wrote are in no roll, and a site that has lost its record may have forgotten any.
	knowsAll := !roll.Derived && (report.Epoch <= replica.FirstEpoch || report.Remembers)
	down := slices.DeleteFunc(report.Down.Members(), promised)
	for _, number := range slices.Backward(down) {
		if knowsAll && !joined(number) {
			return Vacancy{Number: number}, nil
		}
	}
	for _, number := range report.RetiredDown.Members() {
		if !promised(number) && !report.MayRun.Has(number) {
			return Vacancy{Number: number, Retired: true}, nil
		}
	}
	if len(down) > 0 {
		return Vacancy{}, fmt.Errorf("machines %v are down, and may have data; if this computer replaces one for good, or one has never joined, give --number with that one's", down)
	}
	number := report.Machines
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
