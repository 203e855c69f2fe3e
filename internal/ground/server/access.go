package server

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/keys"
)

// VerdictPath is where a replica tells the other two what its disk says of a token.
const VerdictPath = "/access/v1/"

// peerPatience is how long a replica that cannot prove itself current waits for the others.
const peerPatience = time.Second

// Peers reaches the other two replicas inside the site.
type Peers struct {
	Client *http.Client
	// Locate, if set, gives their URLs as they are now.
	Locate func() []string
}

func (p Peers) urls() []string {
	if p.Locate == nil {
		return nil
	}
	return p.Locate()
}

type credentialKey struct{}

// credential is a request's token, and whom it stood for when the request came.
type credential struct {
	token  string
	caller api.Caller
}

func callerOf(ctx context.Context) api.Caller { return ctx.Value(credentialKey{}).(credential).caller }

// isCaughtUp reports whether a request to a path has been through ground.Authenticate.
func isCaughtUp(ctx context.Context, path string) bool {
	given, guarded := ctx.Value(credentialKey{}).(credential)
	return guarded && !strings.HasPrefix(given.token, keys.PassPrefix) && !slices.Contains(withoutMajority, path)
}

func (s *Server) guard(next http.Handler, identify func(context.Context, string) (api.Caller, error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
		caller, err := identify(r.Context(), token)
		s.auditRefusal(caller, w, r, func(w http.ResponseWriter, r *http.Request) {
			if refusal := cmp.Or(api.CheckInput(r.URL.Query()), beyondBackups(caller, r.URL.Path)); err == nil && refusal != nil {
				err = refusal
			}
			if err != nil {
				if caller.Name != "" {
					attemptOf(r.Context()).describeUnread(r)
				}
				refuse(w, err)
				return
			}
			if sent, err := http.ParseTime(r.Header.Get("Date")); err == nil {
				caller.Ahead = time.Until(sent) // by the wall clock, since a lab's fleet time is not the caller's
			}
			w.Header().Set("Cache-Control", "no-store")
			next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), credentialKey{}, credential{token, caller})))
		})
	})
}

// authenticate names the operator with its error, if the token is a known one.
func (s *Server) authenticate(ctx context.Context, token string) (api.Caller, error) {
	if !strings.HasPrefix(token, keys.PassPrefix) {
		return onLoop(ctx, s, func(done func(api.Caller, error)) { s.ground.Authenticate(token, done) })
	}
	if err := s.config.CheckPass(token, time.Now()); err != nil {
		return api.Caller{}, api.Errorf(api.Unauthenticated, "%v", err)
	}
	// No token can have this name.
	return api.Administrator("the holder of authority.key"), nil
}

// admit is authenticate for the steps of an upload that tell nothing, and asks no other replica about a deployer
// that this one knows. A token whose revocation is on its way here can thus store some chunks, which it cannot submit.
func (s *Server) admit(ctx context.Context, token string) (api.Caller, error) {
	if verdict, err := s.ownVerdict(ctx, digest.Of([]byte(token))); err == nil && verdict.Refusal == nil && verdict.Caller.May(api.Deployer, "", "") && s.sound(ctx) {
		return verdict.Caller, nil
	}
	return s.authenticate(ctx, token)
}

// sound reports whether this replica's ledger keeps up with a leader's.
func (s *Server) sound(ctx context.Context) bool {
	state, err := onLoop(ctx, s, func(done func(replica.Status, error)) { done(s.ground.Replica(), nil) })
	return err == nil && state.Led() && !state.Stalled
}

// recognise is authenticate for what must work while the group is down.
func (s *Server) recognise(ctx context.Context, token string) (api.Caller, error) {
	if s.serving(ctx) || strings.HasPrefix(token, keys.PassPrefix) {
		soon, cancel := context.WithTimeout(ctx, peerPatience)
		defer cancel()
		if caller, err := s.authenticate(soon, token); api.KindOf(err) != api.Unavailable {
			return caller, err
		}
	}
	verdict, _, err := s.bestVerdict(ctx, token)
	if err == nil && verdict.Refusal != nil {
		err = verdict.Refusal
	}
	return verdict.Caller, err
}

func (s *Server) serving(ctx context.Context) bool {
	serving, _ := onLoop(ctx, s, func(done func(bool, error)) { done(s.ground.Serving(), nil) })
	return serving
}

