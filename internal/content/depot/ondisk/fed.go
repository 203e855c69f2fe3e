package ondisk

import (
	"errors"
	"time"

	"lodestar/internal/content/release"
	"lodestar/internal/content/upload"
)

// fedPath is where a replica takes the chunks of another's upload, while that goes on.
const fedPath = "/content/v1/fed"

// fedIdle is how long they stay after the last, unless the release is secured.
const fedIdle = time.Minute

func feedPeers(g *Ground) (peers []upload.Client) {
	for _, peer := range g.otherReplicas() {
		if url := g.config.URL(peer); url != "" {
			peers = append(peers, upload.Client{HTTP: g.config.Client, URL: url + fedPath})
		}
	}
	return peers
}

// fedUploads never takes the disk's reserve, and keeps no release. The ground has yet to decide whether there is room for that.
func fedUploads(g *Ground) *upload.Server {
	refuse := func(*release.Manifest) error { return errors.New("a fed upload is never committed") }
	uploads := upload.NewServer(g.store, refuse, func() { g.garbage.Store(true) })
	uploads.Idle = fedIdle
	uploads.Admit = func(m *release.Manifest, lacking int64) error {
		if !g.fits(m, lacking) {
			return errors.New("this replica's disk is nearly full")
		}
		return nil
	}
	return uploads
}
