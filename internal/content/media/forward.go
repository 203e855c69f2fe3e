package media

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// Controllers change places by themselves, so a file may be imported at one that is, or
// becomes, a standby. That hands it to a voter.

// InboxPath is where a voter takes files from a standby.
const InboxPath = "/media/v1/inbox"

// slowestLAN, in bytes a second, bounds how long a voter that hangs holds a file up.
const slowestLAN = 256 << 10

// ServeHTTP leaves a file in the inbox, and answers once it is durable.
func (in Inbox) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if _, err := Deliver(r.Context(), r.Body, in.Data, Any); errors.Is(err, ErrDamaged) {
		http.Error(w, err.Error(), http.StatusBadRequest)
	} else if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
	}
}

// Forwarder empties a standby's inbox.
type Forwarder struct {
	Data   string
	Client *http.Client
	// URLs are the controllers'. Only a voter takes a file.
	URLs []string
	Log  *slog.Logger
}

// Run watches the inbox until ctx ends.
func (f Forwarder) Run(ctx context.Context) {
	dir, tried := filepath.Join(f.Data, inboxName), map[string]time.Time{}
	for tick := time.Tick(lookEvery); ctx.Err() == nil; {
		entries, _ := os.ReadDir(dir)
		for _, entry := range entries {
			path := filepath.Join(dir, entry.Name())
			if !strings.HasSuffix(path, suffix) || time.Since(tried[path]) < retryAfter {
				continue
			}
			if err := f.forward(ctx, path); err != nil {
				f.Log.Warn("no voter has taken the carried media yet", "error", err)
				tried[path] = time.Now()
			}
		}
		select {
		case <-tick:
		case <-ctx.Done():
		}
	}
}

func (f Forwarder) forward(ctx context.Context, path string) (failures error) {
	for _, url := range f.URLs {
		err := f.send(ctx, path, url)
		if err == nil {
			f.Log.Info("handed carried media to a voter", "to", url)
			return os.Remove(path)
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

func (f Forwarder) send(ctx context.Context, path, url string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute+time.Duration(info.Size()/slowestLAN)*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url+InboxPath, file)
	if err != nil {
		return err
	}
	response, err := f.Client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		text, _ := io.ReadAll(io.LimitReader(response.Body, 1<<10)) // the status says enough
		return fmt.Errorf("%s answered %s: %s", url, response.Status, strings.TrimSpace(string(text)))
	}
	return nil
}
