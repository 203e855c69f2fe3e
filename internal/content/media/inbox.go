package media

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/platform/disk/files"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/message"
)

const (
	inboxName = "inbox"
	suffix    = ".media"
	lookEvery = time.Second
	// retryAfter spaces attempts after a failure that may pass, such as a full disk.
	retryAfter = 10 * time.Second
	// claimWithin is how long a file's releases are kept for an intent to claim them. It counts
	// from when the node's logic next says what it keeps, which it does not while it has no group.
	claimWithin = 24 * time.Hour
)

// ErrWrongSite is returned for a file that was exported for another site.
var ErrWrongSite = errors.New("the media file is for another site")

// For accepts, and decrypts, the files that a site's own ground made for it.
func For(site keys.Private, own keys.Own, installed message.Charter) func(*Reader) error {
	return func(file *Reader) error {
		if file.To != site.Node {
			return fmt.Errorf("%w: %s", ErrWrongSite, file.Site)
		}
		ring := keys.OpenRing(site, installed, keys.Keeping{Own: own})
		if len(file.Notices) > 0 && !believed(file.Notices, ring) {
			return fmt.Errorf("%w: it is for %s of another fleet, or was signed with a key that has since been replaced; export it again", ErrWrongSite, file.Site)
		}
		return file.Decrypt(ring.Unseal)
	}
}

// believed reports whether a site would take some of the ground's notices, and more than a charter if there is more.
func believed(notices [][]byte, ring *keys.Ring) bool {
	var chartered bool
	var others [][]byte
	for _, signed := range notices {
		notice, err := message.ParseNotice(signed)
		switch {
		case err != nil || !notice.Slot.Kind.FromGround():
		case !notice.Slot.Kind.Charters():
			others = append(others, signed)
		case verifies(signed, ring): // it may name a newer key than the installed one
			if charter, err := notice.Charter(); err == nil {
				ring.Adopt(charter)
				chartered = true
			}
		}
	}
	return chartered && len(others) == 0 || slices.ContainsFunc(others, func(signed []byte) bool { return verifies(signed, ring) })
}

func verifies(signed []byte, ring *keys.Ring) bool {
	_, err := message.Verify(signed, ring)
	return err == nil
}

// Deliver checks a file and leaves it in the data directory of one of a site's
// nodes, which takes it in within a second, or when it next starts.
func Deliver(ctx context.Context, r io.Reader, data string, accept func(*Reader) error) (Contents, error) {
	inbox := filepath.Join(data, inboxName)
	for _, dir := range []string{data, inbox} {
		if _, err := os.Stat(dir); err == nil {
			continue
		}
		if err := errors.Join(os.MkdirAll(dir, 0o755), files.SyncDir(filepath.Dir(dir))); err != nil {
			return Contents{}, err
		}
		adoptOwner(dir)
	}
	return Copy(ctx, filepath.Join(inbox, rand.Text()+suffix), r, accept)
}

// Depot is where an Inbox puts releases.
type Depot interface {
	// Unload stores a file's releases, and keeps them until letGo is called.
	Unload(file *Reader) (letGo func(), err error)
	// Retains reports whether the node's logic has asked to keep a release.
	Retains(id digest.Sum) bool
	// Lists counts the times that the node's logic has said what to keep.
	Lists() uint64
}

// Inbox takes in the files that Deliver leaves for a node.
type Inbox struct {
	Data   string
	Depot  Depot
	Unseal Unseal
	// Inject hands notices to the node, and returns once they are durable.
	Inject func(ctx context.Context, notices [][]byte) error
	Log    *slog.Logger
}

// arrival is a file that has been tried. It stays in the inbox until its
// releases are claimed, so that a restart in between loses nothing.
type arrival struct {
	at       time.Time
	releases []digest.Sum
	// lists is the depot's count when the file was taken in.
	lists uint64
	// letGo is nil if the attempt failed.
	letGo func()
}

// Run watches the inbox until ctx ends.
func (in Inbox) Run(ctx context.Context) {
	dir, arrivals := filepath.Join(in.Data, inboxName), map[string]arrival{}
	for tick := time.Tick(lookEvery); ctx.Err() == nil; {
		entries, _ := os.ReadDir(dir)
		for _, entry := range entries {
			path := filepath.Join(dir, entry.Name())
			if a := arrivals[path]; strings.HasSuffix(path, suffix) && a.letGo == nil && time.Since(a.at) > retryAfter {
				arrivals[path] = in.take(ctx, path)
			}
		}
		for path, a := range arrivals {
			if a.letGo != nil && a.lists == in.Depot.Lists() {
				a.at = time.Now()
				arrivals[path] = a
			}
			unclaimed := slices.ContainsFunc(a.releases, func(id digest.Sum) bool { return !in.Depot.Retains(id) })
			if a.letGo != nil && (!unclaimed || time.Since(a.at) > claimWithin) {
				_ = os.Remove(path)
				a.letGo()
				delete(arrivals, path)
			}
		}
		select {
		case <-tick:
		case <-ctx.Done():
		}
	}
}

func (in Inbox) take(ctx context.Context, path string) arrival {
	a, err := in.unload(ctx, path)
	switch {
	case errors.Is(err, ErrDamaged):
		in.Log.Error("carried media were damaged after their import; import them again", "error", err)
		_ = os.Remove(path)
	case err != nil:
		in.Log.Warn("carried media will be tried again", "error", err)
	default:
		in.Log.Info("took in carried media", "releases", len(a.releases))
	}
	a.at, a.lists = time.Now(), in.Depot.Lists()
	return a
}

func (in Inbox) unload(ctx context.Context, path string) (arrival, error) {
	file, err := os.Open(path)
	if err != nil {
		return arrival{}, err
	}
	defer file.Close()
	reader, err := NewReader(file)
	if err != nil {
		return arrival{}, err
	}
	// The members come first, since they may bring the key that the rest is sealed to.
	members := slices.DeleteFunc(slices.Clone(reader.Notices), func(signed []byte) bool {
		notice, _ := message.ParseNotice(signed) // an unreadable one is refused with the rest
		return notice.Slot.Kind != message.KindMembers
	})
	if len(members) > 0 {
		_ = in.Inject(ctx, members) // they are given again with the rest, which tells of any failure
	}
	if err := reader.Decrypt(in.Unseal); err != nil {
		return arrival{}, err
	}
	letGo, err := in.Depot.Unload(reader)
	if err != nil {
		return arrival{}, err
	}
	if err := in.Inject(ctx, reader.Notices); errors.Is(err, ErrRefused) {
		in.Log.Error("carried media hold a notice that this site cannot take", "error", err)
	} else if err != nil {
		letGo()
		return arrival{}, err
	}
	return arrival{releases: reader.Releases, letGo: letGo}, nil
}
