# An app's address led to another app, or nowhere, on a machine with no address in the fleet file

**Found** by a tester's pilot of a ship of two computers.

**Showed.** With one host name on both computers, a client asked for `queue` and `sessions` answered. With two names and no name server, every connection was reset.

**Cause.** Such a machine gave its host name as its address, and each other machine resolved that by itself.

**Fix.** It gives the address from which it last reached its site's controllers. The name remains only where that is a loopback address.

**Cost.** `$LODESTAR_SERVICES` has an IP address where it had a name. A machine whose apps must be reached on another network than the controllers' needs `machineAddresses`.

**Test.** `TestAMachineWithNoAddressIsReachedAtTheOneThatItCallsFrom`.
