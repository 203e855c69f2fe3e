// Package tshark lets tests check wire formats against Wireshark's dissectors.
package tshark

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"lodestar/internal/platform/tooltest"
)

// Port is where Wireshark expects bundles, over UDP or TCP.
const Port = 4556

// Packet is the payload of one datagram or segment.
type Packet struct {
	Reply bool
	Data  []byte
}

// Fields dissects packets, sent over "udp" or "tcp", and returns all the values
// of each field, in order. Without tshark it skips the test, except in CI.
func Fields(t testing.TB, transport string, packets []Packet, fields ...string) map[string][]string {
	t.Helper()
	tooltest.Path(t, "tshark")
	var dump bytes.Buffer
	for _, p := range packets {
		fmt.Fprintf(&dump, "%s 0000 % x\n", map[bool]string{false: "I", true: "O"}[p.Reply], p.Data)
	}
	ports := map[string]string{"udp": "-u", "tcp": "-T"}[transport]
	capture := run(t, dump.Bytes(), "text2pcap", "-q", "-D", ports, fmt.Sprint("40000,", Port), "-", "-")

	file := t.TempDir() + "/capture.pcapng"
	if err := os.WriteFile(file, capture, 0o600); err != nil {
		t.Fatal(err)
	}
	arguments := []string{"-2", "-n", "-r", file, "-T", "fields", "-E", "aggregator=|"}
	for _, field := range fields {
		arguments = append(arguments, "-e", field)
	}
	values := map[string][]string{}
	for line := range strings.Lines(string(run(t, nil, "tshark", arguments...))) {
		for i, column := range strings.Split(strings.TrimSuffix(line, "\n"), "\t") {
			if column != "" {
				values[fields[i]] = append(values[fields[i]], strings.Split(column, "|")...)
			}
		}
	}
	return values
}

func run(t testing.TB, input []byte, program string, arguments ...string) []byte {
	t.Helper()
	var complaints bytes.Buffer
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Stdin, command.Stderr = bytes.NewReader(input), &complaints
	output, err := command.Output()
	if err != nil {
		t.Fatalf("%s: %v: %s", program, err, &complaints)
	}
	return output
}
