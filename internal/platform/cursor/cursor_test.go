package cursor

import "testing"

func TestFieldsAreReadInTurn(t *testing.T) {
	c := Over([]byte{7, 1, 2, 0xac, 2, 'a', 'b', 'c'})
	if c.Byte() != 7 || c.Fixed(2) != 0x102 || c.Count(300) != 300 || string(c.Take(2)) != "ab" || string(c.Rest()) != "c" || c.Failed() {
		t.Fatalf("%+v", c)
	}
}

func TestAFailureIsFinal(t *testing.T) {
	for name, fail := range map[string]func(*Cursor){
		"too few bytes":     func(c *Cursor) { c.Take(4) },
		"a negative length": func(c *Cursor) { c.Take(-1) },
		"above the limit":   func(c *Cursor) { c.Count(4) },
		"a negative limit":  func(c *Cursor) { c.Count(-1) },
		"a varint cut off":  func(c *Cursor) { c.Take(2); c.Varint(1 << 20) },
		"a requirement":     func(c *Cursor) { c.Require(false) },
	} {
		c := Over([]byte{5, 1, 0x80})
		fail(&c)
		if c.Require(true); !c.Failed() || c.Len() != 0 || c.Byte() != 0 || c.Count(9) != 0 || c.Take(0) != nil {
			t.Errorf("%s: %+v", name, c)
		}
	}
}

func FuzzNothingIsReadPastItsLimit(f *testing.F) {
	f.Add([]byte{3, 1, 2, 3, 0xff}, 3)
	f.Fuzz(func(t *testing.T, data []byte, most int) {
		for c := Over(data); c.Len() > 0; {
			n := c.Count(most)
			if taken := c.Take(n); !c.Failed() && (n > most || len(taken) != n || cap(taken) != n) {
				t.Fatalf("asked for %d of at most %d, and got %d", n, most, len(taken))
			}
		}
	})
}
