# A piece that a gateway lost waited for an hour

**Found by** a tester of the operator's tools. An urgent 1 MB took 56 minutes on an open link. It now takes 6.

**Cause.** A missed piece was left to the link's repair, which a gateway lacks, until a second inventory. An idle site sends one each hour.

**Fix.** Behind a gateway, a piece is given up five minutes after a later one of its class is accepted. So is one that an inventory lacks, once no others are coming in.

**Cost.** A gateway that reorders by more than five minutes is sent some pieces twice. A lost last piece still waits for one inventory.

**Tests.** `TestOnlyAPieceThatAGatewayHasLostIsGivenUpUnasked`.
