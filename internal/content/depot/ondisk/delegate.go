package ondisk

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"mime/multipart"
	"net/http"
	"strings"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/patch"
	"lodestar/internal/content/patch/version"
	"lodestar/internal/content/release"
	"lodestar/internal/content/upload"
	"lodestar/internal/platform/urgency"
	"lodestar/internal/platform/wait"
	"lodestar/internal/protocol/wire"
)

// A builder is asked what it has every askGap by the wall clock, and is given up once it has not answered for builderPatience.
const askGap, builderPatience = time.Second, 10 * time.Second

// mostAnswer bounds what a builder says, other than a patch.
const mostAnswer = 64 << 10

// builderAt is a replica's end of the routes that Builder.Handler serves.
type builderAt struct {
	client *http.Client
	url    string
}

func (g *Ground) builderAt(address string) builderAt {
	return builderAt{g.config.Builders, "https://" + address + builderPath}
}

func (b builderAt) request(ctx context.Context, method, path string, body io.Reader) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, method, b.url+path, body)
	if err != nil {
		return nil, err
	}
	// This lets the transport retry on a connection that died while idle.
	request.Header["Idempotency-Key"] = nil
	response, err := b.client.Do(request)
	if err != nil {
		return nil, err
	} else if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		reason, _ := io.ReadAll(io.LimitReader(response.Body, 1024))
		return nil, fmt.Errorf("%s: %s", response.Status, strings.TrimSpace(string(reason)))
	}
	return response.Body, nil
}

func readAnswer[T any](r io.Reader) (value T, err error) {
	data, err := io.ReadAll(io.LimitReader(r, mostAnswer))
	if err != nil {
		return value, err
	}
	return wire.Decode[T](data)
}

// ask says what a builder has. With the name of a job that is urgent, it has that hurried too.
func (b builderAt) ask(ctx context.Context, hurried string) (depot.Computer, error) {
	const mostCores = 1024
	ctx, cancel := context.WithTimeout(ctx, builderPatience)
	defer cancel()
	body, err := b.request(ctx, http.MethodGet, "/computer?hurry="+hurried, nil)
	if err != nil {
		return depot.Computer{}, err
	}
	defer body.Close()
	has, err := readAnswer[depot.Computer](body)
	has.Cores = min(max(has.Cores, 0), mostCores)
	return has, err
}

// WatchBuilders implements depot.Ground.
func (g *Ground) WatchBuilders(addresses []string, tell func(string, depot.Computer)) {
	g.unwatch()
	var ctx context.Context
	ctx, g.unwatch = context.WithCancel(g.ctx) //nolint:gosec // The next call ends it, or else Close.
	for _, address := range addresses {
		go func() {
			told := depot.Computer{Cores: -1}
			for ctx.Err() == nil {
				has, err := g.builderAt(address).ask(ctx, "")
				if has != told && ctx.Err() == nil {
					told = has
					if err != nil {
						g.config.Loop.Log().Warn("a builder cannot be reached", "address", address, "error", err)
					}
					g.config.Loop.Post(func() {
						if ctx.Err() == nil {
							tell(address, has)
						}
					})
				}
				wait.For(ctx, askGap)
			}
		}()
	}
}

// delegate sends a builder the chunks that it lacks, and has it make a difference. Nothing
// that it returns is trusted: the caller checks the patch, and this bounds its format and size.
func (j job) delegate(ctx context.Context, w io.Writer, address string, r recipe) (largest []patch.Cost, err error) {
	b := j.builderAt(address)
	err = b.attend(ctx, func(ctx context.Context, name string) (err error) {
		if err = j.supply(ctx, b); err == nil {
			largest, err = j.exchange(ctx, w, b, commission{r, name, urgency.Of(ctx).Urgent()})
		}
		return err
	})
	return largest, err
}

// attend runs some work with a builder under a new name, passes on any hurry, and ends it if the builder stops answering.
func (b builderAt) attend(ctx context.Context, work func(ctx context.Context, name string) error) error {
	name, turn := rand.Text(), urgency.Of(ctx)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for wait.For(ctx, askGap) {
			hurried := ""
			if turn.Urgent() {
				hurried = name
			}
			if _, err := b.ask(ctx, hurried); err != nil {
				cancel(fmt.Errorf("it stopped answering: %w", err))
			}
		}
	}()
	if err := work(ctx, name); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

// supply sends a builder the chunks that it lacks.
func (j job) supply(ctx context.Context, b builderAt) error {
	for _, m := range append([]*release.Manifest{j.target}, j.bases...) {
		if err := (upload.Client{HTTP: b.client, URL: b.url + "/uploads"}).Send(ctx, m, j.store, nil); err != nil {
			return fmt.Errorf("sending it release %s: %w", m.ID().Short(), err)
		}
	}
	return nil
}

func (j job) exchange(ctx context.Context, w io.Writer, b builderAt, c commission) ([]patch.Cost, error) {
	body, err := b.request(ctx, http.MethodPost, "/patches", bytes.NewReader(wire.Encode(c)))
	if err != nil {
		return nil, err
	}
	defer body.Close()
	parts := multipart.NewReader(body, c.Name)
	part, err := parts.NextRawPart()
	if err != nil {
		return nil, err
	}
	made := bufio.NewReader(part)
	if first, _ := made.Peek(1); len(first) > 0 && first[0] > byte(cmp.Or(c.Recipe.Format, version.Newest)) {
		return nil, fmt.Errorf("its patch has format %d, which the site does not read", first[0])
	}
	// No patch is much larger than the release and its list of files.
	if _, err := io.Copy(&cappedWriter{w, 2*j.target.Size() + int64(len(j.target.Encode())) + 1<<20}, made); err != nil {
		return nil, fmt.Errorf("receiving its patch: %w", err)
	}
	if part, err = parts.NextRawPart(); err != nil {
		return nil, err
	}
	ended, err := readAnswer[outcome](part)
	if err == nil && ended.Error != "" {
		err = errors.New(ended.Error)
	}
	return ended.Largest[:min(len(ended.Largest), patch.MostCosts)], err
}