func (s *Server) ownVerdict(ctx context.Context, hash digest.Sum) (ground.Verdict, error) {
	return onLoop(ctx, s, func(done func(ground.Verdict, error)) { done(s.ground.Judge(hash), nil) })
}

// bestVerdict is that of the newest disk in reach, since this replica's may be
// from before a revocation. It also gives the status with which each peer answered.
func (s *Server) bestVerdict(ctx context.Context, token string) (best ground.Verdict, statuses []int, err error) {
	hash := digest.Of([]byte(token))
	if best, err = s.ownVerdict(ctx, hash); err != nil {
		return best, nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, peerPatience)
	defer cancel()
	urls := s.config.Peers.urls()
	verdicts, statuses := make([]ground.Verdict, len(urls)), make([]int, len(urls))
	var asking sync.WaitGroup
	for i, base := range urls {
		asking.Go(func() {
			verdicts[i], statuses[i] = askPeer[ground.Verdict](ctx, s.config.Peers, base+VerdictPath+hash.String())
		})
	}
	asking.Wait()
	for _, verdict := range verdicts {
		if cmp.Or(cmp.Compare(verdict.Epoch, best.Epoch), cmp.Compare(verdict.Applied, best.Applied)) > 0 {
			best = verdict
		}
	}
	return best, statuses, nil
}

// checkPeers refuses a vouching while a peer in reach has not judged the token, or would not do its part.
func (s *Server) checkPeers(best ground.Verdict, statuses []int) error {
	heard := 0
	for i, status := range statuses {
		older := status == http.StatusNotFound
		if older && s.ground.MayLackCommands() && s.ground.Replica().Phase == replica.Waiting {
			return api.Errorf(api.Conflict, "the replica at %s runs an older program, which would go on taking tokens that may have been revoked; install this version there first", s.config.Peers.urls()[i])
		}
		// A replica of the first level gives no verdict, so any disk that is not empty must do.
		if status == http.StatusOK || older && best.Epoch != 0 {
			heard++
		}
	}
	if heard < s.ground.Replica().Connected {
		return api.Errorf(api.Unavailable, "a replica in reach did not say whether it knows your token; try again, or on a replica that has the ground's state")
	}
	return nil
}

// askPeer gives a status of 0 if there was no whole answer.
func askPeer[T any](ctx context.Context, peers Peers, url string) (T, int) {
	var answer, none T
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return none, 0
	}
	response, err := peers.Client.Do(request)
	if err != nil {
		return none, 0
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK && json.NewDecoder(response.Body).Decode(&answer) != nil {
		return none, 0
	}
	return answer, response.StatusCode
}

// ServeVerdict serves VerdictPath. Whoever mounts it must admit only the site's replicas.
func (s *Server) ServeVerdict(w http.ResponseWriter, r *http.Request) {
	var hash digest.Sum
	if err := hash.UnmarshalText([]byte(strings.TrimPrefix(r.URL.Path, VerdictPath))); err != nil {
		refuse(w, api.Errorf(api.Invalid, "%v", err))
	} else if verdict, err := s.ownVerdict(r.Context(), hash); err != nil {
		refuse(w, err)
	} else {
		_ = json.NewEncoder(w).Encode(verdict) // the asker has gone
	}
}

// addVouch serves one operation by two methods. An older replica knows only POST, so a load
// balancer cannot have one of those take a PUT, and suspend no token.
func (s *Server) addVouch() {
	const path = "/v1/vouch"
	huma.Register(s.api, huma.Operation{OperationID: "vouch", Method: http.MethodPost, Path: path, Summary: "Let a waiting ground go on from the best log in reach"}, s.vouch)
	huma.Register(s.api, huma.Operation{OperationID: "vouch", Method: http.MethodPut, Path: path, Hidden: true}, s.vouch)
}

func (s *Server) vouch(ctx context.Context, _ *nothing) (*body[nothing], error) {
	given := ctx.Value(credentialKey{}).(credential)
	verdict, statuses, err := s.bestVerdict(ctx, given.token)
	if err != nil {
		return nil, err
	}
	if verdict.Refusal != nil && !strings.HasPrefix(given.token, keys.PassPrefix) {
		return nil, verdict.Refusal
	}
	return onLoop(ctx, s, func(done func(*body[nothing], error)) {
		if err := s.checkPeers(verdict, statuses); err != nil {
			done(nil, err)
			return
		}
		done(&body[nothing]{}, s.ground.Vouch(given.caller))
	})
}
