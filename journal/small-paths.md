# Paths with a small MTU

Behind a tunnel that silently dropped packets over 1,280 bytes, hellos crossed and no piece ever did. Discovering the MTU takes a round trip, a path can change between windows,
and a block's symbols cannot be resized once some have arrived. So every datagram now fits 1,280 bytes under IPv6. The headers' share rises by 0.7%.

The cost that mattered was elsewhere. A piece became 223 symbols, and the code has 256. Simulated; `storm` is the urgent mean / mean of 20 draws, in minutes.

| A piece is | `storm` | Link GB |
|---|---|---|
| One block of 186, at 1,500 bytes | 14.1 / 26.5 | 53.2 |
| Always two blocks | 14.9 / 26.4 | 55.5 |
| One block, unless its sized parity does not fit | 19.8 / 29.8 | 52.5 |
| The same, and two when it goes without parity (kept) | 14.6 / 27.3 | 55.0 |

We blamed the long links, and cutting their blocks more eagerly changed nothing. It was short ones, which add parity only when no answer comes, and then had room for 30 symbols against fades of 25.
A full long link still sends whole pieces, and its goodput moved by -0.3% to +0.2%. Short ones lost 0.7%.

Two blocks a piece exposed an old fault. A receiver that restarted forgot a first part that it had acknowledged, and the sender called the bundle delivered after the second. Parts are now settled together.
