package keys

import (
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"
)

// PassPrefix begins a token that the authority has signed for one task, in
// place of one that the ground knows.
const PassPrefix = "authority."

// passLife is how far a pass's time may lie from the ground's. It cannot be revoked.
const passLife = 10 * time.Minute

// Pass makes the authority's holder an admin for a few minutes.
func (a Authority) Pass(now time.Time) string {
	claim := PassPrefix + strconv.FormatInt(now.Unix(), 10)
	return claim + "." + base64.RawURLEncoding.EncodeToString(ed25519.Sign(a.key(), []byte(claim)))
}

// CheckPass refuses a pass that this site's authority did not make just now.
func (p Private) CheckPass(pass string, now time.Time) error {
	made, signed, _ := strings.Cut(strings.TrimPrefix(pass, PassPrefix), ".")
	seconds, timeErr := strconv.ParseInt(made, 10, 64)
	signature, err := base64.RawURLEncoding.DecodeString(signed)
	if timeErr != nil || err != nil || !ed25519.Verify(p.Authority[:], []byte(PassPrefix+made), signature) {
		return errors.New("that authority.key is not this fleet's")
	}
	if gap := now.Sub(time.Unix(seconds, 0)).Abs(); gap > passLife {
		return fmt.Errorf("your clock and the ground's differ by %v, and may by %v", gap.Round(time.Minute), passLife)
	}
	return nil
}
