package media

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"lodestar/internal/dtn/custody"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/loop"
	"lodestar/internal/platform/wait"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// Exchange hands notices to and from a running node. Its methods block, and are
// called off the loop.
type Exchange struct {
	Loop loop.Loop
	Node *custody.Node
	// KV is the node's.
	KV disk.KV
}

// ErrRefused is wrapped by Inject for notices that the node will not take.
var ErrRefused = errors.New("a notice was refused")

const (
	// maxNotices bounds those of one file.
	maxNotices = 100_000
	// The node is given so many notices, or bytes, at once, and does its other work in between.
	turnNotices, turnBytes = 256, 1 << 20
)

// Inject returns once every notice that the node takes is durable.
func (e Exchange) Inject(ctx context.Context, notices [][]byte) error {
	if len(notices) > maxNotices {
		return fmt.Errorf("%w: there are more than %d", ErrRefused, maxNotices)
	}
	var refusal error
	for len(notices) > 0 {
		var turn [][]byte
		for size := 0; len(notices) > 0 && len(turn) < turnNotices && size < turnBytes; notices = notices[1:] {
			if _, signed, err := message.Admit(notices[0]); err != nil {
				refusal = err
			} else {
				turn, size = append(turn, signed), size+len(signed)
			}
		}
		refused, err := loop.Ask(ctx, e.Loop, func(done func(error, error)) {
			var last error
			for _, signed := range turn {
				last = cmp.Or(e.Node.Inject(signed), last)
			}
			e.KV.Sync(func() { done(last, nil) })
		})
		if err != nil {
			return err
		}
		refusal = cmp.Or(refused, refusal)
	}
	if refusal != nil {
		return fmt.Errorf("%w: %w", ErrRefused, refusal)
	}
	return nil
}

// NoticesPath, followed by a site's name, is where a replica serves its Exchange
// to the site's other members.
const NoticesPath = "/media/v1/notices/"

// ServeHTTP answers with a Label of the notices that wait here for a site.
func (e Exchange) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	label, err := loop.Ask(r.Context(), e.Loop, func(done func(Label, error)) {
		label := Label{Site: strings.TrimPrefix(r.URL.Path, NoticesPath)}
		members := e.Node.Charter().Members
		i := slices.IndexFunc(members, func(m message.Member) bool { return m.Name == label.Site })
		if i < 0 {
			done(label, fmt.Errorf("the fleet has no site named %q", label.Site))
			return
		}
		label.To, label.ForGround = members[i].Node, members[i].Role == message.Ground
		label.Notices = e.Node.Carry(label.To)
		done(label, nil)
	})
	if err != nil {
		http.Error(w, err.Error(), http.StatusNotFound)
		return
	}
	_, _ = w.Write(wire.Encode(label))
}

// Gather addresses a file to a site, with the newest notices that wait for it
// on any of the replicas at urls. It asks them all, since the leader signs a
// notice only when it can leave, and the others do not have it before.
func Gather(ctx context.Context, client *http.Client, urls []string, site string) (Label, error) {
	labels := make([]Label, len(urls))
	failures := wait.ForEach(ctx, len(urls), func(ctx context.Context, i int) (err error) {
		labels[i], err = ask(ctx, client, urls[i]+NoticesPath+url.PathEscape(site))
		return err
	})
	answered := slices.Index(failures, nil)
	if answered < 0 {
		return Label{}, errors.Join(errors.New("no replica answered"), errors.Join(failures...))
	}
	var all [][]byte
	for _, label := range labels {
		all = append(all, label.Notices...)
	}
	labels[answered].Notices = newest(all)
	return labels[answered], nil
}

func ask(ctx context.Context, client *http.Client, target string) (Label, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, target, nil)
	if err != nil {
		return Label{}, err
	}
	response, err := client.Do(request)
	if err != nil {
		return Label{}, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(io.LimitReader(response.Body, maxLabel))
	if err != nil {
		return Label{}, err
	}
	if response.StatusCode != http.StatusOK {
		return Label{}, fmt.Errorf("%s: %.200s", request.URL.Host, bytes.TrimSpace(answer))
	}
	return wire.Decode[Label](answer)
}

// newest keeps one notice for each slot. The charter comes first, since it may
// name the keys that sign the rest.
func newest(all [][]byte) (kept [][]byte) {
	var parsed []message.Notice
	places := map[message.Slot]int{}
	for _, signed := range all {
		notice, err := message.ParseNotice(signed)
		switch at, seen := places[notice.Slot]; {
		case err != nil:
		case !seen:
			places[notice.Slot], parsed, kept = len(kept), append(parsed, notice), append(kept, signed)
		case notice.Stamp.Compare(parsed[at].Stamp) > 0:
			parsed[at], kept[at] = notice, signed
		}
	}
	if at := slices.IndexFunc(parsed, func(n message.Notice) bool { return n.Slot.Kind.Charters() }); at > 0 {
		kept[0], kept[at] = kept[at], kept[0]
	}
	return kept
}

// Keep drops the notices whose kind keep refuses.
func (l *Label) Keep(keep func(message.Kind) bool) {
	l.Notices = slices.DeleteFunc(l.Notices, func(signed []byte) bool {
		notice, _ := message.ParseNotice(signed)
		return !keep(notice.Slot.Kind)
	})
}

// CratesPath is where the leading controller serves a file for the ground that also has the outboxes' crates.
const CratesPath = "/media/v1/crates"

// Leaderless is the query that has any controller serve those that it has, once no leader has served any.
const Leaderless = "leaderless"

// LeftOutHeader says which of the outboxes' files that are not home a controller could not serve.
const LeftOutHeader = "Lodestar-Left-Out"

// GatherCrates gets that from whichever of the replicas at urls has any. It is nil if none has.
func GatherCrates(ctx context.Context, client *http.Client, urls []string) (_ io.ReadCloser, leftOut string, _ error) {
	for try, target := range slices.Concat(urls, urls) {
		target += CratesPath
		if try >= len(urls) {
			target += "?" + Leaderless
		}
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, target, nil)
		if err != nil {
			return nil, "", err
		}
		response, err := client.Do(request)
		if err != nil { // one that is down does not lead
			continue
		}
		if response.StatusCode == http.StatusOK {
			return response.Body, response.Header.Get(LeftOutHeader), nil
		}
		leftOut = cmp.Or(leftOut, response.Header.Get(LeftOutHeader))
		reason, _ := io.ReadAll(io.LimitReader(response.Body, 1<<10))
		response.Body.Close()
		if response.StatusCode == http.StatusInternalServerError {
			return nil, "", fmt.Errorf("%s cannot export the outboxes: %s", request.URL.Host, bytes.TrimSpace(reason))
		}
	}
	return nil, leftOut, ctx.Err()
}
