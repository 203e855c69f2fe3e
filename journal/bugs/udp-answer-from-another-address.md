# A stable address dropped UDP answers from another of the server's addresses

**Showed** to a tester of the clients, with no fault.

**Cause.** The forwarder's socket was connected to the listed address.

**Fix.** It takes any datagram from the server's port.

**Cost.** Another host can send to a flow if it guesses that flow's port.

**Test.** `TestADatagramIsAnsweredFromAnyAddressOfItsServer`.
