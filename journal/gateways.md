# Crossing a relay that is not ours

A rented relay knows BPv7 and nothing of custody, priorities or our blocks. We could make it a node of the contact plan, or hide it inside one link.
As a node, it would need routes, storage and signals that it does not give. Our bundles already span one custody hop, so we hid it:
the plan has contacts between our two sites, and custody needed no change. The cost is that the plan's delay must cover the provider's own waiting.

## Sending our bundles as they are failed

The first version (`7ff4751`) added an integrity block over the payload and our extension blocks, and stripped whatever a relay added. RFC 9171 says that a node carries along a block it does not know.
It passed Wireshark, and a test relay written to the RFC.

HDTN 1.3.1 refused all 471 bundles as malformed. Its source reads block type 13, the CCSDS custody block, as a priority block of its own. We did not find out separately why it refused the signals, which are administrative records of type 13.

Since `24ee956`, each bundle is the payload of a plain one, with one integrity block. That is about 100 bytes more, and less code: nothing has to be stripped, and a relay can misread nothing.
HDTN then carried a 5 MB install, two upgrades, a rollback and a removal over TCPCLv4 and over STCP, with no broken promise. It also wanted the optional transfer length on a transfer of several segments, so we send that.

## Left out

TLS and confidentiality blocks. Relays are not trusted with integrity anyway, and secrets are sealed end to end, but a provider can read releases. The manual says so.

## ION, and bundles that are too large

ION 4.1.3 writes each primary block anew with CRC-16, and our integrity block covers that block. Leaving it out of the scope would let a relay readdress a bundle, and the first release would refuse that.
So we sign with CRC-16, and a receiver tries both CRCs.

A long contact plan is one bundle of megabytes, and providers carry 270 kB. Numbered fragments would need one whole try to get through: with every seventh bundle lost, never.
Parts are named by their hashes and cut from the end, where the tries do not differ, so tries add up.
