package bundle

import (
	"bytes"
	"encoding/hex"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"lodestar/internal/dtn/tshark"
)

func sample(crc CRC) Bundle {
	b := Bundle{
		Flags: NoFragment, CRC: crc, PayloadCRC: crc, Payload: bytes.Repeat([]byte("release "), 125),
		Destination: IPN(uint32(40), 7), Source: IPN(uint32(1), 7), Created: Time(time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)),
		Sequence: 1 << 60, Lifetime: Forever,
	}
	b.SetBlock(PreviousNodeBlock, EID{Name: "//relay/"}.append(nil))
	b.SetAge(22 * time.Minute)
	b.SetBlock(HopCountBlock, appendUints(appendArray(nil, 2), 30, 2))
	b.SetCustody(Custody{Number: 5, Series: 1 << 50, Custodian: IPN(uint32(2), 0)})
	b.SetBlock(FirstPrivate, []byte{1})
	b.Blocks[0].CRC = crc
	return b
}

func TestRoundTrip(t *testing.T) {
	fragment := sample(CRC16)
	fragment.Flags, fragment.FragmentOffset, fragment.TotalLength = Fragment, 10, 5000
	fragment.Destination, fragment.Source = EID{}, EID{}
	for _, want := range []Bundle{sample(CRC32), fragment} {
		got, err := Decode(want.Encode())
		if err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("got %+v, %v", got, err)
		}
		previous, _ := extension(&got, PreviousNodeBlock, readEID)
		age, _ := extension(&got, AgeBlock, (*reader).uint)
		custody, _ := got.Custody()
		if previous.String() != "dtn://relay/" || age != 22*60*1000 || custody.Series != 1<<50 {
			t.Errorf("blocks: %v %v %v", previous, age, custody)
		}
		got.RemoveBlock(CustodyBlock)
		if _, ok := got.Custody(); ok {
			t.Error("a removed block remains")
		}
	}
}

func TestWiresharkAgrees(t *testing.T) {
	signal := sample(CRC32)
	signal.Flags, signal.Blocks = AdminRecord, nil
	signal.Payload = Signal{Accepted: []Sequence{{Series: 1, Ranges: []Range{{5, 3}}}}}.Encode()
	var packets []tshark.Packet
	for _, b := range []Bundle{sample(CRC32), sample(CRC16), signal} {
		b.Sequence += uint64(len(packets))
		packets = append(packets, tshark.Packet{Data: b.Encode()})
	}
	got := tshark.Fields(t, "udp", packets,
		"bpv7.crc_status", "bpv7.primary.dst_uri", "bpv7.hop_count.current", "bpv7.admin_rec.type_code", "_ws.malformed")
	want := map[string][]string{
		"bpv7.crc_status":          slices.Repeat([]string{"1"}, 8), // good
		"bpv7.primary.dst_uri":     slices.Repeat([]string{"ipn:40.7"}, 3),
		"bpv7.hop_count.current":   {"2", "2"},
		"bpv7.admin_rec.type_code": {"13"},
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("tshark reads %v", got)
	}
}

func TestDamageIsRefused(t *testing.T) {
	for _, crc := range []CRC{CRC32, CRC16} {
		b := sample(crc)
		b.Blocks = b.Blocks[:1]
		data := b.Encode()
		for i := range data {
			damaged := slices.Clone(data)
			damaged[i] ^= 1 << (i % 8)
			if _, err := Decode(damaged); err == nil {
				t.Fatalf("a flipped bit in byte %d passed", i)
			}
			if _, err := Decode(data[:i]); err == nil {
				t.Fatalf("the first %d bytes passed", i)
			}
		}
	}
}

