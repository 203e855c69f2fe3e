package certs

import (
	"bytes"
	"crypto/tls"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
)

// Server picks the certificate that a replica shows an operator.
type Server struct {
	// Fleets is the one that the fleet's authority issued.
	Fleets *tls.Certificate
	// Read gives the files of the organisation's own. Their paths are empty if there is none.
	Read func() (chain, key File, err error)
	Log  *slog.Logger

	own atomic.Pointer[tls.Certificate]

	reading    sync.Mutex
	chain, key File
	parsed     *tls.Certificate
	problem    string
}

// Certificate is a tls.Config's GetCertificate.
func (s *Server) Certificate(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	// So the command line works with ca.pem, whatever is wrong with the other.
	if slices.Contains(hello.SupportedProtos, fleetProtocol) {
		return s.Fleets, nil
	}
	s.Reload()
	name := hello.ServerName
	if name == "" { // a client names no IP address
		name, _, _ = net.SplitHostPort(hello.Conn.LocalAddr().String())
	}
	own := s.own.Load()
	if own == nil || own.Leaf.VerifyHostname(name) != nil && s.Fleets.Leaf.VerifyHostname(name) == nil {
		return s.Fleets, nil
	}
	return own, nil
}

// Reload takes up the files if they hold a good pair. Otherwise the last stays, and the log has the cause, once.
func (s *Server) Reload() {
	if !s.reading.TryLock() { // a slow disk holds up one handshake
		return
	}
	defer s.reading.Unlock()
	switch err := s.load(); {
	case err == nil:
		s.problem = ""
	case err.Error() != s.problem:
		s.problem = err.Error()
		s.Log.Error("the certificate of ground.tls cannot be used, so the one before it stays", "error", err)
	}
}

func (s *Server) load() error {
	chain, key, err := s.Read()
	if err != nil {
		return err
	}
	if chain.Path == "" {
		s.own.Store(nil)
		return nil
	}
	if s.parsed == nil || !bytes.Equal(chain.Text, s.chain.Text) || !bytes.Equal(key.Text, s.key.Text) {
		s.chain, s.key = chain, key
		if s.parsed, err = parsePair(chain, key); err != nil {
			return err
		}
	}
	if err := checkDates(s.parsed, chain.Path); err != nil {
		return err
	}
	if leaf := s.parsed.Leaf; s.own.Swap(s.parsed) != s.parsed {
		s.Log.Info("serving the certificate of ground.tls", "names", leaf.DNSNames, "addresses", leaf.IPAddresses, "expires", leaf.NotAfter)
	}
	return nil
}
