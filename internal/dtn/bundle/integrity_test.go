package bundle

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/hex"
	"reflect"
	"slices"
	"testing"

	"lodestar/internal/dtn/tshark"
)

// The examples of RFC 9173, appendix A. They break rules of RFC 9171, so they
// are parsed and not validated.
const (
	rfcPrimary = "9f88070000820282010282028202018202820201820018281a000f4240"
	rfcPayload = "Ready to generate a 32-byte payload"

	rfcA1 = rfcPrimary + "850b0200005856810101018202820201828201078203008181820158403bdc69b3a34a2b5d3a" +
		"8554368bd1e808f606219d2a10a846eae3886ae4ecc83c4ee550fdfb1cc636b904e2f1a73e303dcd4b6ccece003e95e8164dcc89a156e1" +
		"85010100005823526561647920746f2067656e657261746520612033322d62797465207061796c6f6164ff"
	rfcA3 = rfcPrimary + "850b030000585c8200020101820282030082820105820300828182015820cac6ce8e4c5dae57" +
		"988b757e49a6dd1431dc04763541b2845098265bc817241b81820158203ed614c0d97f49b3633627779aa18a338d212bf3c92b97759d97" +
		"39cd50725596850c04010058348101020182028202018382014c5477656c76653132313231328202018204008181820150efa4b5ac0108" +
		"e3816c5606479801bc0485070200004319012c850101000058233a09c1e63fe23a7f66a59c7303837241e070b02619fc59c5214a22f08c" +
		"d70795e73e9aff"
	// In A.4 the integrity block itself is encrypted, with AES-256-GCM.
	rfcA4Integrity = "438ed6208eb1c1ffb94d952175167df0902902064a2983910c4fb2340790bf" +
		"420a7d1921d5bf7c4721e02ab87a93ab1e0b75cf62e4948727c8b5dae46ed2af05439b88029191"
)

var rfcKey = bytes.Repeat([]byte{0x1a, 0x2b}, 8)

func unhex(text string) []byte {
	data, err := hex.DecodeString(text)
	if err != nil {
		panic(err)
	}
	return data
}

func TestRFC9173Vectors(t *testing.T) {
	a1, _ := parse(unhex(rfcA1))
	a3, _ := parse(unhex(rfcA3))

	a4 := a1
	a4.Blocks = []Block{{Type: 12, Number: 2, CRC: NoCRC}, {Type: IntegrityBlock, Number: 3, CRC: NoCRC, Data: unhex(rfcA4Integrity)}}
	block, _ := aes.NewCipher([]byte("qwertyuiopasdfghqwertyuiopasdfgh"))
	cipher.NewCTR(block, []byte("Twelve121212\x00\x00\x00\x02")).XORKeyStream(a4.Blocks[1].Data, a4.Blocks[1].Data)

	for name, test := range map[string]struct {
		bundle Bundle
		want   Integrity
	}{
		"A.1": {a1, Integrity{IPN(uint32(2), 1), []uint64{1}, SHA512, 0}},
		"A.3": {a3, Integrity{IPN(uint32(3), 0), []uint64{0, 2}, SHA256, 0}},
		"A.4": {a4, Integrity{IPN(uint32(2), 1), []uint64{1}, SHA384, ScopeAll}},
	} {
		b := test.bundle
		if got, err := b.Verify(test.want.Source, rfcKey); err != nil || !reflect.DeepEqual(got, test.want) {
			t.Errorf("%s verifies as %+v, %v", name, got, err)
		}
		want, _ := b.Block(IntegrityBlock)
		b.Blocks = slices.Clone(b.Blocks)
		b.RemoveBlock(IntegrityBlock)
		b.Sign(test.want, rfcKey)
		if got, _ := b.Block(IntegrityBlock); !bytes.Equal(got, want) {
			t.Errorf("%s signs as %x", name, got)
		}
	}
	if string(a1.Payload) != rfcPayload || hex.EncodeToString(a3.Encode()) != rfcA3 {
		t.Error("the examples do not survive encoding")
	}
}

func signed() Bundle {
	b := sample(CRC32)
	b.Sign(Integrity{b.Source, []uint64{1, 2, 3, 4, 5, 6}, SHA256, ScopeAll}, rfcKey)
	return b
}

func TestAnyChangeFailsVerification(t *testing.T) {
	source := sample(CRC32).Source
	for name, alter := range map[string]func(*Bundle){
		"nothing":     func(*Bundle) {},
		"payload":     func(b *Bundle) { b.Payload[0]++ },
		"destination": func(b *Bundle) { b.Destination.Node++ },
		"custody":     func(b *Bundle) { b.SetCustody(Custody{Number: 6}) },
		"type":        func(b *Bundle) { b.Blocks[len(b.Blocks)-1].Type++ },
		"removal":     func(b *Bundle) { b.RemoveBlock(FirstPrivate) },
		"stripping":   func(b *Bundle) { b.RemoveBlock(IntegrityBlock) },
	} {
		b := signed()
		alter(&b)
		b, err := Decode(b.Encode())
		if err != nil {
			t.Fatal(err)
		}
		if _, err := b.Verify(source, rfcKey); (err == nil) != (name == "nothing") {
			t.Errorf("after changing %s: %v", name, err)
		}
	}
}

func TestWiresharkReadsTheIntegrityBlock(t *testing.T) {
	b := signed()
	got := tshark.Fields(t, "udp", []tshark.Packet{{Data: b.Encode()}}, "bpsec.asb.target", "bpsec.asb.secsrc.uri", "_ws.malformed")
	want := map[string][]string{"bpsec.asb.target": {"1", "2", "3", "4", "5", "6"}, "bpsec.asb.secsrc.uri": {"ipn:1.7"}}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("tshark reads %v", got)
	}
}

func FuzzVerify(f *testing.F) {
	original := signed()
	f.Add(original.Blocks[0].Data)
	f.Fuzz(func(t *testing.T, data []byte) {
		b := signed()
		b.Blocks[0].Data = data
		if _, err := b.Verify(b.Source, []byte("another key")); err == nil {
			t.Fatal("verified without the key")
		}
	})
}