func TestRulesAreEnforced(t *testing.T) {
	for want, spoil := range map[string]func(*Bundle){
		"neither a creation time": func(b *Bundle) { b.Created, b.Blocks = 0, nil },
		"no CRC":                  func(b *Bundle) { b.CRC = NoCRC },
		"two blocks have number":  func(b *Bundle) { b.Blocks[1].Number = b.Blocks[0].Number },
		"two blocks have type":    func(b *Bundle) { b.Blocks[1].Type = b.Blocks[0].Type },
		"too many blocks":         func(b *Bundle) { b.Blocks = slices.Repeat(b.Blocks, 20) },
	} {
		b := sample(CRC32)
		spoil(&b)
		if _, err := Decode(b.Encode()); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestAHugeDeclaredLengthAllocatesNothing(t *testing.T) {
	b := sample(CRC32)
	data := b.appendPrimary([]byte{indefiniteArray})
	data = appendHead(appendUints(appendArray(data, 5), 1, 1, 0, 0), majorBytes, 1<<62)
	if _, err := Decode(data); err == nil || !strings.Contains(err.Error(), "cut short") {
		t.Errorf("got %v", err)
	}
}

func TestEndpointForms(t *testing.T) {
	for encoded, want := range map[string]string{
		"820100": "dtn:none", "8202820001": "dtn:none", "820283000507": "ipn:5.7", "820283010507": "ipn:4294967301.7",
	} {
		data, _ := hex.DecodeString(encoded)
		r := reader{data: data}
		if got := readEID(&r); r.finish() != nil || got.String() != want {
			t.Errorf("%s is %v, want %s", encoded, got, want)
		}
	}
}

func TestSignals(t *testing.T) {
	s := Signal{Accepted: []Sequence{{Series: 1, Ranges: []Range{{5, 3}, {10, 1}}}}}
	if got := hex.EncodeToString(s.Encode()); got != "820da1018183010583030201" {
		t.Errorf("encoded as %s", got)
	}
	s.Refused = []Sequence{{Destination: IPN(uint32(4), 1), Ranges: []Range{{0, 1 << 40}}}}
	if got, err := DecodeSignal(s.Encode()); err != nil || !reflect.DeepEqual(got, s) {
		t.Errorf("got %+v, %v", got, err)
	}
	for _, malformed := range []string{
		"820da10181830105820302", "820da1018183010583030001", "820da10181830005" + "01",
		"820da101818301" + "1bffffffffffffffff" + "02", "8201a0",
	} {
		data, _ := hex.DecodeString(malformed)
		if _, err := DecodeSignal(data); err == nil {
			t.Errorf("%s passed", malformed)
		}
	}
}

func FuzzDecode(f *testing.F) {
	b := sample(CRC16)
	b.Payload, b.PayloadCRC = []byte("x"), NoCRC
	f.Add(b.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		b, err := Decode(data)
		if err != nil {
			return
		}
		b.Custody()
		if again, err := Decode(b.Encode()); err != nil || !reflect.DeepEqual(again, b) {
			t.Fatalf("%+v does not survive encoding: %v", b, err)
		}
	})
}

func FuzzDecodeSignal(f *testing.F) {
	f.Add(Signal{Accepted: []Sequence{{Series: 1, Ranges: []Range{{5, 3}, {10, 1}}}}}.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if s, err := DecodeSignal(data); err == nil {
			if again, err := DecodeSignal(s.Encode()); err != nil || !reflect.DeepEqual(again, s) {
				t.Fatalf("%+v does not survive encoding: %v", s, err)
			}
		}
	})
}

func BenchmarkRelayOneKilobyte(b *testing.B) {
	original := sample(CRC32)
	data := original.Encode()
	b.ReportAllocs()
	for b.Loop() {
		relayed, _ := Decode(data)
		relayed.SetCustody(Custody{Number: 6, Series: 2, Custodian: IPN(uint32(3), 0)})
		relayed.Encode()
	}
}

func TestAnUnknownBlockMayAskForTheBundlesDeletion(t *testing.T) {
	const discardBlock = 0x10
	for _, c := range []struct {
		kind    BlockType
		flags   BlockFlags
		deleted bool
	}{
		{199, 0, false}, {199, discardBlock, false}, {199, DeleteIfUnknown, true}, {12, DeleteIfUnknown | discardBlock, true},
		{HopCountBlock, DeleteIfUnknown, false}, {IntegrityBlock, DeleteIfUnknown, false}, {PieceBlock, DeleteIfUnknown, false},
	} {
		b := Bundle{Destination: IPN(uint32(2), 1), Source: IPN(uint32(1), 1), Created: 1, Blocks: []Block{{Type: c.kind, Number: 2, Flags: c.flags}}}
		if _, err := Decode(b.Encode()); (err != nil) != c.deleted {
			t.Errorf("%+v gives %v", c, err)
		}
	}
}
