# An oversized notice stopped every replica, at every start

**Showed as** `custody/padded-notice-crashes-no-node` and `custody/oversized-stock-from-a-relay-stops-no-ground`.

**Cause.** A notice was stored at any size, and `tlsnet.Send` and the link panicked on what they could not carry. A signature does not cover
its own CBOR wrapping, so padding one took no key. A relay could also sign an inventory of any size, under any number of keys.

**Fix.** `message.Admit` is the one way in, from links, siblings, media and the node's own disk. It strips padding, and refuses what is then over 15 MiB.
A site has one inventory, cut to fit. A node signs nothing larger, and the LAN and the links drop and log where they panicked. The simulated LAN
still panics, so that tests see a sender's mistake. A returning sibling is sent 16 MiB of notices a second, since 128 MiB at once would end its session each time.

`wire.Decode` takes text that is not UTF-8, which `Encode` always wrote. Reports and answers replace such bytes, since 7496711 refuses them.

**Cost.** One more copy of each notice that comes in.

**Tests.** `custody/sizes_test.go`, `TestAnOversizedMessageCostsOnlyItself`, `TestAnOversizedBundleCostsOnlyItself`, `TestTextThatIsNotUTF8IsDecoded`, `TestWhatAClusterSaysIsUTF8`.
