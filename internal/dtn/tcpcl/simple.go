package tcpcl

import (
	"bufio"
	"encoding/binary"
	"errors"
	"net"
)

// simple is STCP: each bundle follows its length in four bytes. A length of
// zero keeps the connection alive. Nothing is acknowledged.
type simple struct {
	net.Conn
	in input
}

// Simple speaks STCP. Other nodes read it only on connections that they accept.
func Simple(conn net.Conn) Session {
	return &simple{Conn: conn, in: input{reader: bufio.NewReader(conn)}}
}

func (*simple) Claim() string { return "" }

func (s *simple) Send(bundle []byte, retry func()) error {
	err := writeParts(s.Conn, net.Buffers{binary.BigEndian.AppendUint32(nil, uint32(len(bundle))), bundle})
	if err != nil {
		retry()
		return errors.Join(err, s.Close())
	}
	return nil
}

func (s *simple) Receive() ([]byte, error) {
	for {
		bundle := s.in.bytes(nil, s.in.limited(4, MaxBundle, "a bundle"))
		if s.in.err != nil {
			_ = s.Close() // it may be closed already
			return nil, s.in.err
		}
		if len(bundle) > 0 {
			return bundle, nil
		}
	}
}
