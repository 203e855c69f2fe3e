package forward

import (
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"time"
)

// SendersText is what Service.Senders holds: some instances, and every address that their machines have.
func SendersText(instances, addresses []string) []byte {
	return []byte(strings.Join(instances, " ") + "\n" + strings.Join(addresses, " ") + "\n")
}

// senders follows the file at Service.Senders.
type senders struct {
	path                 string
	mutex                sync.Mutex
	read                 time.Time
	instances, addresses []string
}

// mayAnswerFor reports whether an instance's answer may come from an address other than its listed
// one. Any may if nobody has said which its machine has, since its answers would otherwise be lost.
func (s *senders) mayAnswerFor(instance string, from netip.Addr) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Since(s.read) >= retryAfter {
		s.read = time.Now()
		if text, err := os.ReadFile(s.path); err == nil { // or else the last is the best guess
			instances, addresses, _ := strings.Cut(string(text), "\n")
			s.instances, s.addresses = strings.Fields(instances), strings.Fields(addresses)
		}
	}
	return len(s.addresses) == 0 || !slices.Contains(s.instances, instance) || slices.Contains(s.addresses, from.String())
}
