# A stable address dropped UDP answers from another of the server's addresses

**Showed** to a tester of the clients, with no fault.

**Cause.** The forwarder's socket was connected to the listed address.

**Fix.** It takes any datagram from the server's port.

**That let another host answer,** if it used the server's port and guessed the flow's.

| Option | Verdict |
|---|---|
| Keep to the first address that answers | A stranger who wins that race shuts the server out |
| Close a flow to others once the listed address has answered | A flow's first answer, which is all of a DNS query's, stays open to anyone |
| **Each agent says which addresses its machine has** | Built. It looks for the kernel's news of changes every two seconds, so an address that is added later is not shut out |

The controller sends them with an app's list. The forwarder reads them only for a datagram that is not from the listed address. Their file names the instances that it is about, so one that an agent of 3.1 has left stale shuts nobody out.

**Cost.** A list is longer by each machine's addresses. Any host may still answer if a machine has over 64, or its agent is 3.1's, since to lose sound answers is worse. UDP itself does not stop a host that forges its address.

**Tests.** `TestADatagramIsAnsweredFromAnyAddressOfItsServer`, `TestOnlyItsServersMachineCanAnswerADatagram` and `TestAnAppsUsersAreToldEveryAddressOfItsMachines`.
